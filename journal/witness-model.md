# A model test of witnesses and takeovers

**Problem.** Each of four changes to the rules for a starting matcher's witnesses caused a fork or a halt, which only a later independent test found: bugs 720 to 725, 760, and 790 to 793. Every test covered one scripted history.

**Design.** `TestWitnessModel` runs the real ledger nodes, feeds and reader through 12 seeded steps: moves with late hosts, revocations, key replacements, a lost disk, stops, and restarts of every node. Two checks follow, and neither uses the rules under test.

- Safety: every host whose disk lacks the last settled batch starts twice. A restored matcher's survey must not end below that batch.
- Liveness: unless a disk was lost, a restart with one dead host per shard and placement must settle another batch.

**Results.** Before the fixes, 23 of 300 histories broke safety, and 60 liveness. After the planned fixes of bugs 107, 792 and 793, 12 of 400 still failed, from [bug 851](bug-851-handed-over-hosts-look-like-a-first-start.md) and a twin of [792](bug-792-new-ledger-key-with-dead-sibling.md).
Then 4 of 1,000 showed the other twin. Now 2,500 pass. An ordinary run has 32.

**Not modelled.** Partitions, read errors, recoveries, release 0.4.0, and a replaced process that returns ([bug 850](bug-850-replaced-process-as-a-witness.md)). The daemon's choice of links is a simplified copy.
That copy first let a successor take over from a process whose history no sibling had, which showed as two false halts.

**A marginal test.** The first version removed the files of `witness/` on a worker, which shifted the simulator's random numbers, and "everything killed" of `TestFlowIsNormalTenBatchesAfterAFaultDuringAnOverload` failed.
That case failed in 4 of 30 seeds, and in 3 of 30 without any of these changes. The removal is now synchronous, which draws no number. The slow recovery in those seeds is unexplained.
