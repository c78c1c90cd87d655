# Bug 118: a ledger node that missed a recovery served void fills

**Found by** an independent test of the recovery tools. A node that was off during a recovery started without `recover install` and became ready. About half of the statements then listed a fill that no balance included.

**Cause.** Only `install` removed void records. The node learned of the recovery from its peers, installed a snapshot, and backfilled after its old last batch.

**Fix.** A node that adopts a recovery which skips a batch that it holds answers nothing more, and exits a second later, once the amendment is stored. At a start, a log that ends with void records loses them and the later snapshots. A void record that cannot be truncated, as after 0.4.0 has appended to it, is read as its placeholder.

**Rejected.** Reopening the groups in the running process would have to cancel their queued writes and timers, any of which can store a void snapshot.

**Cost.** One exit and restart of that node. An audit still reports a void record that 0.4.0 left in the middle of a log; replacing the node's disk removes it.

**Tests.** `TestLedgerNodeThatMissedTheRecoveryDiscardsVoidResults` in `internal/operator/recover`, and `TestVoidRecordIsReadAsItsPlaceholder` in `internal/ledger/history`.

**The audit.** It now reads a void record in the middle of a log as its placeholder, as the node does. Void records that end a log remain a finding, because that node may not know of the recovery. `TestVoidRecordThatIsNeverServedIsNoFinding` in `internal/operator/audit` shows both.
