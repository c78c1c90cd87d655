# The time that tests and CI take

On 32 idle cores, `.ci/run` took 36 minutes and `go test ./...` 9, of which `cmd/kiwara` took 8. The targets are 15 and 3, with every check and limit kept, and `go test ./...` must pass on two cores.

The machine was shared during this work, with a load average of 100 to 600 on 32 CPUs. Wall times below are therefore upper bounds, and the budget uses CPU seconds.

## Causes

- 308 process tests ran one at a time within their package, and each linked its own binary.
- Eight stages ran in sequence, and most of them keep one to four CPUs busy.
- Three old releases were built, and each got its own upgrade runs.

## One binary

`go tool -n` builds a tool of the module in Go's build cache and prints its path, in 0.3 s once it is there. The path depends on the content, so an edit during a run does not replace the binary under a running test, and Go removes old ones.
A fixed path in `bin/` would have that fault, and a temporary directory needs a `TestMain` in each package and still links once for each.
A file lock for each checkout keeps packages from linking at once.

`go test` had also reused the result of a process test after a change to a node, unless the test imported that package. The harness now opens each source directory of the binary, which makes it an input of the test.

## A bound on clusters

An idle cluster of 12 nodes with 50 ms batches uses 1.8 CPUs, nearly all in the seven matchers (0.22 each). Most tests use 100 or 200 ms. So the bound is one cluster for each CPU.
It is one lock file for each CPU number, which also separates runs whose affinity masks are disjoint. `-p` and `-parallel` cannot give it: they multiply, to 1,024 on 32 cores.

| Tried | CPU seconds of a matcher in 5 s of empty 50 ms batches | Kept |
|---|---|---|
| Default, with 8 CPUs | 1.10 to 1.17 | |
| `GOMAXPROCS=2` or `1` for the nodes | 1.11 to 1.17 | No. The guess that spinning threads caused the 36% of system time was wrong. |
| Data on tmpfs, with 4 CPUs | 0.76 to 0.88, against 1.06 to 1.09 | No. Only these tests use a real file system. |

A test that holds a CPU and has parallel subtests can deadlock: the subtests wait for the `-parallel` limit, which is full of tests that wait for the CPU. One test had that shape, and now uses `RunConcurrently`.

Virtual time had nothing left to gain. The unit tests that sleep already use `synctest` or the cores' clocks, and the longest real wait, on sockets, is 3.4 s. The slow unit tests are CPU-bound, so those above 2 s became parallel.
Their packages run at a lower priority, or they would fill each CPU several times over while the clusters start.

## Stages

Each stage gets CPUs of its own, in the order of the list. A first-fit scheduler would pack better, but small stages would keep a large one waiting until the end.

CPU seconds in a fresh clone with a cold build cache:

| Stages | CPU seconds | Longest stage |
|---|---|---|
| Builds and installations | 1,094 | 88 s |
| `go/test` | 4,080 | |
| `go/race` | 3,637 | Package `gateway`, at least 230 CPU seconds |
| `faults/`, 15 runs | 2,479 | 116 s, but 209 s for a starved run |
| `lint/go`, three platforms | 599 | |
| `simulator/` | 562 | |
| `typescript/` | 536 | 189 s |
| `deploy`, `upgrade/`, `s3/`, `quickfix/` | 491 | 307 s, mostly idle |
| All | 13,478 | |

That is 7 minutes of 32 CPUs. With the reserved but idle time, the estimate is 11 to 12 minutes. The run itself took 23.5 minutes at a low priority beside the other load.

The TypeScript SDK's test files stay serial. Side by side, four tests with limits of 150 to 500 ms failed.

## Two cores

`go test ./...` took 22 minutes and 2,175 CPU seconds on two shared cores, with a warm build cache. No test failed for its timing. Three failed because of unrelated changes, and one of them ended package `gateway` early, which saved about 40 CPU seconds.
The longest packages were `lab/simulation` with 392 s and `cmd/kiwara` with 384 s. `go test` ends a package after 600 s, so split one that comes near that.

A fault run with the population of the peak passed on two cores in 222 s, and its processes' resident memory summed to 19.4 GiB. On four starved CPUs two such runs failed, so they keep their eight.

## Flaky tests

| Test | Cause | Fix |
|---|---|---|
| Five tests of amendments in `cmd/kiwara` | Seven commands raced a lead of 30 to 80 batches. Two tests measured one command and extrapolated, and failed too. | Three matchers are paused while the amendment is proposed and signed. |
| `TestProofs/forged_settlements` | After a handshake of 400 ms the client also dials its second choice, and never met the forging gateway. | The first gateway that sends records forges. |
| `TestLedgerKeyIsReplacedWithoutRestartingOtherNodes` | New: single addresses had blocks of two ports, inside the range in which a 0.5.0 binary locks blocks of 32. The port was taken when the node started, probably by such a binary. | Single addresses share blocks of 32. |
| `TestNetworkOfAnEarlierRelease` | New: its fixed ports had a file lock, which a run with the old lock, or with another `TMPDIR`, does not see. | The lock is a port again. |

The fixtures up to 0.4.0 still take turns, for about a minute in all, because their signed genesis has the same ports. A network namespace for each would need Linux and privileges.

## Upgrades

Nodes of different releases no longer serve each other, so the rolling upgrades from 0.3.0 and 0.4.0 are gone, with their flood during the mixed period and their limit of 1% failed operations during the upgrade.
`TestUpgradeUnderLoad` stops or kills the nodes of a loaded 0.5.0 network. The whole history must be correct, and the limit of 1% applies after the upgrade.
A second reading restored what still applies: the flood, now after the upgrade, the mixed period in both reveal modes, and a limit on the failures of the first phase, by the outage's duration.
The networks take turns again. Four flooded ones on four contended CPUs left 2 and 14% of the operations unrevealed under trader reveals, and one alone none.
The data of every release is still opened from its fixture, but only the client of 0.5.0 trades on the current nodes.

## On an idle machine

| Run, on 32 cores in a fresh clone | Commit | Result |
|---|---|---|
| `.ci/run`, with some other load in its first minutes | 45bacd00 | 709 s. Three stages failed |
| `go test ./...`, with its packages mostly compiled | 0fe426d3 | Passed in 135 s, of which `lab/simulation` took 128 |
| `.ci/run`, with an empty build cache | 0fe426d3 | Passed in 637 s |
| `.ci/run`, with most packages compiled | ea0b637e | Passed in 513 s |

The failures were a lint finding, an injected bug whose patch no longer compiled, and `TestEscrow/a_silent_gateway_costs_no_order`, whose gateway refused an order because batches were late.
That test ran while its stage still compiled other packages on the same CPUs, so a build stage now compiles the tests first. That this was the cause is a guess.
The longest stages are `go/race` and `go/test`, which are bound by their CPUs. The time on two cores was not measured again after the ledger's voters added tests.

## Eight cores

On eight cores whose host took 25 to 34% of the time, three packages reached Go's timeout of ten minutes while they waited for cluster slots. The measured stages took 61 minutes, and 31% of the CPU time was idle.

| Change | Reason |
|---|---|
| The test command has `-timeout 1h` | `go test` kills a package a minute after its timeout, so no code in the package can exclude the wait |
| The Go linter, the simulator and the race tests of nine packages in virtual time run under `SCHED_IDLE`, two stages at a time | They are 5,700 of 14,200 CPU seconds, and have no time limit. They end before the benchmarks, which need the memory |
| The other stages are ordered as 8, 4 + 4 and 3 + 3 + 2 CPUs | A fixed order left CPUs idle. `go/race` has 4 instead of 11, and `deploy` 2 instead of 3 |
| No race detector for `consensus` | It has one goroutine |
| `-trimpath` | Checkouts share the build cache |

**Little could leave the race detector.** A patched `testing` package counted the goroutines that each test starts. Of the ten slowest packages, only `consensus` and most of `ledger` start none, so the guess that most do was wrong. `ledger` stays, since eight of its tests do.

**The injected bugs are mostly compilation:** 14 to 47 CPU seconds for each of three, against 0.2 to 1.2 for ten seeds. One binary with switches was not built, because the patches replace fragments and constants.

A second reader found nothing less strict, and two risks: the TypeScript linter races with a test that rebuilds the SDK, and the simulator's audit had a timeout in real time. The first kept its CPUs, and the second is sequential now.

The first run took 2,144 s with an empty build cache and installed Debian packages. Its host took only 1.5% of the time, so one that takes a quarter would need about 48 minutes (not measured).
`go/test` took 424 s, the race tests 4,500 CPU seconds, and the injected bugs 1,700. It failed for two new faults: a data race in a test, and bug 3645.

Of the two tests that had failed beside other load, `no request shows the instrument of an order` saw a resend with `previous_gateway`, whose two bytes name a gateway and nothing of the order. It ignores that field now.
`TestDerivedReads/depth_and_reservations` passed three times at a load average of 22, and its failure is not traced.
