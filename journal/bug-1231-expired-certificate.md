# Bug 1231: a renewed TLS certificate was not loaded

Both bridges and `browser_listen` read their certificate once, so they served an expired one until a restart.

`platform/certfile` now reads both files at every handshake, and parses them when their bytes have changed. While they are unreadable or do not match, as between the two writes of a renewal, it serves the previous pair and logs the error once.

| Option | Why not |
|---|---|
| Reload on SIGHUP | That signal ends a bridge, as a closed terminal requires, and an operator could forget it |
| Watch the files | Certbot and Kubernetes replace symbolic links, which a watch on the file misses |
| Compare modification times | A repaired permission changes none, and the reads cost far less than the handshake |

Tests: `TestRenewalTakesEffectOnceBothFilesMatch`, and the FIX bridge's TLS check, whose initiator trusts only a certificate that was written after the bridge had started.
The node links and the gateways' SDK listener derive their certificates from the node's key, and peers check only that key.
