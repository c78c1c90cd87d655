# Bugs 1023 and 1085: an earlier cancel-all closed a keyed REST order

- **Found by** two independent tests, of the clients and of the REST bridge.
- **Symptom.** A cancel-all got 504, or lost its connection. A keyed order that arrived afterwards was cancelled by it.
- **Cause.** A keyed order's nonce precedes the others of its batch, so it waits for earlier cancels. That wait ended with the cancel's reply, although its envelope was still pending.
- **Fix.** It ends once the envelope's status is final too. The same holds for earlier transfers and other conflicting requests.
- **Cost.** In an outage, a keyed order waits until such an envelope settles, expires or is refused.
- **Test.** `TestKeyedOrderWaitsForTheEnvelopeOfARequestThatHasTimedOut`. On real processes, 3 of 5 and 11 of 16 orders were closed before the fix, and none after it.
