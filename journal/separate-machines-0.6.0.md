# Release 0.6.0 on separate machines

## The questions

One machine cannot offer these loads to matchers that have 8 cores each, and the code has changed since [the last runs](where-the-time-goes-3.md): the worker pool is gone, the ledger reports its load, and subkeys use `crypto/hpke` again.

1. What do 1,000,000/s and 2,000,000/s give with 50 ms batches, alternately with the baseline of 0.5.0 on the same hosts?
2. What do 2,000,000/s and 3,000,000/s give with 200 ms batches? The latter has not run on this release.
3. Does `million_traders` still start within 120 s with the costlier subkeys, and does it survive a new epoch and a killed gateway?

The machines are the fewest that can offer 2,000,000/s: seven matchers of 8 vCPUs, eight ledger machines and eight gateways of 4, six generators of 8, and a coordinator.
