# Bug 793: a late majority of the new hosts blocks a restart

**Found by** an independent test of shard moves. The fix of [bug 760](bug-760-survey-signatures-fork.md) caused it.

**Symptom.** Three new hosts were first due to start in a restart of every node after the effective batch, and one was dead. No matcher signed until the other two started again. Unrevoked, stopped hosts of an earlier move had the same effect.

**Cause.** `IsCurrentWithoutOwnDisk` counts the empty node and the dead host as a majority that may have settled a batch. It also counts placements that were taken over long ago.

**Fix.** No later moment can tell a first start from a lost disk, so `kiwara init` records that a ledger key is unused, as it creates a matcher's vote log. Such a node is a witness from its first start.
Any other empty node disregards the placements that were taken over, once it knows the batches of the host that reports it.

**Rejected.** Proving from the old hosts that the new placement has settled nothing. It counts from its effective batch, also while they are down.

**Limits.** A node whose key is from 0.4.0, or that starts without its initial directory, still waits, and a second start no longer ends that, because of the fix of [bug 107](bug-107-restored-matchers-fork.md). docs/ledger.md says what does.
A copy of the initial directory that is used later is a restored backup.

**Tests.** `TestLateMajorityOfNewHostsEndsTheSurvey` and `TestRebuiltNodeDisregardsUnrevokedHostsAfterTheTakeover`. The reproduction passes in both variants, once each.
