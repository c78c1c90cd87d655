# Bug 501: promises that no test guards on real processes (open in part)

**Found by** a reading of the tests and their history.

**Cause.** CI shares its cores, so a wall-clock limit fails at random there. It runs the promise check with `--no-time-limits`. An absent check has no expected failure.

**Added.** The scenario `changes`, which CI runs with escrow and an archive, has a site partition, two shard moves, a matcher's and a ledger node's new key, and a pending move, each during another fault.
`--amend` now reaches rules 4. With an archive the scenario passed 16 of 16 seeds, half in each reveal mode, on a busy machine, and without one 8 of 8. Three earlier runs failed because the harness gave the audit no amendment files.

| Not guarded | What is |
|---|---|
| On real processes, P7's gap of 1 s and failed share, and recovery within 5 s | The simulator checks the gap and the recovery in virtual time |
| A fault while a former liar is still suspended: the promise check waits that out | |
| A recovery in the promise check, whose model has no void batches | The simulator, and a recovery alone on real processes |
| The bridges and the TypeScript SDK under the promise check's faults | Their own tests |
| A bound on the CPU time that a flooding matcher costs | The limiter's rates, against its own table |
| P2 on arm64 | P2 on amd64 |
