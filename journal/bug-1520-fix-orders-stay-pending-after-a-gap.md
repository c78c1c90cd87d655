# Bug 1520: FIX orders stayed Pending New after a gap in the records

- **Found by** a second reading of the changed fault tests: `TestOneGatewayCannotCauseAFalseRejection` no longer expected the rejection of a lost order. No release had the bug.
- **Symptom.** A gateway omitted one record of the session, or the exchange evicted the session. Every order that was pending at the next start then stayed Pending New for good, also one that had reached no batch. That breaks P1, and 0.5.0 rejected such an order.
- **Cause.** A start rejects the pending requests without a record only if the request count shows that the stream was complete. Nothing decided them otherwise.
- **Fix.** After such a start, `searchGap` reads the `session_request` records from the last matching count up to the opening, from two gateways. It rejects the requests that neither has. `SearchedID` keeps a later gap from rejecting an order that an earlier search found.
- **Rejected.** Proving each missing count needs only one gateway, but an eviction resets the count, so the number of missing records is unknown. Applying the omitted batch late would reorder it against later records, in which quotes have reused its order IDs. So an order whose own record was omitted stays Pending New, as in 0.5.0.
- **Tests.** `TestLostOrderIsRejectedDespiteAGapInTheRecords` and `TestLostOrderIsRejectedAfterItsSessionIsEvicted` fail without the search. `TestOneGatewayCannotCauseAFalseRejection` has its assertion again.
