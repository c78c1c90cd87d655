# Bug 2031: no holder register after a recovery

**Symptom.** `audit --export holders` without `--to` failed with `a disaster recovery has skipped batch 2816`, because the archive ended in placeholders. That is when an issuer most needs the register.

**Fix.** A skipped batch changes no balance, so it selects the restored batch, which each row and the summary name. Refusing only an explicit `--to` was the alternative, but a date can end in an outage too.

**Test.** `TestRegisterOfASkippedBatchIsThatOfTheRestoredOne`.
