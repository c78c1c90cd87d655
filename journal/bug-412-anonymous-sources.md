# One anonymous source failed or stalled the others

- **Found by** an independent test of the gateway's guards and bounds.
- **Symptom.** Plain heavy reads of a catalog of 3,000 instruments failed 117 of 172 depth reads of another address. Unread HTTP replies delayed them by 9 s, and unread WebSocket output by 23 s. Subscriptions to 2 million IDs got another source refused, and 104 frame headers closed a broker's connection at its `Authenticate`.
- **Cause.** All anonymous sessions are one owner. The scheduler ordered its sources by estimates, which were 4% of a JSON catalog's cost, and every other limit had one counter for all of them. The 250 ms for a stalled reader applied only when more was sent to it.
- **Fix.** `session.Party`, a trader or one anonymous source, is the unit of each limit.
  - The scheduler queues parties by their charged costs, and limits the running jobs of each.
  - Large frames, subscriptions and connections evict from the source that holds the most, if it holds more than the requester would.
  - Unread output and unanswered queries are limited per source, to as much as is still free. A timer checks a stalled connection.
  - Live market data admits streams by their source's total cost. That and the limits on queries and connections had no report.
- **Wrong guesses.** Correcting the order alone left reads of 9 s: whenever the shared debt was repaid, every source started all that its running limit allowed. The owner now pays up to 10 ms in advance, so jobs start one at a time at its limit. "As much as is still free" was rejected for large frames, where by arithmetic eight addresses would exhaust it.
- **Result.** The reproductions pass: no failure in 2,590 depth reads, the longest 0.8 s; 1.3 s with unread HTTP replies; under 0.1 s with unread output.
- **Cost.** A source that holds the most can lose a connection or a stream to another. All anonymous clients together may hold 8 million IDs instead of 2, and run 40 ms of jobs instead of 10.
- **What remains.** The ledger nodes still treat all anonymous readers as one client. A few dozen sources together can use up the 65,536 unanswered anonymous queries.
- **Tests.** `TestUnderestimatedJobsOfOneSourceTakeOnlyItsShare`, `TestWaitingJobOfOneSourceDelaysNoOtherSource`, `server/source_test.go`, `stream/source_test.go`, `TestFullGatewayClosesAnAnonymousSessionOfTheSourceWithTheMost`.
