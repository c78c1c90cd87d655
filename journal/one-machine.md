# Fitting 46 processes on one machine

Once signatures were cheap, no function stood out. A profile of all processes at 250,000 operations/s had 30% in the kernel: 8% in page faults,
7% in writes and 3.5% under the Go runtime's monitor thread. "Zen 3" and "Zen 5" are the machines of [benchmarks-0.2.0.md](benchmarks-0.2.0.md).

| Change | Measurement | Before | After | Kept |
|---|---|---|---|---|
| Reserve each heap before the load | Zen 3, 350,000/s, p99 ms | 938 (40% failed), 501, 502 | 537, 493, 508 | Yes |
| Timer slack of 250 us instead of 50 | The same runs, with the reserved heap | 537, 493, 508 | 495, 496, 488 | Until 0.3.0 ([node-sizing.md](node-sizing.md)) |
| That slack, 6 threads instead of 8, and 3 gateways and generators instead of 5 | Zen 3, `quote_heavy`, cores | 21.4, 20.3, 20.7 | 17.9, 18.0, 17.5 | Yes |
| The slack and the threads | Zen 3, `peak`, p99 ms | 487, 459, 456 | 457, 452, 455 | Yes |
| Sign large flushes outside the connection's lock | Busy Zen 5, one signature each, p99 ms, one run | 3,043 | 733 | Yes |
| Close early after a wrong reveal | Zen 5, `quote_heavy`, acknowledgment to publication, p50 ms | 254 (busy machine) | 72 | Yes |
| Run the checker at niceness 10 | Zen 3, 500,000/s, p99 ms; the ranges overlap | 464, 462, 480 | 467, 456, 459 | Yes |
| Profile-guided build | Zen 5, 500,000/s, cores, one run | 24.3 | 23.9 | No |
| 8 gateways and generators instead of 4 | Zen 5, 40,000 connections, failed | 5%, 7% | 30%, 72% | No |

- The reserved heap gains nothing in a steady state. The one collapse was the first run on a new VM, whose memory the host had not mapped yet, and the
  reserved version never ran first. So this comparison does not prove the gain; [separate-machines.md](separate-machines.md) has better evidence.
- The monitor thread caused 40% to 50% of the nodes' context switches at 9,000 operations/s. The runs with more slack always came second in their pair.
- The profile-guided gain is within the noise, and its build took 2.4 CPU minutes, which a first `go run` would pay.
- `quote_heavy` has no withholding, yet no batch closed early: its 0.03% of wrong reveals put about three in every batch. The generator was left as it was, and the
  matchers changed.
- `GOGC=300` for the generators and the checker was replaced by the reserved heap. Neither it, nor limiting the checker's threads, nor reading a frame with one
  allocation was measured by itself.
- I first read five bad runs on Zen 5 as a regression. The previous binary then did as badly, minutes after it had reached 504 to 543 ms at 500,000/s. Single
  runs on that machine cannot rank two versions, which also weakens the last row of the table.

## Page faults despite the reserved heap

The matchers still spent 0.69 cores on page faults six seconds into `peak`. The reserve touched nine tenths of the heap goal, because a
larger block starts a collection, after which the runtime releases pages. It now frees the addresses first and asks the kernel to populate
110% of the goal, so the runtime never counts them as its own. At 500,000/s faults then took 0.02 cores (one profile each).

## The three loads that needed 24 vCPUs

Each miss had its own cause. Zen 3, settlement p99 in ms; each step also includes the commits before it.

| Step | `peak` | 500,000/s | One signature each | 40,000 connections |
|---|---|---|---|---|
| Release 0.1.0 | 478, 465, 458 | | 28% to 42% failed | |
| Clear during the reveal window, admit during the vote, fewer wake-ups | 429, 433, 419 | | 28% to 33% failed | |
| [AVX2 signatures](signatures.md), [a few workers for all client sockets](client-sockets.md), excerpts for gateways | | 492, 475, 470 | 554 (2% failed), 542, 504 | 508, 442, 472 |
| Paired SHA-256, later copying in admission, more threads, spread flushes | | 470, 451, 450 | 508 (0.8% failed), 441, 453 | 436, 435, 425 |

Zen 5's host took 7 of its 32 vCPUs on some days, and runs beside builds at the lowest priority failed 30% to 50%. It served only for profiles.

## Before the second pass on speed

Zen 3. Both modes on the same traffic: `peak --time-scale 0.2` at b92df82, alternating with 6e720e5, in run order.

| Run | Seeds | p50, ms | p99, ms | Nodes' cores | Failed, % |
|---|---|---|---|---|---|
| Escrow, 250,000/s | 29875, 13213, 15901 | 187, 184, 174 | 293, 289, 279 | 12.4, 12.3, 11.5 | 0 |
| Trader, 250,000/s | 22149, 1221, 12622 | 387, 366, 337 | 553, 502, 466 | 12.8, 12.4, 10.9 | 0 |
| 6e720e5, 250,000/s | 16510, 21373, 6901 | 315, 306, 300 | 422, 409, 404 | 11.4, 10.5, 10.0 | 0 |
| Trader, 800,000/s | 2919, 27880, 5694 | 862, 679, 614 | 1573, 1053, 897 | 19.4, 20.2, 21.5 | 53, 39, 19 |
| 6e720e5, 600,000/s | 470, 19212, 276 | 511, 629, 377 | 803, 1035, 544 | 20.1, 18.6, 17.9 | 2.8, 3.3, 0 |

Escrow lowers the median p99 by 213 ms at equal CPU, and settles the withheld 5% too. Bytes were not measured. With four gateway pauses, trader reveals
lost 23,462 acknowledged operations and escrow none. The p99 of trader reveals is 1.23 times that of 6e720e5. Seed 27880 charged 1,312 units of honest fees.

The other runs have 3 s of warm-up, and 5 to 36 s of full load, or 60 s at 500,000/s. The host was overloaded at 25935fd.

| Commit | Run and its faults | Seed | p50, p99, p99.9, max, ms | Notes |
|---|---|---|---|---|
| b417383 | Disruptive clients, 5 s each | 16217 | | Timeout of 85 s; settlement slowed to 32 batches in 10 s |
| | Overload: 600,000/s for 3 s | 3924 | 501, 1057, 1354, 4967 | 16% failed |
| | Then 1,200,000/s | | 977, 4948, 5628, 6660 | 56% failed; p99 5.3 s in the next 3 s at 300,000/s |
| | Then 2,400,000/s | | 5521, 11616, 11682, 11746 | 51% failed; p99 11 s in the next 3 s |
| | Full restart | 32400 | 1444, 5300, 6447, 7403 | 46% failed; nodes caught up in 2.1 to 2.5 s, one in 6.7; then p99 373 |
| | Wiped, 7 s apart | 1648 | 179, 310, 380, 539 | Matcher caught up in 2.5 s, replica in 1.1 |
| | Four gateway stalls | 5984 | 176, 412, 490, 657 | |
| | The same, trader | 29235 | 198, 406, 510, 687 | |
| | Two dead for 8 s | 13299 | 187, 371, 454, 596 | Caught up in 2.7 s |
| | Two lying, `--time-scale 0.25` | 2877 | 194, 353, 394, 533 | |
| | Wrong shares for 10 s | 28901 | 173, 276, 292, 444 | |
| | Distant traders | 21874 | 343, 445, 464, 620 | |
| c28830b | 40,000 connections | 24507 | 560, 15548, 15942, 16838 | 41% failed; first run on a new VM |
| | Single signature | 26767 | 530, 2875, 5939, 6210 | 16% failed; matchers used 16.8 cores |
| | 500,000/s | 16414 | 268, 688, 841, 1261 | 0.87% failed |
| | | 15302 | 279, 1006, 1303, 1620 | 0.78% |
| | | 16982 | 278, 765, 1073, 1322 | 0.45% |
| | Disruptive clients, 5 s each | 866 | | p99 in the file's order: 541, 317, 296, 1122, 523, 1190; gap 716 ms; gateway RSS 623 MiB |
| 25935fd | New epoch | 18182 | | Timeout of 55 s, after the load had ended |
| | Silent gateway | 26098 | 705, 2650, 5251, 6513 | 38% failed |
| | Killed gateway | 31574 | 217, 627, 746, 938 | |
| | Leader killed once, paused once | 19510 | 305, 737, 913, 1077 | Gap 613 ms |

## Runs for release 0.3.0

Zen 3, commit 8d7393f, with escrow at 250,000/s unless stated. The rows with trader reveals alternated with the older commits on one VM. The warm-up is at a fifth of the rate, and lasts 10 s before
a run of 60 s and otherwise 3 s; `peak_disruptive_clients` is unchanged. "Waiting" is the mean number of vCPUs that waited for the host, set-up included.

| Run | Seed | Settled, 1,000/s | p50, p99, p99.9, max, ms | Failed, % | Longest gap, ms | Nodes' cores | Waiting |
|---|---|---|---|---|---|---|---|
| `peak`, 60 s | 455640 | 250 | 156, 256, 264, 296 | 0 | 214 | 8.7 | 0.0 |
| `peak`, shortened, 12 s | 287564 | 249 | 165, 267, 276, 301 | 0 | 221 | 10.5 | 0.1 |
| | 441441 | 250 | 159, 258, 265, 284 | 0 | 225 | 9.6 | 0.0 |
| | 846349 | 250 | 156, 256, 263, 292 | 0 | 218 | 8.8 | 0.0 |
| 500,000/s, 60 s | 632657 | 499 | 213, 1380, 1657, 1721 | 0.06 | 1462 | 14.9 | 0.0 |
| | 954328 | 500 | 198, 353, 453, 529 | 0 | 386 | 14.4 | 0.1 |
| | 878184 | 499 | 241, 738, 918, 1013 | 0 | 796 | 14.4 | 0.0 |
| 600,000/s, 60 s | 723575 | 592 | 234, 505, 793, 1156 | 1.2 | 662 | 16.3 | 0.4 |
| 700,000/s, 60 s | 958481 | 698 | 252, 532, 760, 1055 | 0 | 310 | 16.9 | 0.8 |
| 1,000,000/s, 60 s | 886039 | 882 | 368, 2240, 2646, 2887 | 11 | 1196 | 18.5 | 0.0 |
| `peak_40000_connections`, 12 s | 982368 | 250 | 178, 283, 302, 335 | 0 | 222 | 12.5 | 0.1 |
| | 564964 | 246 | 179, 283, 302, 320 | 0 | 225 | 12.9 | 0.0 |
| | 804985 | 249 | 184, 293, 312, 385 | 0 | 236 | 13.7 | 0.1 |
| `peak_single_signature`, 12 s | 406941 | 247 | 211, 337, 375, 477 | 0 | 232 | 16.0 | 0.2 |
| | 115924 | 250 | 195, 337, 458, 503 | 0 | 233 | 15.2 | 0.0 |
| | 775242 | 250 | 200, 317, 376, 399 | 0 | 243 | 15.0 | 0.6 |
| The same at 400,000/s, 12 s | 373952 | 365 | 397, 1974, 2138, 2164 | 3.3 | 539 | 19.3 | 0.0 |
| `peak_distant_traders`, 12 s | 886885 | 250 | 330, 430, 440, 458 | 0 | 215 | 8.6 | 0.0 |
| `overload`, 1,200,000/s, 6 s | 334920 | 1193 | 361, 588, 682, 735 | 0 | 332 | 20.2 | 0.0 |
| | 620147 | 1191 | 318, 492, 582, 662 | 0 | 277 | 20.0 | 0.0 |
| | 744538 | 1165 | 454, 748, 813, 1273 | 2.9 | 374 | 20.5 | 0.8 |
| `overload`, 2,400,000/s, 6 s | 334920 | 1098 | 460, 1049, 1339, 1579 | 53 | 424 | 19.9 | 0.0 |
| | 620147 | 713 | 1004, 3695, 3862, 4060 | 60 | 2930 | 19.7 | 0.0 |
| | 744538 | 770 | 862, 2794, 2945, 3230 | 64 | 2205 | 18.3 | 0.8 |
| Trader reveals, 250,000/s, 12 s | 251925 | 237 | 298, 399, 410, 443 | 0 | 214 | 10.3 | 0.2 |
| | 101538 | 237 | 292, 393, 404, 456 | 0 | 209 | 9.3 | 0.0 |
| | 432450 | 238 | 289, 388, 397, 431 | 0 | 209 | 8.8 | 0.0 |
| The same on 0.2.0 (6e720e5), 12 s | 510291 | 237 | 304, 409, 422, 444 | 0 | 221 | 10.2 | 0.2 |
| | 276600 | 238 | 296, 398, 410, 425 | 0 | 212 | 9.5 | 0.0 |
| | 625739 | 237 | 292, 392, 403, 420 | 0 | 215 | 8.9 | 0.0 |
| Trader reveals, 600,000/s, 12 s | 915573 | 569 | 391, 529, 563, 686 | 0 | 271 | 17.4 | 0.5 |
| | 359380 | 569 | 347, 465, 504, 606 | 0 | 244 | 16.3 | 0.0 |
| | 287913 | 570 | 353, 478, 500, 622 | 0 | 250 | 16.3 | 0.0 |
| The same on 0.2.0, 12 s | 954913 | 566 | 521, 835, 968, 1084 | 0.65 | 389 | 18.4 | 1.8 |
| | 542800 | 570 | 363, 477, 492, 658 | 0 | 237 | 16.8 | 0.0 |
| | 636620 | 571 | 366, 482, 502, 659 | 0 | 233 | 17.1 | 0.1 |
| Trader reveals, 800,000/s, 12 s | 167898 | 759 | 488, 692, 754, 866 | 0 | 280 | 19.5 | 0.3 |
| | 904155 | 759 | 432, 620, 683, 806 | 0 | 299 | 19.7 | 0.0 |
| | 464695 | 759 | 426, 596, 680, 794 | 0 | 310 | 19.2 | 0.0 |
| The first version (92f2009), trader reveals, 150,000/s, 12 s | 404482 | 143 | 383, 516, 541, 561 | 0.0004 | 259 | 17.6 | 0.7 |
| | 515318 | 143 | 359, 470, 485, 531 | 0.0003 | 242 | 17.4 | 0.0 |
| | 724994 | 143 | 369, 487, 510, 552 | 0.0004 | 275 | 17.7 | 0.2 |
| `peak_two_dead`, 15 s | 451422 | 250 | 168, 306, 344, 383 | 0 | 258 | 9.8 | 0.1 |
| | 918291 | 250 | 162, 290, 323, 398 | 0 | 224 | 9.3 | 0.0 |
| | 164367 | 249 | 188, 430, 496, 606 | 0 | 311 | 9.6 | 1.5 |
| `peak_two_lying`, 17 s | 841828 | 250 | 165, 270, 291, 410 | 0 | 235 | 9.6 | 0.1 |
| | 975736 | 247 | 160, 261, 276, 301 | 0 | 230 | 9.1 | 0.0 |
| | 726128 | 248 | 162, 265, 277, 325 | 0 | 222 | 9.4 | 0.0 |
| `peak_two_wrong_shares`, 12 s | 606793 | 249 | 158, 258, 266, 287 | 0 | 220 | 8.6 | 0.0 |
| `peak_leader_down`, 25 s | 379736 | 248 | 158, 281, 381, 421 | 0 | 340 | 9.2 | 0.0 |
| `peak_wiped`, 17 s | 631364 | 250 | 157, 257, 270, 302 | 0 | 220 | 9.3 | 0.0 |
| `peak_full_restart`, after the kill, 6 s | 389473 | 236 | 377, 2888, 3035, 3174 | 5.7 | 2177 | 15.8 | 0.0 |
| | 692506 | 250 | 377, 3125, 3244, 3297 | 0 | 2160 | 16.2 | 0.0 |
| `peak_gateway_stalls`, 12 s | 203030 | 246 | 160, 403, 511, 564 | 0 | 224 | 8.5 | 0.0 |
| The same with trader reveals, 12 s | 993697 | 248 | 185, 434, 527, 663 | 0.56 | 327 | 8.5 | 0.0 |
| `peak_killed_gateway`, 15 s | 603498 | 250 | 158, 257, 266, 286 | 0 | 215 | 9.0 | 0.0 |
| `peak_silent_gateway`, 15 s | 237892 | 250 | 161, 328, 474, 681 | 0 | 223 | 9.0 | 0.0 |
| | 593172 | 250 | 157, 312, 446, 640 | 0 | 223 | 8.3 | 0.0 |
| | 434035 | 247 | 159, 320, 463, 630 | 0 | 223 | 8.6 | 0.0 |
| The same with 40,000 connections, 15 s | 128311 | 249 | 180, 324, 571, 1029 | 0 | 237 | 13.0 | 0.0 |
| `peak_disruptive_clients`, 125 s | 903229 | 250 | 187, 396, 616, 759 | 0 | 554 | 12.5 | 0.7 |

| Workload | Retimed faults | Observations |
|---|---|---|
| Two dead | Down for 10 s | Caught up in 2.6 to 4.0 s. The slowest operations followed the restart |
| Two lying; wrong shares | Each lie for 3.75 s; for 9 s | |
| Leader down | Killed twice and paused twice, for 3 s each, 6 s apart | |
| Wiped | 7 s apart | The matcher caught up in 1.7 s, the replica in 1.0 |
| Full restart | At 11 s, before the first snapshot | p99 was 336 and 293 ms in the 4 s after the row |
| Gateway stalls | Four pauses, at the file's spacing | |
| Silent or killed gateway | For 10 s | |
| Disruptive clients | | The slowest operation per client kind, in the file's order: 608, 533, 373, 758, 530, 488 ms |
| Overload | 600,000/s for 5 s first; each overload is followed by 1 s and 4 s at 300,000/s | p99 in those 4 s: 430, 689, 345 ms after the first overload; 279, 1446 (31% failed), 605 (3.3%) after the second |

Every run exited with status 0. A gateway's RSS was at most 605 MiB.

**Short runs overstate the sustained rate.** 1,200,000/s settles for 6 s, and 1,000,000/s failed nothing until 30 s into its run, about when the first snapshot is due. It then refused operations for 24 s.
At 500,000/s the worst seconds came 42 to 48 s into each run. The disk is a suspect, since all nodes share one. In seed 878184 it wrote about 480 MiB/s, and the two seconds with the slowest
writes (12 and 18 ms on average) were 18 s apart, as were the two slowest periods. That is a correlation in one run, and was not traced.
