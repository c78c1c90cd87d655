# Bug 683: at a batch interval of 20 s, a REST bridge's first order got 504

An independent test of the clients found this regression of the fix of bug 316. The wait after the start used up the order's timeout.
[The fix of bug 680](bug-680-rest-start-reorders-changes.md) removes that wait for changes, and its test covers this bug too.
The first orders of four bridges now get 200 after 5 to 20 s. Reads still wait, so at such an interval a first read can get 503.
