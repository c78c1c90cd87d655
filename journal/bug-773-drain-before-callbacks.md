# Report 773: `Drain` returned before the last callbacks

- **Found by** an independent test of rules 4, whose program counted 550,000 of 600,000 operations in `OnEnvelope` when `Drain` returned. It never called `Close`.
- **Cause.** `Drain` waits for final statuses, and callbacks run later on their own goroutine. A blocked callback reproduces it every time. No outcome is lost: `Close` waits for them.
- **Not changed.** Since 0.4.0 the manual lets a callback call anything but `Close`. If `Drain` waited for callbacks, one that calls it, or that waits for its caller as in `testCallbackWithBacklog`, would block until the context ends.
  The manual did not say which call waits for callbacks, and now does.
- **TypeScript** has neither `drain` nor a callback per envelope. Each submission has its own promise.
- **Test.** `testDrainAndCloseWithCallbacks`.
