# Bug 403: reveals that open nothing bypassed credit and quota

**Found by** an independent stress test of the gateway.

**Symptom.** One trader without any envelope wrote 34 MiB/s to every matcher's disk, also with escrow. Seventeen traders could use up a gateway's bytes for such reveals, so that another trader's failover ended `unrevealed`.

**Cause.** A gateway cannot match a reveal whose envelope another gateway carried, so it forwards it from a pool. The pool ignored the reveal mode and the quota, and each trader could take half of what was left.

**Fix.** Reveals for a batch that is known to be escrowed are dropped. A trader's unmatched reveals are bounded by what its quota could open. A quarter of the pool is divided equally between the gateway's traders, so no number of others can take a trader's part.
The quota alone would have passed the reproduction, but 30 traders would still have emptied the pool.

**Cost and limits.** One trader's failover gets 6 MiB of the default pool plus its part, instead of 8 MiB. With 40,000 traders at one gateway, the guaranteed part is about 100 bytes, and the rest still goes to whoever comes first.
Under rules 1 and 2 it knows no quotas. A faulty gateway can still send reveal chunks under escrow (bug 416).

**An independent attempt to break it** showed that a standby's quota could be out of date, so that a raised quota dropped valid reveals. The bound now applies only to a quota that was read in the last 2 s, and an excess reads it again
(`TestQuotaThatWasRaisedAfterAStandbysLoginDropsNoReveal`).

**Open.** With 512 traders at a gateway, 26 of them still displaced a reveal of 1,024 orders. `TestOtherTradersCannotDisplaceALargeReveal` is expected to fail. A full fix needs the second gateway to see the envelope, or its acknowledgment, with the reveal.

**Tests.** `TestRevealsForAnEscrowBatchAreDropped` and `TestUnmatchedRevealsAreBoundedByTheQuota` (7.4 MB forwarded without the fix), and `TestOtherTradersCannotUseUpATradersUnreservedBytes`.
