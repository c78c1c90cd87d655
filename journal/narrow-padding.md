# Slots of 24 bytes

**Problem.** Since [bug 418](bug-418-compact-length.md) each slot has 32 bytes, although an order needs 24 and a cancel 9. Every byte crosses seven links and is written to seven disks.

**Choice.** In size classes 1 to 9 the SDKs pad to 24 bytes per slot. A body that needs between 24 and 32 takes the next class, so that it looks like one of more orders.
Class 0 keeps 32 bytes because only it is exempt from the quota, and class 10 because it cannot be raised. A body above 32 bytes per slot is padded as before.

A raised class doubles the envelope's quota and credit. A market maker that mixes replacements with cancels, or a bridge with its unique orders, would pay that for about half of its envelopes.
So a client returns to 32 bytes for good once its first raised envelope has expired. The change shows that it has used a long kind, but only when no batch can admit that envelope any more.
It also uses 32 bytes [near its quota](bug-2340-raised-class-exceeds-quota.md).

| `BenchmarkMatcher -preset low-latency` | Chunk bytes per operation, 32 and 24 | CPU ns per operation, both on one thread at once |
|---|---|---|
| 250,000/s | 73.2, 67.1 | 3,338 and 3,464; 3,433 and 3,438; 2,792 and 2,759 |
| 1,000,000/s | 69.4, 68.4 | |

It saves 8% of the bytes, and no measurable CPU time. The second row gains little because that benchmark gives a market maker one envelope of class 10 per batch, where an SDK sends one at 128 operations.

| Option | Why it lost |
|---|---|
| Pad such a body to 32 bytes without raising its class | Its length would show a good-till-time order or a replacement before the cut |
| Always raise the class, also above 32 bytes | 128 replacements would use 256 slots instead of 148, for ever |
