# A command read an older batch after `market watch | head`

**Found by** an independent test of the clients, with one gateway behind a partition. `market watch` printed batch 19 and ended by SIGPIPE, and the next command read batch 2.

**Cause.** A command stored its batch only when it returned.

**Fix.** It also stores the batch before each write to stdout. That covers a kill, and a command that runs beside a watch.

**Cost.** A watch creates and removes one empty file for each batch that it prints.

**Test.** `TestCommandReadsNoOlderBatchThanThePreviousOne`.
