# Bug 1521: a large FIX mass cancel left half of the orders open

- **Found by** a test on real processes, with default limits. No release had the bug.
- **Symptom.** One OrderMassCancelRequest for 64,000 orders closed 33,025. The others got an OrderCancelReject. The bridge of 0.5.0 closed all of its 63,360 in 3.1 s.
- **Cause.** Each cancel had its own `session_request`, which more than doubled its slots. The SDK refuses what has waited 5 s for the quota.
- **Fix.** Up to 31 cancels share one, through the code that groups a MassQuote. All 64,000 then closed in 3.1 s. Each figure is one run on an overloaded machine.
- **Rejected.** Groups of 1,023 save only 3% more, and get `over_quota` from a quota below 1,024 slots. Cancels without a guard would let a fenced process close its successor's quotes.
- **Limit of 0.6.0.** A mass cancel closed at most what the quota admits in 5 s, and a full group needed a quota of 32 slots.
- **Test.** `TestMassCancelSharesItsSessionRequests` fails with groups of one.

## After 0.6.0

With `HoldsDuringOverload`, cancels now wait for up to a minute, as long as an envelope has left within 5 s. The bound keeps a flood of cancels from delaying a later one without limit. Orders behind them are still refused after 5 s.
[Bug 3109](bug-3109-cancels-exceed-a-throttled-quota.md) divides the groups. The cancels of a disconnect are not repeated while earlier ones are being applied, since the repetitions would now queue up too.
`TestHeldCancelsWaitWhileTheQuotaAdmitsEarlierOnes` and its twin in `quota-queue.test.ts` show the wait.
