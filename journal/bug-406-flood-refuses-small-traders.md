# Bug 406: one trader's flood fails small traders' orders (open)

**Found by** an independent test of overload, with `workloads/overload.json`.

**Symptom, as the test shows it.** A flood of ten times a slow exchange's capacity has 700 operations of small traders refused. A light load does not show the capacity, so the first batches are cut whole, and the stall applies to all.

**No fix has been tried.** A slow start for every surge needs measurements at peak load.

**Expected to fail:** `TestSuddenFloodOnSlowMatchersRefusesNoSmallTrader`. It uses the real controller in a model in virtual time, not real processes.
