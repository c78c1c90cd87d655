# Bug 921: after a lost ledger, the network awaited hosts that were gone

**Found by** an independent test of the operator's tools.

**Symptom.** Two hosts of a shard had been replaced, wiped and revoked. After `--lost ledger`, no batch settled, and each matcher waited for the latest certificate of those hosts.

**Cause.** An added host that starts empty, or from an early backup, has the file `joining`. This plan has no recovery amendment, so nothing ended that state.
The takeover counts a revocation only while the matchers run, and the matchers await the old hosts until the takeover.

**Fix.** `install` writes the plan's last batch into `joining`, for each group of an effective move that has not taken over. If the old hosts have not fenced 2 s after its start, and it knows no later certificate,
the group takes over once it holds that batch. It writes no `taken-over`, because nobody has fenced.

**Rejected.** Removing `joining`. Without an archive the log is still empty, so the node writes the file again. The old hosts of an unfinished move may also settle batches before the added ones start.

**Cost.** The network resumes up to 2 s later if an added host was installed in an empty directory.

**Test.** `TestRecoveredHostsAwaitNoOldHostUntilTheNetworkResumes`.

## The fork that this fix opened

An added host that started late, and reached no other node for those 2 s, took over without the batches that the old hosts had settled since the recovery. Restored matchers could then miss those.

**Wrong guess.** That fencing the old hosts in `install` would halt a network whose added hosts do not run. Such a network already waits, because starting matchers need a majority of the new hosts from the effective batch.

**Rejected.** A longer wait, or one for the matchers. Matchers that were restored to the state after the installation look the same as those of a recovery whose old hosts are gone.

**Fix.** `install` also fences each earlier host of an effective move, in `fences/recovered-indexes`. The earlier placements then settle nothing after the plan's last batch, which makes that batch the bound that the added hosts assume.
The node announces this fence to matchers and gateways, but not to the added hosts, because its log may be empty.

**Cost.** After such a recovery, settlement waits until a majority of the new hosts has caught up, and the old hosts cannot stand in for it.

**Limit.** Like any fence, it is in the host's directory. The fork remains possible if a majority of the old hosts starts without the plan, which docs/recovery.md forbids, or loses its disks again before the takeover.

**Tests.** `TestIsolatedRecoveredHostsDoNotHideWhatTheOldHostsSettled` and `TestInstallFencesTheOldHostsOfAnEffectiveMove`.
