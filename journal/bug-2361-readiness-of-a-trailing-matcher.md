# Bug 2361: a trailing matcher is briefly unready

`TestEveryInterfaceRefusesALostCursor` failed in one full CI run of three. Every node had been ready after the recovery, but `recover status` then named a matcher whose log ended at batch 459 while the ledger had certified 460.

The guard compares the matcher's last close with the ledger's latest announcement at all times, and not only at a start. Five matchers suffice for a certificate, so a sixth can learn of it before its own close. It then rightly signs nothing, and reports itself unready until that close. I found this by reading, and did not reproduce it.

The status was true, and the test's assumption that a ready matcher stays ready was wrong. The test now repeats the command, as an operator would, and requires the same success within a minute. It would still fail for a node that stays out of service, but no longer for one that leaves it briefly.

**Open:** the message suggests a recovery, and the readiness is noisy. A margin of a few batches for a matcher that has already signed would fix both. That was not tried.
