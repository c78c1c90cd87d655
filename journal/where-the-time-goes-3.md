# Where the time goes inside the nodes at 2,000,000/s

## The question

[The second run](where-the-time-goes-2.md) inferred, without profiles, that a batch's 34 ms of clearing and the 29 to 38 ms of agreeing on a cut are spent in barriers and in waiting for a CPU.
One machine cannot offer 2,000,000/s to matchers that have 8 cores each. What do CPU profiles and execution traces of the nodes show at that rate, with 50 ms batches?
