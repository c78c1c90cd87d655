# Bug 218: a second stall after a restart of every node (not reproduced)

**Found by** one run of `workloads/peak_site_faults.json`, in which about 9% failed for 22 s after the restart. The cause is unknown. It may be [bug 206](bug-206-shares-throttled-after-outage.md) or [bug 208](bug-208-restarted-gateway-throttles-notices.md), which are fixed.

**Attempt.** That workload ran three times on 0.4.0 (cb8ca68) and three times on 8e02de73, alternately, on an otherwise idle machine.
In all six, nothing failed in the last 22 s, the p99 there was 390 to 460 ms, and the checker reported no violation or fee. Settlement stopped for 6.0 to 6.5 s around the kill of 4 s.
Since 0.4.0 does not show the bug here either, these runs confirm no fix, and there is no test.

**A cost of the other fixes.** In the phase of the restart itself, 27 to 40% failed on 0.4.0, and 36 to 59% on 8e02de73. The cause was not traced.
In `peak_full_restart.json`, against b8903b7e, the host was busy in four of six runs. In the quiet pair, the gap was 2.09 s and 2.03 s, and 14% and 29% failed in the restart's phase, none later.

**A second comparison,** of `peak_full_restart.json` at 1c81e49b with 0.4.0, alternately, three runs each. Settlement stopped for 2.0 to 2.4 s (0.4.0: 2.1 to 2.2 s), and never again; nothing failed in the last phase.
In the restart's 6 s, 25 to 54% of the market makers' operations failed (0.4.0: 7 to 31%), as `expired` or `overloaded`, and at most 0.1% of the others' (none). At 8,000 operations/s there is no difference.
So the cost falls on traders whose backlog exceeds their credit. That they now keep their order (bug 304) would explain it, but was not isolated.
