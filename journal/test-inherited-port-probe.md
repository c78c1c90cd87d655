# A test connected to the probe of its port

Two CI runs in four failed in a FIX test. `TestFeed/market_data` read "connection reset by peer" 10 ms after its start.
In `TestBridge/orders_during_a_stall`, a new directory refused the first request as possibly older than the bridge's start.

## Cause

The port allocator probed a port by listening on it. A child that a parallel test forked in that moment held a copy of the listener until its exec.
The test's dial, which waits for the bridge, connected to that copy. The exec then reset the connection, or the test took the bridge for started.
The same copy could make a node's own `listen` fail with "address already in use".

`TestReservedAddressRefusesConnectionsDuringForks` reserves and dials addresses during 400 forks. With the old probe it failed 20 runs of 20, by a connection or a reset, most within 0.1 s.

## Options

| Option | Result |
|---|---|
| The bridge's estimate of the clock skew as the cause | Wrong guess: the skew is 0 on one host, and the bridge records its start before it listens |
| Sleep 100 ms after the dial, instead of 1 ms | Committed first. It made one symptom rarer, and the next CI run failed by the other. Removed |
| Wait for the process's log line | Not tried. It changes each test that dials, and leaves the failed `listen` |
| `net.Listen` under `syscall.ForkLock` | Not tried. On macOS it takes that read lock again, which deadlocks with a waiting fork |
| Bind a raw socket under `syscall.ForkLock`, and never listen | Chosen: 0 failures in 20 runs. Every cluster and every reserved address uses this probe |

An inherited copy of a block's lock only delays its release, and nothing dials that port.
