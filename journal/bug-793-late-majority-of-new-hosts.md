# Bug 793: a late majority of the new hosts blocks a restart

**Open. Found by** an independent test of shard moves. The fix of [bug 760](bug-760-survey-signatures-fork.md) caused it.

**Symptom.** Three new hosts were first due to start in a restart of every node after the effective batch, and one was dead. No matcher signed until the other two started again. Unrevoked, stopped hosts of an earlier move had the same effect.

**Cause.** `IsCurrentWithoutOwnDisk` counts the empty node and the dead host as a majority that may have settled a batch. It also counts placements that were taken over long ago.

**Why it is not fixed.** A host cannot tell its first start from a lost disk. A fix must prove that the new placement has settled nothing, and, for an earlier move, that the node knows every batch of that takeover. None was attempted.

**Test.** `TestLateMajorityOfNewHostsEndsTheSurvey` is expected to fail. It covers the dead host only.
