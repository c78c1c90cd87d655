# Bug 992: a bundle opens after a later cancel-all

An independent test of the REST bridge found it. A bundle of 1,024 orders stayed open after a cancel-all sent 1.5 ms later.

Cause: `serveCall` numbers a request after decoding its body.

Fix: a request gets one number at its header, and enters the queue with another once its body has been read, before any decoding. So no request waits for an upload.
A cancel that starts and arrives during the upload refuses the request if it selects one of its orders. The tester's script went from 22 of 25 rounds to 0.

Cost: that request gets 503 as a whole, as in 22 of the script's 25 rounds. Later orders wait for the decoding of a bundle.

`hasConflict` compared all pairs of operations under the sequencer's mutex. It now uses an index: 0.4 ms instead of 7.9 ms for two full bundles. A waiting request compares each submission only once.

Tests: `TestServerKeepsTheArrivalOrder`, through HTTP, which also fails if the server omits the sequencer; `TestOnlyALaterCancelRefusesAnUpload`, `TestRequestIsNumberedBeforeItsBodyIsRead` and `TestIndexedConflictsEqualPairwiseOnes`.
