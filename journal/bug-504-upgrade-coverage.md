# Bug 504: upgrades from 0.2.0 lost their coverage

**Found by** a reading of the tests and their history.

**Cause.** The upgrade test moved on to each new release and its rules, instead of adding them.

**Fix.** `TestNetworkOfAnEarlierRelease` amends a network with rules 1 to rules 2 under load, and then to the latest rules. In `.ci/test-upgrades`, the client of 0.2.0 trades across the first amendment.
That is more than the changelog asks of it, which upgrades such clients before rules 2. The current client trades across the second.

**Review of 254eb79,** by a model that did not write it. `TestOnlySignedAmendmentsAreAdopted` had compared two networks whole, which included a pointer's address. Its replacement was slightly weaker: it compared
the file, but only one period of the schedule. It now compares the live amendments, and the periods before and after that batch too.

**Diluted workloads.** `peak_killed_gateway` and the two gateway faults with 40,000 connections ran 60 s instead of 35 s around one fault, which improved their percentiles and failed shares.
The 35 s are a phase again, which the report lists separately, and the other 25 s follow it. No manual page quotes their figures.

**Left as they are.** Clearing's own check of reservations still allows one unit per order, where the checker's model is exact. Blocks of a deep book side are still compared only after one change in 30 or 500.
