# A resent FIX cancel closed a later order

**Found by** an independent test of the clients and bridges. After a sequence reset a new order took a free ClOrdID, and the resend of the earlier order's cancel closed it.

**Cause.** Cancels skipped duplicate detection, although they are idempotent only while OrigClOrdID names the same order.

**Fix.** A resent cancel is rejected if its receipt names another order than its OrigClOrdID does. The rejection leaves the receipt unchanged. Every other resent cancel is still sent.
Comparing the cancel's time with the order's arrival was rejected: after a crash both are resent, and the cancel is older than that arrival.

**Cost.** A new cancel that reuses a cancel's ClOrdID is rejected if it first arrives with PossResend, or with PossDupFlag within 2 minutes of that use.

**Test.** `TestResentCancelDoesNotCloseALaterOrder`.
