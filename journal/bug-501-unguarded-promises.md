# Bug 501: promises that no test guards on real processes (open)

**Found by** a reading of the tests and their history.

**Cause.** CI shares its cores, so a wall-clock limit fails at random there. It runs the promise check with `--no-time-limits`, and only its scenario `mixed`. Nothing here was changed, and an absent check has no expected failure.

| Not guarded | What is |
|---|---|
| On real processes, P7's gap of 1 s and failed share, and recovery within 5 s | The simulator checks the gap and the recovery in virtual time |
| A fault while a former liar is still suspended: the promise check waits that out | |
| A site partition, shard move, change of members or recovery during other faults, on real processes | Each alone. The simulator moves shards under faults, but replaces no key |
| The bridges and the TypeScript SDK under the promise check's faults | Their own tests |
| A bound on the CPU time that a flooding matcher costs | The limiter's rates, against its own table |
| P2 on arm64 | P2 on amd64 |
