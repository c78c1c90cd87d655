# Untraced reports of envelopes without an outcome

- **Found by** earlier benchmarks (1, 5, 12, 13 and 603 envelopes), a seeded test (one), and a run that timed out. An SDK also once refused every call with its quota unacknowledged.
- **Status.** Not reproduced, and not fixed. Those runs were not repeated, and their cause is unknown.
- **Obstacle.** `kiwara bench` checks the history as a stream and does not keep it, so a violation names only the trader, the nonce and the batch. Keeping it would need a store for the whole run, which was not built.
- **Test.** None.
