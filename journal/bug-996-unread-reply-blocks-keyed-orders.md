# Bug 996: an unread reply blocks keyed orders

An independent test of the REST bridge found it. While one client did not read its replies, every keyed order got 503.

Cause: a request left the sequencer only after its reply was written. Until then it also retained every later submission.

Fix: it leaves before the body is written, and drops its reference to the log of submissions.

Test: `TestKeyedOrderWaitsForACancelOfAnotherOrderUntilItsReplyStarts` covers the writer, but not its place in `serveCall`.
