# Bug 501: promises that no test guards on real processes (open in part)

**Found by** a reading of the tests and their history.

**Cause.** CI shares its cores, so a wall-clock limit fails at random there. It runs the promise check with `--no-time-limits`. An absent check has no expected failure.

**Added.** The scenario `changes`, which CI runs with escrow and an archive, has a site partition, two shard moves, a matcher's and a ledger node's new key, and a pending move, each during another fault.
`--amend` now reaches rules 4. With an archive the scenario passed 16 of 16 seeds, half in each reveal mode, on a busy machine, and without one 8 of 8. Three earlier runs failed because the harness gave the audit no amendment files.

The scenario `recovery`, which CI runs with escrow, runs `kiwara recover` with `--lost ledger` and then `--lost matchers` while the clients keep sending. Before each loss a matcher and a ledger node go stale,
and the other ledger nodes stop in two steps. With only the first step, one run of two lost no acknowledged batch, presumably because the plan keeps a batch that any replica of each shard has stored.
The new checks `P1 lost batch` and `P5 skipped batch`, and the closing of orders in the model, have mutation tests. The audit may have one kind of finding, which docs/recovery.md describes: the inputs just before the skipped batches, if no matcher had reported them as archived.
The scenario passed 12 of 12 seeds, half in each reveal mode, in 52 to 77 s with two runs on three CPUs of a busy machine. In each, 573 to 1,128 honest operations expired with `BATCH_LOST`.
Seven more runs with escrow passed, three of them alone in 46 to 48 s. So did one with five recoveries.

| Not guarded | What is |
|---|---|
| On real processes, P7's gap of 1 s and failed share, and recovery within 5 s | The simulator checks the gap and the recovery in virtual time |
| A fault while a former liar is still suspended: the promise check waits that out | |
| `--lost everything` in the promise check, whose model cannot discard a settled batch | The simulator, and a recovery alone on real processes |
| In `changes`, a fault during a takeover: a move takes effect 21 batches after its submission, and the fault starts after about 5 | A fault with the move pending |
| The bridges and the TypeScript SDK under the promise check's faults | Their own tests |
| A bound on the CPU time that a flooding matcher costs | The limiter's rates, against its own table |
| P2 on arm64 | P2 on amd64 |

**A second reader's finding.** After a recovery, the audit may lack every input after the batch that the matchers last reported as archived. Nothing bounds that range, so a run whose matchers archive no input passes this check.
The scenarios without a recovery still require every batch.
