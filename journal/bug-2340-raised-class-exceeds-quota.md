# Bug 2340: a raised size class exceeds the quota

**Problem.** In the [final check](final-check-0.6.0.md), the script of bug 331 placed 7,000 good-till-time orders from one Go client, and one envelope ended as `over_quota`. The status was true, but the SDKs promise to spread a large submission over batches.

**Cause.** Such an order packs into 32 bytes, so [narrow padding](narrow-padding.md) raises its envelope's size class, which doubles its slots. The queue checks the quota before sealing, and counted one slot for each order.
Envelopes of equal size fill the default quota exactly, so the script failed only if a timer had flushed a smaller one. With a quota of 64 slots, 64 such orders failed every time until the client had changed to wide padding.
TypeScript had the same estimate. No release had narrow padding.

| Option | Outcome |
|---|---|
| Count such an order as three slots, like the other long kinds | Rejected: one submission that fills a small quota is still raised beyond it, and a heavy sender cannot use all of its quota |
| Wide padding if twice the envelope's own class does not fit | Rejected, although it was the first plan: a narrow envelope without room for twice its class would then be known to be raised, and so to have a long kind |
| Wide padding while fewer than 1,024 slots are free | Chosen. That fits every raised class, and does not depend on the body. It costs 8 bytes per slot near the quota, as in 0.5.0 |

**Tests.** `TestRaisedSizeClassNeverExceedsTheQuota` used 128 of 64 slots before the fix. `padding.test.ts` tests only the bound in TypeScript.
With four copies of the script on four CPUs, in alternating rounds, the old Go SDK got `over_quota` in 4 of 12 runs, and the new one in 0 of 12.
