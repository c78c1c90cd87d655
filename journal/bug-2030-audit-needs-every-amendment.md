# Bug 2030: after a key rotation, an audit needs every amendment

**Symptom.** After `kiwara rotate` of one matcher, `audit --follow` exited, and an audit of the intact archive had 30 findings. The remedy was one `--amendment` for each amendment so far, in order, from files that no operator has all of.

**Cause.** The audit takes the amendments from the newest certified snapshot, but the new key has signed that snapshot.

| Option | Outcome |
|---|---|
| Adopt whatever `amendments/` holds, by sequence | Rejected. The directory also keeps amendments that a recovery has lost, and the ledger changes of an abandoned plan, under the same sequence numbers |
| Prefer a recovery, or the highest key batch | Rejected. Each rule picks the wrong one in one of those two cases |
| Read the snapshot's list unverified, adopt the confirmed copy of each entry in a clone of the network, and verify the snapshot with the clone | Chosen. Each copy is signed by the keys of the preceding ones, and nothing is adopted unless the snapshot verifies |

Results can be archived before the snapshot that explains them, so a follower waits for a snapshot that covers the failed segment, and fails only after that.
The first version waited only after an unknown key. A run with a recovery then showed the follower surviving the placeholders only because the snapshot arrived within its one retry of 1 s. It now waits after any error.
The cost is that damage in the newest segment ends the follower up to a snapshot stride later, and not at all while the network is stopped. The warning has the error at once.

**Tests.** `TestAuditLearnsAReplacedKeyFromTheArchive` fails without the adoption, and without the wait. `TestFollowerFailsOnlyOnceASnapshotCoversTheSegment` covers the other errors.
On the archive of the [operators' test](operator-test-of-procedures.md), with 12 amendments, the exported files were identical to those of a run with every flag.
