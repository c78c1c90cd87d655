# Valid MassQuotes were rejected, and the old prices stayed open

**Found by** two independent tests of the bridges.

| Trigger | Cause | Fix |
|---|---|---|
| A side with a price and no size | Only a side with neither was withdrawn | A side without a size is withdrawn |
| Currency in a later entry only | The message's first Symbol was checked against its first Currency | Only Account is read outside the entries |
| The update of 257 two-sided entries | Cancels counted toward the limit of 1,024 orders | Only orders count. The operations are divided between symbols into envelopes |

`replace_order` would halve the operations, but fails if the old quote has filled. `cancel_all` would close other clients' orders.

**Cost.** A MassQuote of more than 1,024 orders and cancels, which was rejected before, may span batches. Each symbol still changes in one.

**Tests.** `TestMassQuoteEntryMayOmitASizeOrItsCurrency`, `TestMassQuoteBeyondOneEnvelopeIsDividedBetweenEntries`.
