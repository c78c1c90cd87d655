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
