# A result reported another order's fill

- **Found by** independent tests of the SDKs and of the REST bridge.
- **Symptom.** Two submissions replaced one order in one batch, and both results had the second's fill. A buy of 5 at 91 reported 50 filled at 100, and -45 open.
- **Cause.** Both SDKs indexed a batch's records by client order ID, which a batch can reuse. The CLI and REST print those results. `FindFirstAuction`, for a repeated `Idempotency-Key`, also took a later opening's events.
- **Fix.** Each opening has its own state, and is matched to its operation. Envelopes apply in the order of their outcomes, so each one's openings are consecutive, and equal its successful orders.
  Counting the client's own openings would not suffice: two CLI commands are two clients. So the successful operations of other clients' later envelopes bound the position.
- **Still open.** An outcome does not name its operations' kinds. If another client of the trader opens an order with the same ID and the same fields in the same batch, and a later envelope of another client has
  successful operations that open nothing, the records fit two assignments. The result then describes the earlier of the equal orders, which has no fill.
  `TestEqualOrdersOfThreeClientsAreToldApart` shows it, and is expected to fail.
- **Cost.** Go decodes its envelopes again only for a batch that reuses an ID. TypeScript compares every opening once.
- **Tests.** `testReusedOrderID` in `client`, `TestOnlyTheLastOrderWithAnIDHasItsFill` in `clientconn`, and `sdk/typescript/test/settled-orders.test.ts`.

## A result is true or unknown

- **Why the information cannot be found.** A replacement followed by a dead-man switch, and the reverse, give equal records around a third client's equal replacement. Only a new record format could tell them apart, and rules 1 to 3 are frozen.
- **Fix.** Both SDKs compute every assignment of openings that fits the outcomes, instead of the earliest. A cancelled order counts as one more operation, so clients that each cancel and place again are still told apart.
  If the fitting openings ended differently, the submission gets the status `unknown` with a handle, and a cause that names the batch and the ID. `Resolve` gives `applied`. The CLI and REST already report that status.
- **Rejected.** A flag in the result, which programs for 0.4.0 would not read.
- **Cost.** Such a submission has no `Result`, also for its other operations. With n equal orders of interleaved clients in one batch, the search takes up to n² comparisons.
- **Tests.** `TestEqualOrdersOfThreeClientsAreAmbiguous` replaces the expected failure. `TestStateIsTrueOrAmbiguous` compares 3,000 random batches with the true states. `settled-orders.test.ts` covers TypeScript.
