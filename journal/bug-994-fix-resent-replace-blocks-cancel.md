# Bug 994: a refused resent replace blocks a FIX cancel by OrderID

- **Found by** an independent test of the clients. It is a regression of 5f29b54c.
- **Symptom.** A restored directory lacked an order that had reused the ClOrdID A of a filled one, and its replace A2. A cancel of A2 with the right OrderID
  got OrderCancelReject with the filled order's status, and the order stayed open.
- **Cause.** The refused resend linked A2 to the closed chain with a receipt from after the start, so `findNamedChain` ignored the OrderID.
- **Fix.** The OrderID also counts if the closed chain's own ClOrdID is from before the start.
- **Cost.** A cancel with such a linked ClOrdID and the OrderID of another unclaimed order closes that order, as one with the chain's own ClOrdID does.
- **Test.** `TestRefusedReplaceDoesNotBlockACancelByOrderID`. On real processes the cancel now closes the order.
