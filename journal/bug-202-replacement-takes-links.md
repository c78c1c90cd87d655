# A replacement process took the links of the current one

- **Found by** two independent tests, of changes to a running network and of the clients' history.
- **Symptom.** With a key scheduled an hour ahead, the two processes replaced each other's connections. With two other matchers down, 51 batches settled in 25 s; seven such replacements stopped the network.
- **Cause.** A link accepted every future key, and the newest connection won.
- **Fix.** A node that is ready accepts no key whose batch is more than `max_unsettled_batches` away. One that may lag accepts later keys, because its peers may have no other, but an earlier key always takes and keeps the link.
  A matcher with a pending key does not vote, or seven of them could form a network of their own. A moved node keeps its key, so it refuses to start while its other address answers with that key.
- **Cost.** A new process catches up after its effective batch, not before.
- **Measured.** 125 batches in 25 s, with a longest gap of 0.3 s.
- **Tests.** `TestEarlierKeyTakesAndKeepsTheLink`, `TestPendingKeyIsAcceptedOnlyByANodeThatMayLag`, `TestPendingAmendmentsChangeNothing`.
