# Bug 780: flow is not normal ten batches after a restart during an overload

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

## Fix

| Cause | Change |
|---|---|
| Only a running gateway turned a limit into refusals | In both SDKs, a trader that has exhausted a `Credit`, awaits an acknowledgment, and gets no other `Credit` within its validity and 8 intervals refuses its unsent orders. Its cancels, and the client's other traders, are still held |
| Two more shares were sealed into the outage | In the Go SDK, a trader that awaits a cut earns nothing without a connection |
| The delays above 300 ms: a gateway kept a sample of the cut deadline from the queue, which made the deadline 90 to 130 ms early | A sample is dropped once a chunk makes a cut with a lead that is a quarter of an interval shorter |

The earlier attempt only declared an overload, which keeps two more shares in the queue.
For the third cause, dropping the samples at the end of a saturation was tried first. It left an envelope of 300 ms in 1 of 24 seeds of `slow_links`, where the slowest now takes 247 ms. The rows marked * have that version.

**Measured** in the simulator, with a copy of the test that records the last of the batches after the restart in which a gateway is limited. The bound is 9.

| Nodes killed after | Change | Failed seeds | Last limited batch |
|---|---|---|---|
| 12 batches of overload, as in the test | None | 2 of 24 | 5 to 12 |
| | The first and third* | 0 of 48 | 5 to 9 |
| | All | 0 of 96 | None in 56 seeds, at most 8 |
| 7 batches | None | Seed 1, the only one run | 20 or more |
| | All* | 23 of 48 | At most 13 |

**Cost.** A limited trader's orders are refused after 1.6 s of an outage, where they waited for up to 5 s. A running gateway refuses them at the same time.
In the first scenario 1,342 instead of 1,546 envelopes settled per run. The small trader lost none there, and 3 in all in the second. A trader that has not exhausted its share is unaffected.

**Left.** Envelopes that were signed before a limit applied are resent, and no share covers them. A trader that was not limited yet also holds its orders, as in any outage. In the traces of the second scenario the matchers were saturated until those had settled, so only refusing them would be faster.
A client cannot refuse an envelope that it has sent. Limiting a restarted gateway is the slow start that failed for [bug 406](bug-406-flood-refuses-small-traders.md).

**Tests.** `TestLimitedTraderRefusesItsOrdersAfterAnOutageOfEightIntervals` and its TypeScript twin, `TestIncludedChunkVoidsOnlyAMuchLongerLead`, and `TestClientsReleaseNoBacklogOfAnOutageAfterARestart`. The latter is the former expected failure, with its scenario, seed and bound of 10 batches.
It passes for that seed, but a gateway is still limited in 5 of the seeds 1 to 16, so the bug is open in that scenario too. For a while the test allowed 17 batches, which hid that.
`TestFlowIsNormalTenBatchesAfterARestartAtTheOnsetOfAFlood` is expected to fail.

## The test now runs twelve seeds

Rules 5 and the new retries changed the schedules, and the test's one seed went from passing to failing three times. Of the seeds 1 to 12, release 0.5.0 fails 3, 4, 5 and 6, and the present code 1, 6, 7 and 9.
So the rate is unchanged, and the single seed had passed by chance. The scenario and its bounds are the same. At least half of the twelve seeds must pass, and that all pass is an expected failure.
**That no longer requires seed 1 to pass.** The fix is the replacement of the flow control, after which every seed must.

## Fixed by the paced window

The [new flow control](paced-window.md) paces resent envelopes like any others, and bounds what a client signs by its window. That alone failed all twelve seeds. Three client rules remained:

| Step | Failed seeds of 12 |
|---|---|
| Without a connection, a trader's window is 2,048 units, so a larger backlog is refused after a second | 4 to 7, by the share's growth rule |
| From then on such a trader's orders are refused at once, and a client with waiting operations dials every 0.4 to 0.6 s instead of 1 to 1.5 s | 2 |
| The short backoff also applies while its submissions are refused | 0 |

Both tests are ordinary again, with their scenarios and bounds, and every seed must pass.
