# Bug 780: flow is not normal ten batches after a restart during an overload (open)

**Found by** running `TestFlowIsNormalTenBatchesAfterAFaultDuringAnOverload/everything_killed` with more seeds than CI does.

**Symptom.** At b663732b it fails for 17 of the seeds 1 to 96: 15 times a gateway still limits its traders, and twice an envelope takes over 300 ms (302 and 328 ms).
The seeds 1 to 6 pass, but any change of the nodes' work or messages changes the schedules. The failures are of these two checks only. It was not tried on real processes.

**Causes,** from traces of the grants. The simulated exchange sustains about 7,900 units per batch.

1. A restarted gateway knows no capacity, and grants the open share. A client whose last credit was a limit, not yet an overload, holds every operation of the outage and then sends them all: 89,000 units in seed 14.
2. Even clients that refuse their excess have sealed up to three shares into the outage. Those are resent into one cut of 25,000 to 40,000 units, which takes about a second.
3. That cut counts as a surge, so clients hold what exceeds a share of 64. The late cuts then arrive together and are nearly empty, the state returns to open, and the held operations form a second burst (12,000 units in seeds 22 and 57), which is limited again.
4. In some seeds the other gateway also receives 14,000 to 20,000 units meanwhile. They look like copies from a failover; that was not confirmed.

The two delays above 300 ms were not explained. In seed 13 the envelope missed a cut that was final 92 ms after its sealing, while no gateway limited anybody.

## Attempt that failed

For cause 1, the Go client turned a share below the default into an overload if it expired while the trader awaited a cut. Then 9 of the 96 seeds failed, and the test below still failed for 8 of 12.
Not counting a cut as spare while the surge's share applied (cause 3), in addition, changed nothing in the seeds 49 to 96.
Both were withdrawn: the first refuses operations that are now delivered, and leaves the bug.

A fix probably needs a slow start of a restarted gateway that also covers resent envelopes, and measurements at peak load.
Whether these causes explain the cost at the end of [bug 218](bug-218-second-stall-after-restart.md) was not measured.

**Test.** `TestFlowIsNormalTenBatchesAfterARestartWhileClientsHoldOperations` is an expected failure. It kills the nodes before the limit becomes an overload, and shows the bug for each of the seeds 1 to 48.
