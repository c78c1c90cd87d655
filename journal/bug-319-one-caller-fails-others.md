# Bug 319: one caller or trader failed the others of a Go client

An independent test of the SDKs saw a cancel without a deadline fail with `context deadline exceeded`. It shared an unsealed envelope
with a caller whose context ended, and `ExportHandle` refused the whole envelope. It now removes only that caller's operations, and
`Envelope.LocateOperations` translates the others' indexes. The cost is one encoding of the body.

Test: `TestTimeoutOfOneCallerKeepsTheOperationsOfOthers`.

Two parts are open, each with a test that is expected to fail:

- A handle lists its envelope's seals, so that envelope is not sealed again at a change of mode or epoch, and the other callers' operations expire
  (`TestHandleOfOneCallerLetsTheOperationsOfOthersBeSealedAgain`).
- One trader at its limit of connections fails the link of all (`TestConnectionLimitOfOneTraderKeepsTheLinkOfOthers`). Continuing without it
  would lose its settlements, since the traders share one stream and one cursor. A fix needs a stream that catches up for that trader.

## The connection limit

The gateway now admits a trader beyond its 256 connections if the connection already serves another trader, up to 16 times for each such trader. A trader cannot use that allowance without the other's key.
A credential that meets the limit first is checked again after the rest of its message. The client needs no second stream, and those of 0.4.0 benefit too.
The cost is 16 more streams of a trader for each trader that shares connections with it. A client whose traders are all at their limits is still refused.
`TestTraderAtItsLimitOfConnectionsDoesNotLockOutABroker` replaces the expected failure in the client.

The part about handles stays open, and no fix was attempted. A handle without ID prefixes could report another client's envelope with the same nonce, which is worse than a true `expired`.
A new seal without the operations of the handle's caller would be safe, but each version of an envelope would need its own body and indexes.

## Handles

- **Fix.** Each version of an envelope now has its own body and indexes. A new seal omits the operations that have a handle, so that handle stays complete, and the others are sealed again under the same nonce.
  The omitted operations take effect only if the earlier version does. Otherwise their handle resolves to `expired`, and a further wait returns `refused`.
- **Cost.** A later handle of another caller can need different indexes for each version. Only such a handle has the new version 2, which both SDKs read and clients of 0.4.0 refuse.
- **Measured.** On real nodes, 2,226 orders crossed two changes of mode and one of epoch, and a third of their callers gave up after 5 ms. Ten of those expired, and none of the others.
  The open orders matched the results and resolutions (one run). It produced no handle of version 2.
- **Tests.** `TestHandleOfOneCallerLetsTheOperationsOfOthersBeSealedAgain`, `TestOperationsWithAHandleShareTheStatusOfTheFirstVersion`, `TestLaterHandleLocatesItsOperationsInEachVersion`,
  and "a handle of the Go SDK locates its operations in each seal" in the TypeScript SDK.
