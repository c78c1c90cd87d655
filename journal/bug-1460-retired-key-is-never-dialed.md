# Bug 1460: a retired ledger process that had missed its amendment never got a link

**Found by** the [simulator](simulating-voters.md), in about 1 of 150 seeds (1159, 1257).

**Symptom.** A replaced or revoked process was down, or lost its disk, while its amendment took effect. It then ran for ever without a peer, released nothing and did not exit.
`can-stop --wipe` refused its data while it ran, and no sibling could have fetched a last copy from it.

**Cause.** The retired key dials its siblings, so that they do not dial a dead address for ever. But this process did not know that it was retired, and waited for the siblings with a higher index to dial. The matchers refused its key.

**Options.** Siblings that dial retired keys never stop. A node that dials everybody while it is unready does so at every start, and two nodes that dial each other at once may both lose their connection.

**Fix.** A ledger node dials every sibling once it has had links to at most f matchers for 5 s.

**Limit.** If every sibling that the process knows has been replaced too, no running peer can authenticate to it. It needs the later amendments as `amendment_files`, or a stop. The simulator's operator does the former.

**Test.** `TestLedgerNodeThatTheMatchersRefuseDialsEverySibling`.
