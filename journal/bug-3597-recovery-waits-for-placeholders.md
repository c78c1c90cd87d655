# Bug 3597: a recovery never resumes if the only current ledger node starts without the plan

- **Found by** an independent tester, on real processes. **0.6.0 has it too.**
- **Priority** 2: a halt that does not end by itself. It needs an omitted `recover install`, loses nothing, and ends with that command.
- **Promise.** K6, docs/recovery.md "Nodes without the plan": such a node adopts the recovery from three matchers. That section names no node that needs the plan.
- **Symptom.** Every node runs and has the recovery, and each ledger node reports that it is ready at the plan's last batch. Nothing settles, also after a restart of every node.
  The matchers say `the ledger nodes have announced batch 9 to this matcher, and at least batch 440 to others: check its links to them`, although every link works.

## Steps

1. Kill ledger0 and ledger1, and one second later every other node. Delete the matchers' data.
2. Build and sign a `--lost matchers` plan. Install it on every node but ledger2.
3. Start every node.

The procedure for lost ledger keys gives the same halt: two `--ledger-change` files, and the surviving replica without the plan. It lasted for the three minutes of that run.

**Runs.** 3 of 3, and 2 of 2 on 0.6.0, over both variants. **Control:** if ledger1 is omitted instead, settlement resumes. It also resumes once ledger2 is stopped, gets the plan and starts.

## Cause

By reading: a log gets its placeholders from `install`, or from a sibling that has them. `extendLog` in `internal/operator/recover/ledger.go` writes none for a replica that must fetch an earlier batch, as in bug 3543.
The replica that has that batch has adopted the recovery from the matchers, which appends none. So no replica has the first placeholder.

## Suggested fix

That of bug 3543: let the assembler take `ledgerrpc.FindPlaceholder` in place of a fetch. Until then, the line `must fetch batch N from another ledger node` should say that this node needs the plan installed, as should the manual.

**Script:** `bug-3597-recovery-waits-for-placeholders` (about 30 s).
