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
