# Bug 1040: after a recovery, new ledger keys were ready without their history

**Found by** an independent test of the operator's tools.

**Symptom.** The keys of a shard's three replicas were scheduled an hour ahead, and `--lost matchers` made them take effect early. The new processes were ready with about 1,550 of 1,750 batches missing.
Once the previous processes' data was deleted, as the manual then allows, those batches existed nowhere. Any amendment that was pending at the recovery did the same to later replacements.

**Cause.** The node looked for its key's first batch among the amendments' `effective_batch`, which a recovery does not rewrite, and stopped at the first at which it had the key already.

**Fix.** `Network.ListKeyChangeBatches` takes the batches from the schedule's periods. The survey had the same mistake, and uses it too ([bug 1048](bug-1048-successor-ignores-survey-after-recovery.md)).

**Test.** `TestKeysStartAtTheBatchesThatARecoveryLeaves` fails without either part.
