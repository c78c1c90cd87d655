# Retries that saturate slow matchers

**Problem.** On a starved machine, nothing settled for 115 s after two wiped matchers had restarted. All seven stayed in one view with three batches
unclosed. Their event loops were busy all the time, each sent hundreds of messages per second, and none synced a vote.

Each pending marker was signed and broadcast again every 100 ms, and every copy was verified. Four pending markers thus cost as many messages as
normal operation, on top of the repeated votes. Links are first in, first out, so once that exceeded a matcher's speed, each new vote waited
behind a growing queue of retries.

`TestRetriesAfterAStallDoNotSaturateSlowMatchers` models that: a matcher handles one message per 3 ms, which suffices in normal operation, and no batch
closes for 3 s. With fixed intervals, 5 batches settled in the next 10 s. The original incident was not repeated on real processes.

| Option | |
|---|---|
| Stretch the interval by the local event loop's delay | The delay was only 4 to 8 ms, because the queue is in the sockets |
| Retry only after the peer has answered a probe | Exact, but a new message and a round trip for each lost one |
| Back off to eight intervals for reports and signatures, and to four for votes | Chosen: 15 batches settle within 5 s |

The cap keeps recovery from a silent partition under a second. A new connection repeats the reports at once.
