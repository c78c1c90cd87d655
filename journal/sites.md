# Three sites: latency, a site's loss and a full restart

Unless stated, each figure is one run at 250,000 operations/s with escrow on 20 separate machines: 7 matchers (3, 2 and 2 per site), 6 machines for
32 ledger nodes, and a gateway and a generator at each site. Round trips are 30, 55 and 80 ms, with 0.1% loss. Some hosts lost 20 to 30% of their busy
time to steal, so differences of 20 ms are noise. Times are in ms.

## Steady latency

The medians after the wait for the cut: ordering 70, exchanging shares 25, decrypting 2, clearing 12, certifying the result 22, the ledger 12.

| Change | p99 | Kept |
|---|---|---|
| None | 466 | |
| Nearest sources and two standby leaders | 444 | Yes |
| CUBIC instead of BBR | 446 | No |
| The new flow control, and a view timeout of 200 instead of 400 | 466 | |
| A retransmission timeout of 50 instead of 200 between nodes | 474 against 466; 433 against 433 | No |
| A view timeout of 210 | 433, 433, 435 | Yes |

The target of 430 is missed by 1%. A view timeout of exactly the batch interval made the gateways announce deadlines again, and 4% of the operations missed their cut.
I first blamed packet loss and steal for that. The nearest sources were not measured by themselves.

`BenchmarkSiteLatency` isolates the rest in the simulator's virtual time, with 6 seeds:

| Case | p50 | p99 | Longest gap |
|---|---|---|---|
| Healthy | 189 | 356 | |
| Without standby leaders | 196 | 370 | |
| A site with leaders lost, view timeout 400; 200 | | 865; 567 | 840; 664 |
| The distant site lost | | 434 | 219 |

Two ideas were only calculated. Result signatures sent straight to the ledger save nothing where each site has a matcher, which is as near to the
signers as its ledger nodes are. Aligning the matchers' timers would save at most 9 ms, and needs measured round trips.

### Choosing the standby leaders

The parameter `standby_leaders` needed an operator who knew the distances, and it did not follow a site's loss. It was replaced before its release.

| Option | Outcome |
|---|---|
| Derive them from the sites' names and sizes | With matchers split 3, 2 and 2, nothing tells the near site from the far one |
| Count whose reports the finalized markers hold | All matchers would agree, but a matcher whose timer is early looks near |
| Each voter times the proposals | The far site blames the other small site, and its nullify votes cost that site's views their slack |
| Measure round trips, and announce the one to the nearest quorum (chosen) | One more message kind. A liar can put only itself, or the f furthest correct matchers, on standby |

Three versions of the probe failed:

- Two probes a second made `TestRetriesAfterAStallDoNotSaturateSlowMatchers` take 8.3 s instead of 2.6. Those matchers are within 3% of saturation. Probes now follow every tenth cut.
- Echoing a probe in the next one saves the reply, but the simulator's clock rates differ by percents, which is tens of milliseconds of a one-second hold.
- Probes that were sent at a finalization passed in the simulator, and put nobody on standby on separate machines. I infer that they queued behind the shares. They now follow a report, and measure 30.0 and 55.2 ms.

A margin of 10 ms and a quarter of the quorum's distance left the far site in rotation for 5 s after a restart, while the backlog inflated the samples. It is now 10 ms, which was not measured by itself.

The matchers' timers were up to 40 ms apart within one site, so I built a correction from the round trips: a timer that led the f + 1st report in five consecutive cuts was postponed.
Over 12 simulator seeds with staggered starts, the mean p99 was 350 without and 350 with it, and the worst 368 and 355. It was not kept.

Before the faults of `peak_site_faults` (20 s), p99 was 466 with nobody on standby, and 408 and 441 with this and the shorter retransmission timeout below. The simulator gives 365 and 350 for the standby leaders alone.

## The distant site's loss and return

| Finding | Cause | Change |
|---|---|---|
| Orders took 2.4 s at the return | The gateway was ready while 110 batches behind | It is unavailable until it has caught up, and fetches 16 batches at a time instead of 4 |
| 1,708 refusals | Its chunks from before the outage counted as a stall | Their age starts at the first new cut |
| 6 and 77 refusals | Its cut was current before its watermark, so clients returned to a gateway without credit | A probe closes the session of an unavailable gateway |
| 43 to 323 envelopes without an outcome | Clients at the other sites asked an idle standby at the lost site to confirm an expiry, and gave up after 10 s | The client probes a silent standby that owes a confirmation |

The last two runs had no failed order or read and no violation. Their longest gaps were 433 and 353. Two targets are missed: the phase's p99 was 635 and 630
(600; earlier runs had 488 to 553), and the slowest order took 1,802 and 1,788 (1,500). That order is due at the moment of the loss, and its cause was not traced.

### The second attempt

A temporary patch logged each stage of each batch on every node, and each probe of every client.

| Finding | Cause | Change |
|---|---|---|
| While the site was lost, single batches took 200 to 400 ms longer | All five matchers and both replicas of each shard are then needed. About 40 lone packets per batch cross sites, and a lost one waits for TCP's timeout of 230 ms | `TCP_RTO_MIN_US` of 20 ms between nodes. It had shown no gain on the healthy network, where the third site hides a loss |
| The lost site's clients swapped 550 to 750 ms after the loss | A healthy acknowledgment can take 345 ms, but was overdue after 300. Each needless probe raised the timeouts by 100 ms or more | Other frames from the gateway postpone the timeout. A probe's margin is 40 ms instead of 100. The median swap is now about 350 ms after the partition |
| The slowest order took 1.8 s | One lost packet made the standby's reply late, which added its whole delay to the timeouts, and the next probe waited for four times as long | A late reply of the standby adds one step of 100 ms |

| Version | The phase's p99 | Slowest order |
|---|---|---|
| Other frames postpone the timeout | 811, including 0.7 s of a power loss that came early | 1,770 |
| Also standby leaders and the retransmission timeout | 508 | 1,851 |
| Also the margin and the late reply | 497 | 2,003; 1,444 and 1,420 in two more losses |

In those last two losses, each of the slowest clients had lost one packet of its standby's probe. The client that took 2,003 ms was not traced, because that run had no client log.
The option applies only under BBR: CUBIC restarts from a small window whenever a connection has been idle for the timeout, which would then be every batch.

## A restart of every node

Seconds from the start to the first settlement, after a power loss about 70 s into the load:

| Change | Seconds | What took longest |
|---|---|---|
| None | 6.7 | Reading 1.4 GB of logs, 4.8 s |
| A summary for each log segment, and a stored genesis cache | 3.1, 3.3 | Three matchers were overwriting their checkpoints, and replayed 126 batches |
| The old checkpoint stays until the new one is complete | 2.1 to 2.3 in five runs | Restoring the state 0.6 to 1.4 s, then replaying up to 26 batches |

After a kill instead of a power loss, one run took 2.4 s. The target is 2 s. In two of the last four runs, some orders took up to 3.7 s about 8 s after the start, which was not traced.

Profiles of the first 2.5 s showed that a start is mostly page faults, at about 1.6 s per GiB in these virtual machines.

| Finding | Change | Measurement |
|---|---|---|
| A thread faulted in the reserved heap during the restore | It starts once the node is ready | Three power losses in one run, late, early and late: restore 0.25-0.43, 0.96-2.4 and 0.39-0.66 s. First settlement 1.4, 2.8 and 1.6 s after the start |
| Lists of traders and accounts grew by `append`, and the genesis text and each scanned record got new buffers | They are sized first, streamed and reused | 0.22 s of CPU time per matcher and about 0.2 s per ledger node in the profile before; not measured by themselves |
| An unavailable gateway refused each client after its TLS handshake, again and again | A starting gateway holds the request for up to 3 s | Each gateway spent two cores on handshakes before; not measured by itself |

With all three and the second flow controller, one run of `peak_site_faults` had these results:

| Phase | p99 | Other |
|---|---|---|
| Before the faults, 20 s | 433 | |
| The site's loss and return | 514 | Slowest order 1,157, gap 300, nothing failed |
| Power loss | | First settlement about 1.7 s after the start |
| From 5 s after the start | 481 | Nothing failed. The limit is 476. Clients still held orders for 400 ms in its first half second, and the far site still led |

**Open: a second stall on one machine.** In two runs on a busy machine, settlement resumed after 2.2 and 1.5 s, and then stopped for 3.1 and 1.9 s while the clients' backlog of about a million operations arrived.
Orders were refused for over 5 s after the start. I blamed the heap's population, which began at readiness, and delayed it by 15 s after a restart. The second run had that change, so it was not the cause, or not the only one.
During its stall, the user time of matchers, gateways and ledger nodes stood still while their system time grew by up to two cores each. That suggests page faults on heaps that had not been touched yet.
Whether the kernel compacted memory for huge pages or waited for the host was not determined. Separate machines had no such gap in the last run. A smaller heap goal during the first seconds would reuse pages, and was not tried.

## A gateway's loss with 40,000 connections

Separate machines cannot show it. Three gateways with 20,000 open files cannot hold the connections. With eight, the tunnels between the machines dropped packets, over 10% on a generator's,
and the run collapsed before any fault: 23% of the load settled. The clients did not recover from that loss rate within two minutes.

On one busy machine, two short runs of a kill had p99 936 (24 s) and 558 (12 s), and the slowest order took 1,460 and 767. Nothing failed. In the first, the killed process's
resets reached its peers after 650 ms, so its clients had to detect silence. Why the last of them swapped only after 1.2 s was not traced.

## One matcher or ledger machine

The same machines without delay or loss, and with single-site timing. No operation failed, and there was no violation.

| Faults in 60 s | p99 | p99.9 | Slowest |
|---|---|---|---|
| Two matchers killed and two paused, in turn, for 4 s each | 298 | 400 | 501 |
| A matcher wiped, then a machine with six ledger nodes, including a replica of shard 0 | 289 | 324 | 486 |
| Later: two matchers paused, one killed, one wiped, then a machine with six ledger nodes wiped. No paused one was chosen for being the leader | 277 | 293 | 380 |
| Later: one of three gateways paused for 12 s, then one killed | 281 | 481 | 749 |

## Repeated runs on e1db9bf and 4e06d5b

Matchers have 8 cores, and the other machines 4. In every run, a gateway or a generator lost over 20% of its time to steal. No run had a violation.

Three healthy runs of 60 s had p99 473 and 422 (e1db9bf) and 412 (4e06d5b), and nothing failed. In the first, two matchers also lost 23 and 15%.
Another had 501, and four of 25 s with a message trace had 464 to 532. In those five, the slowest order exceeded 540 in every second, the warm-up included.
I infer that the generators had joined in the wrong order, which puts traders at another site than their gateway. The order was not logged.

| Seed, on 4e06d5b | p99 before | Site loss and return: p99, slowest, gap | Gap at a power loss of about 3 s | p99 from about 5, 7 and 9 s after the start |
|---|---|---|---|---|
| 2304832119 | 459 | 468, 1,312, 290 | 4,794 | 483, 456, 410 |
| 2138619497 | 516 | 499, 1,417, 362 | 4,809 | 476, 477, 429 |
| 832721739 | 454 | 507, 1,355, 293 | 5,130 | 520, 774, 470 |

Orders and reads failed only in the phase of the power loss. A fourth run was stopped before its report by the start of the next.

In one trace, the five near matchers reported up to 29 ms apart, after correcting their clocks by the one-way delays. By calculation, aligning them would save the traders of two sites about 13 ms. It was not built.
