# Bug 616: after many placements, submitting an amendment stopped settlement

**Found by** an independent promise check with shard moves.

**Symptom.** On an idle network with 48 earlier placement amendments, each `amendment submit` stopped settlement for 1.3 to 2.2 s.

**Cause.** A matcher validates each copy of a proposal by replaying the whole schedule on its event loop. Each placement in it formatted and looked up 8,192 possible argument names.

**Fix.** A placement parses the arguments that it has. It accepts exactly the same names, so no block's validity changes. The replay is still linear in the number of amendments.

**Test.** `TestReplayOfAPlacementAllocatesInProportionToItsArguments`.
