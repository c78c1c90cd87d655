# Escrow keys: setup, fetching and subkeys

**Problem.** Escrow needs 21 master keys, each known to five matchers and hidden from the other two, with no operator step and with two matchers lying.
A review of the design on paper found no break of secrecy, but several gaps around key replacement. These options were compared by argument and by tests, not by measurement.

## Ordering the dealings

| Option | Cost | |
|---|---|---|
| Blocks carry dealings, and reports list their digests | A new block item, a fetch path, a validity rule against omission, and partial setups in snapshots | Not built |
| A cut report carries f + 1 whole certified dealings, or none | 2.5 KB per report at n = 7 and 13 KB at n = 10, for a cut or two per epoch | Chosen |

Every marker contains a correct report, so the second option inherits censorship resistance. An epoch is defined in one step, and abandoning a setup
needs no state: a definition for any epoch but the requested one is ignored.

Epoch numbers count the amendments that request a setup, and are never used twice.

## Random keys

In 0.3.0 a dealer derived its keys from its node key and the epoch, so that it stored nothing about a setup. But three `node.key` files, from backups of any age, then
opened every envelope of every epoch, the unexecuted ones included. Keys are now random. The key store already delayed a dealer's own signature until its keys were synced, so a restart repeats the dealing.

A wiped dealer cannot. Peers rejected a second dealing, so wiping five dealers during one setup would have stalled it until the peers restarted. They now accept four dealings per dealer, which still bounds their store.

## Serving a master key

The first plan relied on mutual TLS. But a core sees only the sender's index, a replaced key keeps its link for a while, and a reply goes to whichever process
holds that link. So a request is signed by the node key and its answer is encrypted with HPKE, which the subkeys needed anyway.

Judging the node key by the server's own batch is not enough either. A restarted matcher has the new epoch's keys on disk while it replays batches in which the replaced
key is still current. It therefore serves no epoch whose setup it has not reached again.

Keys are stored by hash, because a dealer can get two dealings signed by a signer that restarts in between. A lookup compares the epoch, dealer and set as well:
otherwise a dealer could list another dealer's hash, and every signer would find that key already in its store.

## Subkeys

HPKE uses X25519, HKDF-SHA256 and AES-128-GCM, the suite with the widest support in JavaScript.
On one busy Zen 5 thread a response costs a matcher 130 to 150 us, and five of them cost a client 550 us. 40,000 traders are thus about 6 s of one thread, which is why the
service has a single worker: it cannot take more than a core from clearing, and a new epoch overlaps its predecessor by 300 batches.

A limit per trader alone would let one gateway exhaust a trader's allowance everywhere by replaying its signed request. Every limit is per gateway, and gateways are served in rotation.

**Check.** One run of the `peak` mix with 40,000 traders at 15,000 operations/s, on a shared 32-core machine: an amendment requested a new epoch while two matchers lied about
dealings, master keys and subkeys. Every trader renewed its subkeys within 16 s, with 22% repeated requests. No operation failed, the checker found no violation, and settlement p99 was 422 ms.
