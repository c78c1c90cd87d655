# Bug 1086: a REST replace, and the orders behind it, waited for large lists

- **Found by** an independent test of the fix of bug 997.
- **Symptom.** With 5,000 open orders, 50 connections that poll them, and one replacing client, other orders took 0.8 s or more instead of 0.2 s.
- **Cause.** The fix of bug 997 reserves query slots, but the gateway also limits the rows per second. The replace's read waited for the 42 lists in flight.
- **Fix.** The query of a `GET` request takes one more slot for each 8 KiB in the last reply of its type, so that as few as three large ones are in flight.
- **Cost.** Over a slow link, large reads overlap less. The first burst of large reads after small ones is not limited.
- **Test.** `TestFewLargeLowPriorityQueriesAreInFlight`. In one run each on a busy machine, the mean delay fell from 2.42 s to 0.26 s, and 471 lists were read instead of 310.
