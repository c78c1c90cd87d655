# Bug 860: the planner ignored a retained amendments file

**Found by** reading the recovery tools.

**Symptom.** After a read error, a node renames its amendments file, and merges it at a later start. Until then, `recover plan`, `recover install` and `audit` missed the amendments that only this file holds.

**Cause.** `governance.ReadStored` read only the current name.

**Fix.** It also reads the retained files, and takes the amendments that extend those of the current one. A retained file that contradicts it is skipped, because a recovery may have voided it.

**Cost.** A retained file that stays unreadable fails a plan, like any other read error in a data directory. The error names the file.

**Test.** `TestAdoptStoredReadsARetainedFile` in `internal/node/governance`.
