# A reused ClOrdID named an earlier order

**Found by** an independent test of the bridges, with a broker that restarts its numbering at a sequence reset. The status of a rejected order was that of an earlier, filled one,
and its cancel closed an unrelated order. A resent sale of 70 was answered with the fill of a purchase of 10.

**Cause.** A receipt outlives a reset to recognize resends, and was also how a ClOrdID found its order. A rejected request left it unchanged, and a resend was compared by ClOrdID only.

**Fix.** Every order, cancel or replace that the bridge rejects links its ClOrdID to its own chain, or marks the receipt as superseded. The receipt stays, so the earlier order is still a duplicate.
A receipt has a hash of its order's terms. A resend with other terms is rejected with nothing filled. If the times leave it open whether it is a duplicate, it gets a BusinessMessageReject.
It is never placed, because only the latest use of a ClOrdID is stored.

Two further cases were found by reading: a request that the session layer rejects, and a rejected MassQuote with a reused QuoteID. Both now supersede the receipts of their ClOrdIDs
(`TestApplicationLearnsOfInvalidMessages`, `TestInvalidMessageDoesNotNameAnEarlierOrder`, `TestRejectedMassQuoteDoesNotNameEarlierQuotes`). A garbled message has no known ClOrdID until it is resent.

An independent test of this fix found a regression and two remaining cases:

- A Reject of a resend, such as one without OrigSendingTime, counted as a reuse, so a filled order became unknown. A rejected message now keeps a receipt whose request it may repeat (`TestRejectedResendKeepsItsOrder`, `TestRejectedResendKeepsItsQuotes`).
- A resend with a BusinessMessageReject superseded nothing, and an invalid price counted as a possible duplicate. Ticks and lots never change, so such an order is a different request (`TestRefusedResendDoesNotNameAnEarlierOrder`).
- Receipts of 0.4.0 have no hash, and only account, symbol and side were compared. They are now compared with all terms of the stored order (`TestReceiptWithoutTermsIsComparedWithItsChain`).

**Cost.** One SHA-256 and 16 bytes per order, and two optional fields in the journal.
If an order that 0.4.0 recorded was replaced, its first terms are lost, so its resend gets a BusinessMessageReject instead of the status.

**Tests.** `TestRejectedRequestDoesNotNameAnEarlierOrder`, `TestResentOrderDoesNotGetAnotherOrdersStatus`. `TestArchivedChainAnswersAsBefore` resends a replace both as a replace and as a NewOrderSingle, which is a different request.
