# Bug 618: a transient read error destroyed escrow keys

**Found by** an independent test of disk faults. Five matchers started while `escrow/keys` gave EIO, and replaced the file with what the other two held. One master key was gone.

**Cause.** Every EIO counted as corruption, and a corrupt file is replaced.

**Fix.** `storage.LoadFile` renames an unreadable file, and merges it at a start that can read it. Escrow keys, evidence and amendments use it. A `ReadMonitor` remembers failed reads, and a stalled node restarts itself once one of them succeeds. That one mechanism serves every store of every role.

**Twins.** A matcher's logs are not pruned until a snapshot after the error. The spool retries for 68 minutes, and the logs for three spool delays, before a gap is recorded. A ledger node keeps a snapshot that it failed to send, and searches its log for a batch that was unreadable when it was indexed.

**Rejected.** Exiting on EIO, as on EMFILE: one bad sector would keep a node down. Rereading inside each store: consensus, the chunk pool and the ledger's pipeline would each need a path for late records.

**Cost.** A permanently unreadable file stays until an operator deletes it. A matcher keeps its logs for one more snapshot interval after an EIO. A node may restart after a transient error.

**An independent attempt to break it** used a disk on which 0.2 to 2% of reads fail. A node restarted in a loop, because its start counted as the stall; now the time runs from the end of the start, and doubles with each restart (`TestEachRestartForReadErrorsDoublesTheTimeToBecomeReady`).
A matcher never pruned, because each error postponed that again; now a postponed pruning goes ahead at the next snapshot (`TestReadErrorsInEveryIntervalDoNotStopPruning`).

**Test.** `TestTransientReadErrorOnFiveMatchersDestroysNoKey`, `TestUnreadableFileIsMergedOnceItIsReadable`, `TestUnreadableAmendmentsAreNotOverwritten`, `TestUnreadableChunkDelaysPruningUntilALaterSnapshot`, `TestSpooledFileOutlastsATransientReadError`, `TestBatchThatWasUnreadableWhenItWasIndexedIsFound`.
