# Bug 3107: in an outage each market order blocked the FIX session for 2 s

- **Found by** an independent tester of 0.6.0.
- **Symptom.** With no gateway, 30 market orders silenced the session for the whole outage of 30 s. Those that it had not reached by then traded 30 s late.
- **Cause.** The session's goroutine read the market or the catalog itself, with a new timeout for each message. A message was dated when the session took it, so its wait counted for nothing.
- **Fix.** The connection's reader dates each message. A lookup runs on its own goroutine, and the session keeps its timers and reports running while it waits. The wait ends 2 s after the arrival, or after the start of the oldest unanswered lookup, which covers the requests that are still in the socket.
  It ends after 0.5 s if a cancel, a TestRequest, a Logout or a disconnect follows. An order that has not left the process 5 s after its arrival is withdrawn from the SDK.
- **Rejected.** Ending the wait as soon as a cancel follows would reject every market order that is sent together with a cancel on a healthy network. Letting cancels overtake needs a durable queue of unhandled requests, like the one that caused bugs 830, 831 and 870.
- **Cost.** If a read takes over 0.5 s, a following cancel or TestRequest gets the order rejected. A cancel can still wait 0.5 s, or 2 s once behind more than 512 unhandled messages. Each market order starts a goroutine, whose cost was not measured.
- **Tests.** `TestUnansweredReadDelaysTheSessionOnce`, `TestReadDelaysNoUrgentMessageForItsWholeTimeout` and `TestDeadlineOfAnOrderCountsFromItsArrival`.
