# Bug 115: a plan was signed and verified with replaced keys

**Found by** an independent test of the recovery tools. After a key replacement, `install` refused a valid plan on 11 of 12 nodes. It accepted one with the replaced key, and stored invalid certificates that stopped the network.

**Cause.** `Sign` and `verifySignatures` used the network as the operator's files had it, before the plan's amendments.

**Fix.** Both use a clone with the plan's amendments. `Sign` also removes invalid signatures, so a plan that 0.4.0 signed with a replaced key can be completed. `install` refuses a log that already holds such a certificate.

**Cost.** None.

**Test.** `TestAmendmentsOfThePlanSelectItsKeys` in `internal/operator/recover`.
