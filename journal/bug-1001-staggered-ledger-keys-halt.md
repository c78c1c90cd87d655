# Bug 1001: a planned rotation of the ledger keys halted the network

**Found by** an independent test of the core. Release 0.4.0 does not have it.

**Symptom.** The keys of four ledger nodes were replaced 60 batches apart, with the new processes started in advance. Nothing settled after the last effective batch, and no previous process exited.

**Cause.** A ledger node refused a sibling's previous key only while it was ready. A waiting new process never is, so it gave its links to previous processes, which get no more batches.
It copied them to just past their effective batch, where the probe of [bug 981](bug-981-stuck-process-with-replaced-sibling.md) no longer applied.

**Fix.** A stalled node needs a previous process only for the batches through the effective one. If its logs have those, it refuses that key, ready or not.
If they have a gap or a damaged record, it keeps the key, whose process may have the only copy, and probes the successor, now also after the effective batch.

**Twin.** A node that dials its sibling stopped dialing the previous key during a probe, and never resumed. A probe could thus make a needed previous process exit. It now resumes.

**Cost.** The link changes after a stall of 5 s and 3 batch intervals. If another replica is dead, settlement can pause that long. Each dialed link checks for an earlier key every 250 ms.

**Limit.** By reading, a node that has no batch, or has a gap and cannot catch up during probes, stays with the previous processes until their history is copied or they are stopped.

**Tests.** `TestStalledLedgerNodeRefusesAReplacedKeyWhoseBatchesItHas`, `TestStalledLedgerNodeProbesItsStuckSiblingsSuccessor` and `TestEarlierKeyTakesAndKeepsTheLink`.
The reproduction on real processes passes, also with three nodes, and with two keys and a dead replica.
