# Bug 921: after a lost ledger, the network awaited hosts that were gone

**Found by** an independent test of the operator's tools.

**Symptom.** Two hosts of a shard had been replaced, wiped and revoked. After `--lost ledger`, no batch settled, and each matcher waited for the latest certificate of those hosts.

**Cause.** An added host that starts empty, or from an early backup, has the file `joining`. This plan has no recovery amendment, so nothing ended that state.
The takeover counts a revocation only while the matchers run, and the matchers await the old hosts until the takeover.

**Fix.** `install` writes the plan's last batch into `joining`, for each group of an effective move that has not taken over. If the old hosts have not fenced 2 s after its start, and it knows no later certificate,
the group takes over once it holds that batch. It writes no `taken-over`, because nobody has fenced.

**Rejected.** Removing `joining`. Without an archive the log is still empty, so the node writes the file again. The old hosts of an unfinished move may also settle batches before the added ones start.

**Cost.** The network resumes up to 2 s later if an added host was installed in an empty directory.

**Limits.** An added host that is cut off from every other node for those 2 s, while the old hosts resume, takes over without their fences. The fix opens that case for a host that kept its `joining`; one that was installed in an empty directory took over at once before.
`TestIsolatedRecoveredHostsDoNotHideWhatTheOldHostsSettled` shows it, and is expected to fail. Fencing the old hosts in `install` would close it, but would halt a network whose added hosts do not run. That was not tried.

**Test.** `TestRecoveredHostsAwaitNoOldHostUntilTheNetworkResumes`.
