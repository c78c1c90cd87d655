# A blocked stderr blocked `--cancel-on-disconnect`

**Found by** reading. If nobody reads the pipe of the FIX bridge's stderr, it fills, and the session stops in its next log call. It then detects no disconnect, and its orders stay open.

**Cause.** Log lines were written by the goroutine that logged them.

**Fix.** Both bridges log through a queue of 16 MiB. Further lines are dropped and counted. An exit waits for the queue until no write has completed for 2 s.

**Cost.** A killed bridge loses the queued lines. A bridge that ends with an error still prints it directly, after its cancels, so a blocked stderr delays that exit.

**Test.** `TestBlockedOutputBlocksNoWrite`.
