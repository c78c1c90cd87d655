# Bug 1501: `can-stop` ignored `--wait` if a target exited at its start

**Symptom.** `can-stop --wipe --wait 8s` failed at once with `127.0.0.1:27019 is unreachable: Get ".../amendments"`, and gave no verdict. With nodes being killed, paused or retiring, 31 of about 310 calls ended that way.
It never approved anything wrongly.

**Cause.** Before its loop, the command reads each target's status and then its amendments, to check its arguments. A target that answered only the first request ended the command. The loop itself repeats after the same error.

**Fix.** That error now ends the command only together with an invalid argument, which the missing amendments may explain.

**Rejected.** Skipping the check of the arguments after such an error: a ledger node that the network does not list has no shards, so its wipe would be approved.

**Test.** `TestCanStopRepeatsTheCheckAfterATargetExitsBetweenItsFirstTwoResponses`, which failed with the message above.
