# Bug 1120: a plan omits a damaged segment whose batches a survivor retains

- **Found by** an independent attempt to break the fix of bug 1045, of which it is the rest.
- **Symptom.** Two of three pruning ledger nodes and one store were lost, and one bit of an old segment had flipped in the other store. After the recovery both empty nodes stayed incomplete, and a statement failed without the survivor. With the survivor emptied too, everything was restored.
- **Cause,** by reading: the planner skips batches that a host retains, but a node that prunes reads old batches only from the archive.
- **Fix.** The exemption is deleted: the plan holds every segment that the stores lack, from a log if one has it, and `install` uploads it.
- **Cost.** The plan grows by those batches. They carry their certificates, so they need no new signature.
- **Test.** `TestPlanHoldsADamagedSegmentThatASurvivorRetains` requires the segment in the stores after an empty node's installation.
