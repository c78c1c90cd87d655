# Bug 744: pending matcher keys halted a recovered network

**Found by** an independent test of the operator's tools. Three replacements of matcher keys were pending when the matchers were lost. With the plan installed on every process, no batch settled, even after a restart with only the new keys.

**Cause.** A recovery puts every pending amendment into its first batch. The previous processes kept the links for a handover, could not certify that batch, and by voting made the new ones abstain.

**Fix.** A key that is replaced by a recovery's first batch has no handover, because the plan gives the new key its vote log. Peers refuse the previous key, and its process exits.
`recover install` gives that process only the amendments. Its receipt would otherwise have refused the installation for the new key. The planner says to install and start the new processes.

**Cost.** With three such keys, the network waits until one of the new processes runs.

**Tests.** `TestKeyThatARecoveryReplacesHasNoHandover` in `internal/daemon`, and `TestReplacedKeyDoesNotUseUpTheInstallation` in `internal/operator/recover`.
