# Bug 1420: replays abandon and repeat slow reads

- **Found by** `promisecheck suite --scenarios overload --rate 3000`, which puts three ledger nodes and three gateways on one core. Some clients' streams stopped at the start of the flood, and had not resumed 45 s after the load.
  0.5.0 fails that scenario's `stall` check too.
- **Cause.** A gateway abandons a query after 3.2 s, having sent it to every replica. The replicas still answer it. A replay then sends a new query, which queues behind the abandoned ones, so once a read takes over 3.2 s, every later one fails too.
- **Change.** A replay repeats the same query, which a replica does not queue twice, for 32 s more. It stops earlier if a replica refuses it or none is reachable. `TestBackgroundReadOutlastsSlowReplicas` tests that.
- **Measured,** in one run after the change and two before, on a shared host: 3 of 130 streams still lagged at the end, and 228 envelopes had no outcome. In the first run before it, about 35 streams and 15,723 envelopes did.

## Left

The scenario still fails: in each of three runs with the change, the drain timed out for some client. Most of the streams that lagged request proofs, which the shared scan does not serve.
The checker's readers keep the ledger's queues full after the load. Reads waited 10 s on average there, so the ledger mostly answers queries that their gateways have abandoned, and every replica answers each.

One of those runs also dropped each queued query that its gateway had not repeated for 3.5 s. Three streams still lagged, at a load average of 300, and `overload-control` then passed. That shows no gain, so the change is not in the code.
