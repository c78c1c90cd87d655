# The fault table on real processes

`workloads/faults/` has a workload for each row, with the full population at 50,000 operations/s. These were the first runs, one each, on
a 32-core Zen 5 VM that other jobs kept busy. None had a violation.

| Workload | Result |
|---|---|
| `two_matchers_down` | p99 562 ms killed, 629 paused, 698 cut off, 681 slow; longest gap 549 ms; 0.001% failed |
| `two_matchers_lying` | First run: p99 758 ms under `withhold`, a miss, and gap 580 ms. An hour of changes later: at most 541 ms, gap 346 ms, none failed |
| `one_ledger_down` | p99 428 to 480 ms, against 444 before the first fault; gap 229 ms |
| `shard_stalled` | 10 batches pending; gateways grew from 153 to 171 MiB in 60 s; p99 475 ms in the 5 s after the return |
| `three_matchers_down` | Settlement resumed 2.4 s after the restart, and 0.3 s after the partition healed |
| `disks_lost` | First run, at a load average of 70: matcher back after 9.7 s, and 4% of operations failed as unrevealed. Later: 3.3 s, ledger node 1.2 s, none failed |
| `one_gateway_down` | After a kill, the slowest operation settled in 587 ms, and 624 in flight ended unrevealed. A pause or partition takes up to 2.4 s, because the SDK must time out |

Two results were misleading:

- A gateway kill seemed to take 3 s. Operations count in the phase in which they were sent, and the next fault, a pause, began exactly at the
  end of that phase. The faults now begin one second into their phases. Before I saw this I moved the verification of credentials from one
  queue to three; that change was kept, and its gain was not measured by itself.
- `slow-leader` was reported as not observed once it followed `withhold`, apparently because the others still skipped those two as leaders. It now runs first.

## A killed gateway and withholding fees

The report now separates the fees of traders that never withheld on purpose. The kill phase of `one_gateway_down`, with three gateways on the
quiet Zen 3, alternating:

| Commit | Slowest operation (ms) | Failed, all as unrevealed | Honest traders' fees |
|---|---|---|---|
| d10009d | 791, 796, 592 | 0.30%, 0.18%, 0.08% | not reported |
| b13e3a6 | 610, 574, 769 | 0.99%, 0.32%, 0.13% | 0, 0, 0 |

Two runs on a machine with load averages of 37 and 51 missed the bound: 3.8 and 1.2 s, with 16% and 1.1% failed, and still no honest fee.

The zero is weak evidence, since a kill is one incident and three are free. `testGatewayLoss` in `client` therefore has no free incidents, and a long
reveal window. It fails if the client does not resend its envelopes.

An envelope fails if the dead gateway forwarded it and its client reconnects after the cut: the copy joins the next batch, whose acknowledgment comes too late.
The share should therefore follow the time of the kill within the batch, up to one batch of that gateway, which is about 1% of this phase; the runs did not
control that time. A fix needs a standby connection and a way for another gateway to prove a membership, and was not built.

A silent gateway is still left after 1.5 to 2 s. On a busy machine, reads through live gateways took over 1 s, and needless failovers deepen an overload.
`StallTimeout` shortens it.

## Two clusters at once

To save time, the fault workloads at `f4264d3` first ran two at a time, on a host that was also contended. There was no violation, but the times say
little: the phase with two slow matchers had p99 752 ms against a limit of 750, and phases without a fault reached 518. Alone and on the same seed, that phase had 635 ms,
and 646 ms on release 0.1.0, while the host took 3 and 8 vCPUs.

## Review of the tests that changed after a failure

A model that wrote none of these changes compared each with the test before it.

| Change | Verdict |
|---|---|
| Duplicates are sent together with their originals again (f2b7536, and its port to `traderfault`) | As strict as before 94aa749. The generator passes the second gateway's acknowledgment to the client, which verifies it. The SDK does the same on its standby connection; a separate process that forwards copies cannot |
| `reveal-window.test.ts`, for the 2 s windows of d92a8cd | Weaker. It excused any reveal sent 75 ms after the cut, so a client that slept before revealing would pass both files. The 2 s tests now suspend every timer from the failure to the settlement |
| The FIX kill test | Equal to that before 6e720e5, but without that commit's check that some order was accepted. It is back |
| `TestAccessControl`, now two tests | Weaker: a logon without a password was no longer tested. It is again |
| `TestUnsettledBatchIsNotCheckpointed` waits for readiness | As strict. Matchers now need a ledger's answer before they sign, and both assertions are unchanged |
| `requireSameColumns` | Weaker: it ignored spacing, and extra cells in any row. It now compares bytes, but for columns that the header appends |
| `TestRevealWindowIsLongerAfterAnOutage` delays its last reveal directly | Weaker: its first half could pass through the standby gateway without a longer window. Both halves now delay the reveal |
| The promise check waits for recovery between faults | As strict for the 5 s bound, which still counts from the end of the fault. Overlapping faults are left to the simulator |
| `--no-time-limits` skipped the check of honest fees | It hid a real defect. The check is unconditional now that a charge needs evidence. The flag still skips the gap, recovery time and failed share, which the simulator checks in virtual time |
| Race-built nodes ran only on 8 cores | It hid a stall under saturation. With retry backoff (ed49984) the same scenario passed on 4 cores and twice on 2, so the condition is gone |

A second review, by another model that wrote none of them, covered the later changes.

| Change | Verdict |
|---|---|
| The transport's hello fixture | As strict. The bytes changed with the protocol version, and a hello of version 2 must be refused. The fuzzer no longer re-encodes the hello, since several version ranges are valid |
| `TestWrongOpeningEndsTheWaitOnlyFromTheOnlyGateway` has a wrong body instead of a wrong salt | As strict: the assertions are the same |
| A simulated task's duration is drawn when it starts | The limits and the distribution are the same. It no longer produces slow work after a repair, which modelled no real machine |
| The simulator's check of honest fees skips rules 1 and faults of client links | Rules 1 charge without evidence, so that part is right. The rest was weaker: one such fault excused every fee of the run. Now it excuses only the envelopes that were pending on that client meanwhile. Seeds 7,100,001 to 7,101,650 pass. A delay in the gateway's own outbound network still counts as such a fault, which is a gap in P9 |
| The backpressure test's last assertion applies to trader reveals only | As strict: both modes now assert the same watermark when the tenth cut is finalized |
| The test of an envelope that is 20 batches late forwards its copy before the expiry | Needed, but it counted executions before later batches had settled. It now waits for the expiry batch, and checks that the envelope was late |
| The promise check skips the SDK's credit refusals | Weaker: they left the failed share. They count as failures again, and a mutation checks that |
| `loadgen.Connect` waits for standbys and subkeys | No check changed, and it fails after 60 s. The figures exclude a client's start, so only `peak_new_epoch` fetches subkeys under load |
| The ledger's `verification_test.go` | Stricter: a wrong snapshot must never be installed. The limit with a silent sibling has one more batch interval, but now includes the verification, which had 200 batches |
| The read-flood tests use the new queue's capacity | As strict: exactly five refusals, and the batch overtakes half of the reads |
| The full-disk test checks the window through the assembler | It could not fail: it passed with the window removed. Its replacement fails then |
| The query, reply, fragment and index fixtures | As strict. Queries and replies have version 2, and `transfer_offer` and `snapshot_part` cover what replaced fragments. None is stored. The index fixture of 0.2.0 is unchanged, and a test reads it |
| The growth test's effective batch scales with the machine's speed | As strict: it is a lead time, not a limit |
| The checker's `limits_test.go`, after two constants were lowered | As strict: each limit is still tested on both sides |

## Review of the escrow code

The same model read the opening stage, the epochs, the amendments and both SDKs. It found no execution in which two matchers disclose an order early
or make correct ones diverge. It found three in the clients, and each has a test that failed in Go before the fix.

| Execution | Effect | Fix |
|---|---|---|
| The standby gateway sends a settled batch under the stream's request ID (Go only) | A pending order was reported as expired, and then executed | Only the primary's replies count |
| The standby claims a distant cut | Every later envelope had an expiry that no batch admits, also through a correct primary | A standby's cut needs a certificate |
| The primary claims a cut of the next day | It obtained an escrowed envelope that executes on that day. With trader reveals, the client would have had to take part | A header's age is also measured in batches |

Two limits remain, neither reproduced. A primary's false cut outlasts a failover, so that client's orders fail until it is restarted.
And shares and key vectors are authenticated only by their link. A restarted or wiped matcher accepts the links of replaced keys until its status shows
their effective batch, so a replaced operator counts as a fault during that time. That one was later [reproduced and fixed](promise-check.md#release-030).

## Third review of changed tests

By a model that wrote none of these changes.

| Change | Verdict |
|---|---|
| The forged header differs from the real one in four bytes, not one | As strict. With one, a simulated bit flip turned the forgery back into the valid certificate |
| The `wrong-keys` liar passes on a request that it cannot decode | No check changed. It panicked before |
| The promise check models the limits on key changes and transfers | Stricter: it now requires `limit_exceeded` at exactly those counts |
| The promise check lets a flood drain before the next fault | As strict: the limits cover the wait. Without it four matchers were faulty at once |
| The history is incomplete until the generator's watcher has recorded the batch | As strict. The P4 violations that it removes came from the recorder |
| The monitor starts at a recovery's base height | As strict, with the new violation for a finalization below it |
| The disruptive client keeps 65,536 resting orders pending, the new limit per batch | Somewhat weaker: an order is pending for more than one batch, so it sends below the allowed rate |

## A false report of P7

Seed 10321853 reported a reveal as overtaken by the one behind it. Both had left together through a failing gateway, and the SDK repeated only the second
through another. The rule assumed one path, so it now skips a pair whose later reveal was repeated without the earlier one. A second reader found that the first
correction, which skipped every repeated reveal, was weaker than necessary. The seed failed before that change and passes after it.
One run at 1,500,000/s had 645 reports that look the same, and were not traced.

On two shared cores, the CLI's retried transfer was refused directly after three matchers resumed. The test is unchanged: the CLI now submits again for 5 s, as the FIX bridge does.

## Fourth review of changed tests

By a model that wrote none of these changes.

| Change | Verdict |
|---|---|
| The resolution test submits again if its 50 ms wait ended before the envelope was sent | As strict. Only a refusal caused by that deadline is repeated, and the final balance shows that it had no effect |
| The SDKs wait 5 s for an acknowledgment that its outcome has overtaken | The product changed and no expectation did. New tests cover a late and a lost acknowledgment |
| The model requires a balance to cover what its orders can cost, not what they reserve | As strict: it is the former bound. Clearing's own assertion is weaker, by one unit per open order |
| The checker compares only the last band record of a section, and also settings and halts | Stricter, apart from a band record that a later one replaces in the same batch |
| Clearing's observer skips the allocation of a sweep | The model checks it instead |
| The band tests expect a provisional reference | The rule changed. They also require trades at the new price |
| The promise check waits for backfills before its audit | Stricter: a gap ended the audit silently, and is now a finding |
| A silent gateway is replaced only once another has answered | The behaviour changed. A new test bounds the probes and keeps the case of a stalled network |
| The test of a probe after silence counts heartbeats instead of ticks | The same two cases and counts. The probe is now required within 500 ms, not 375 |
| The test of a refused escrowed envelope first delivers a certified cut | As strict: the SDK now rejects a settled batch that no cut allows, and no expectation changed |
| The SDKs' credit tests hold operations outside an overload | The behaviour changed. The rate is still checked within 5%, and a cancel still follows its order |
| A corrupt archive segment must fail unless only its seal is damaged | Stricter: every truncation now fails too |
| The disruptive client opens 8,192 resting orders per batch after the first 65,536 | Easier per batch, but it is the most that the new rule allows. It needs 24 s to reach a million orders, and shorter runs do not |
| The CLI tests use one gateway | Weaker. With two, a command could read an older batch than the previous command saw. P4 covers one client, so that is allowed, and the manual now says so |
| The CLI's timeout tests double a timeout that passed before anything was sent | As strict: they still require `unknown` with a handle, and give up at 8 s |
| `TestControls` and the market maker's test use escrow; the console's tests have longer timeouts | As strict. `TestCommands` and `TestReadsAndProofs` keep trader reveals, and no timeout was an expectation |
| The credit model's tests, rewritten with the controller | At first weaker in utilization (0.78, not 0.9) and recovery (3 s, not 2). The controller was changed, and both limits are back. Most senders now keep to their credit, and the test of many small traders bounds utilization instead of operations, which is easier |
| The promise check models the reservations of rules 2 | Stricter: a read of reserved funds must be exact |
| A damaged archived snapshot is its own finding | As strict. The audit now also recomputes the later batches |
| The generator joins a trader's local refusals in one record | As strict: each operation keeps its intended time, and counts as failed |
| `TestGatewayDiesDuringABroadcast` kills the client's current gateway | As strict: that gateway must still die in the broadcast, and the envelope must apply within 1 s without a charge |
| The upgrade test trades at 101, not 50, and ignores the batch that `order status` reflects | As strict: the network of 0.3.0 has a 10% band and orders from 101, and that batch advances. It now amends to rules 3, so it no longer trades across an amendment to rules 2 |
| The FIX full-disk test reads the state after a restart | As strict. The failed entry is now applied in memory, so the test also requires that every later flush fails, without which no message is written |
| The FIX logon-gap test expects NextExpectedMsgSeqNum (789) instead of a ResendRequest | The behaviour changed for a logon with that field. New cases keep the ResendRequest for one without, and cover a reset |
| The benchmark's test has four more client faults and one more second, and requires byte counts | Stricter: no expectation was removed |
| The SDK's large-batch test has the default limits again | Stricter: it had 100 unsettled batches and an expiry of 200 |

The same review found five defects, each of which now has a test.

| Defect | Fix |
|---|---|
| A sweep traded one lot per allowed fill, so a few large crossed orders of one trader blocked a book for thousands of batches | A sweep fills whole orders |
| A gateway's write pacing could delay an acknowledgment past the reveal deadline, and the trader paid the fee | Those acknowledgments are not paced |
| One trader at its credit level stopped a gateway's attestations, which made withholding free | Only saturated CPUs or late batches stop them |
| A cancel waited 5 s in the SDK behind its trader's orders without credit | Those are refused once it has waited four batches |
| An archived query of all traders omitted partitions | It selects every partition |

## Review of the flow and archive tests of 0.4.0

By a model that wrote none of these changes.

| Change | Verdict |
|---|---|
| The flow model's utilization bound fell from 0.9 to 0.85 | Weaker, in every case, although only one needed it: 0.889 at 1.3 times the capacity. That case now has 0.88, and the others 0.9 again |
| The start of the ten batches of recovery moved three times after failures | Weaker. The test does not show recovery within ten batches of a fault's end; see the table below. Its wait for the backlog had no bound, and now has one of 30 batches, chosen after these measurements. Its last check could pass without any envelope, and no longer can |
| The overload test no longer has matchers that advertise nothing; a test of a saturated link replaces that case | Weaker. The steady delay had to be below 700 ms, and may now be 2 s. It is up to 1.69 s. The remaining cases keep their delay bounds |
| Eight kinds of flood replace the test that a flood adds little delay | Wider but weaker. A flood could add 60 ms, and no other trader could be refused. The delay may now be 700 ms (it is up to 509), and only small traders must be spared |
| A flood beyond the quota is limited to twice the quota plus 1,024 slots | The behaviour changed, and admits more than the former 1.2 times. The test is exact |
| The simulator accepts an unusable archived snapshot that faults explain | Slightly weaker than in 0.3.0, and justified. It accepts only that finding, only if the undamaged store never got an intact copy or lost it to a corrupted write, and only if every writer's disk was damaged afterwards |

Batches after the fault's end, over seeds 1 to 6 of the recovery test. The test runs seed 1.

| Fault | The test's ten batches start | Every gateway is open | The last envelope that fails or takes 300 ms ends |
|---|---|---|---|
| Stalled shard | 4 to 24 | 1 to 2 | 4 to 24 |
| Everything paused | 11 to 25 | 10 to 19 | 12 to 25 |
| Everything killed | 12 to 17 | 13 to 23 | 13 to 27 |
| Slow links | 2 to 4 | 3 to 7 | 2 to 4 |
| Slow machines | 2 to 19 | 7 to 11 | 4 to 19 |
| Paused gateway | 2 to 10 | 1 | 0 to 10 |

In three of the six runs with everything killed, that envelope ended more than ten batches after the start. The test checks only refusals and the envelopes sealed after those ten batches. In seed 1 it is a single envelope that got no outcome, sealed 8 batches after the fault's end; why was not traced.

## Review of two simulator checks and the table's flood test

By a model that wrote none of these changes.

| Change | Verdict |
|---|---|
| 0f17207: the durability check accepts a signature with the injected bit flip | As strict. It accepts only the bytes that the flip produced, and they must still be in the synced log |
| f3f7853: a snapshot that its writers dropped on a full disk may be unusable | Weaker than it claimed. It believed any logged reason with ENOSPC, which a full store also returns. The simulator must now also have filled that matcher's disk |
| `TestEveryRowBoundsAFlood`, and its change in 37fd8c6 | Weaker than its name. It skips the start allowance, tries only one byte and `MaxBytes`, ignores a matcher's byte total, and would pass if unrequested responses were read. `TestEveryRowBoundsTheBytesOfANewPeer` covers those, and passes. Both take their bounds from the table, so only the flood workloads show that its rates are low enough |

### After the controller's second round

| Test | Now |
|---|---|
| The model's utilization | 0.9 in every overload again. With many small traders 0.85, from 0.8 |
| Recovery | The ten batches start at the end of the fault. Of seeds 1 to 6, one case misses: after a stalled shard, seed 6 has an envelope of 304 ms against 300 |
| The simulator's overload | 90% of the sustained operations must settle, from 80% |
| A saturated link | 900 ms for the whole run, from 2 s. The test of 0.3.0 had 700 ms, after an onset of up to 3 s |
| A flood adds at most 60 ms | Not restored. It depended on learned ceilings, which quotas replaced |
| Three of the Go SDK's credit tests, and one of TypeScript's | They now advance the cut, without which a trader stops earning. No expectation changed |

### A quota that the SDK knows

`TestTwoMatchersThatResumeAtAnyPointOfABatchLoseNoReveal` began to fail with an `overloaded` refusal. Bisection named d4075a7, which only changed the random draws: an operation of the load had
set a trader's quota to 2 slots. The check accepts `over_quota` for that, but since 4f04444 the SDK learns such a quota, and refuses the excess after 5 s without sealing it. The check now accepts an
unsealed `overloaded` refusal of a trader whose quota was set, and of no other. The trace also showed a false reason in both SDKs: an envelope that became overdue just as its obstacle
disappeared was refused with "no gateway was available". It now names the obstacle.

## Second reading of the tests that changed after 3c30620

By a model that wrote none of these changes. It read every changed or deleted test and check up to 1cb76f6, including those of the two sections above. The others are as strict as before, or stricter.

| Change | Verdict |
|---|---|
| `TestChangedQuotaIsReadAgain` got one more cut | Weaker, and it hid a defect. After `over_quota`, both SDKs filled another batch up to the former quota: 4,096 slots, against a quota of 2,048. They now send one envelope at a time until they have read the quota, and the test is restored |
| The loss of a site began after 4 to 6 s, instead of 1 to 3 s | Weaker. The test now runs with both timings |
| A book side was compared after one change in 30 or 500 | Weaker. A list is compared after every change again. Blocks are not, because a read merges their pending changes |
| `checkFaultsWereMasked` accepts a refusal by the SDK of a trader whose quota was set | Weaker. It also accepted refusals from before that change, and no longer does. It still cannot tell a later refusal for credit from one for the quota |
| `peak_killed_gateway` and both gateway faults with 40,000 connections have 60 s at full load, from 35 s | Weaker in percentiles and shares: the one fault is a smaller part of the run. Compare maximums and counts with earlier runs. Kept, since a figure needs 60 s |
| The promise check's final reads have three timeouts instead of one, and retry each page of history | Weaker in time only. Kept: no promise bounds those reads, and they compare the same records |
| `TestLargestBatchesAreNeverDelayed` expects three times a batch's bytes and solicits the slices | It fails with the former expectation. Kept: the factor is the assembler's `expectedEntryCopies`, and unsolicited large slices are now refused |
| Two other tests of the limiter use other kinds and smaller responses, and one allows a poll's delay | They follow the smaller limits. The delay was exact, and may now be `maxPollDelay` longer |
| `TestOrderScanPagesALargeTrader` runs under rules 2 only | Kept. Under rules 3 a large trader gets sums, which `TestLargeTraderGetsItsReservationsFromOneReply` checks |
| The SDKs' credit tests advance the cut, and the flow model's clients save less | They follow the SDKs' behaviour. A new test in each SDK covers a trader that awaits a cut |
