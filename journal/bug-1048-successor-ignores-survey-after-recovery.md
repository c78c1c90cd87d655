# Bug 1048: after a recovery, a ledger key's successor ignored the matchers' survey

**Found by** an independent test of the operator's tools.

**Symptom.** A recovery had made a distant amendment take effect early. Later, with one replica dead, matchers that restarted shortly before a sibling's key changed waited until the dead replica returned.

**Cause, fix and test.** Those of [bug 1040](bug-1040-early-ledger-keys-ready-without-history.md): the successor did not find its key's first batch, so it sent no `PendingKey`.
