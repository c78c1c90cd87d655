# Bug 2032: misleading answers in the amendment procedures

Found in the [operators' test](operator-test-of-procedures.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `amendment status` on the successor, as in the manual, said "in about 1m9s" 6 s before the batch. In another run it asked for the submission of a confirmed amendment | The successor is at batch 0, and lacks its amendment until its peers accept its key | It says that this node has not caught up. The first fix covered only the first symptom | `TestAmendmentStatusDoesNotRelyOnANodeThatHasNotCaughtUp` |
| It said that an overtaken amendment only lacks its confirmation | It ignored the earlier scheduled one | It names that one | `TestScheduledAmendmentIsCancelledOvertakenAndConfirmed` |
| `amendment apply` needed its files in order, and a shell puts `amendment-10.json` before `amendment-2.json` | | It sorts them by sequence | The same |
| A signer saw a revocation as `member address=revoked.invalid:1` | That is its encoding | It starts with `revoke gateway:0 for good` | `TestRevokedGatewayExitsAndItsKeyIsRefused` |
| After "propose this one again", `rotate prepare` said `mkdir: file exists` | | It says when the directory may be deleted | `TestKeysRotateInFiveCommands` |
| `admin log` showed `instrument=4294967295` for a new market's settings | That value names the newest listing | `instrument=newest` | None |
