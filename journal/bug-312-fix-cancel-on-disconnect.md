# `--cancel-on-disconnect` left orders open, and a stale quote traded

**Found by** two independent tests of the bridges. Orders stayed open after a crash with cancels in flight and one gateway down, after a failed journal write, and after a SIGTERM
during a stall, with exit 0. After a crash, three MassQuotes left an earlier bid open, and it traded.

**Cause.** These cancels were ordinary requests. So they needed the journal, and a pending one suppressed any repetition until two gateways had denied it. At a shutdown the retries stopped first.

**Fix.** The cancels of abandoned orders are no longer requests. They have no journal entry and no answer, and are repeated until the settlement stream closes the order: at once after a failed envelope
or a newly opened version, and otherwise after 25 batches. A failed journal still applies settlements in memory, so the same loop works with a full disk. A stopping bridge runs it until no order is left
or none has closed for 30 s, and then exits non-zero and names the rest. A MassQuote relies only on a cancel of the running process that is less than 25 batches old.

**Cost.** A shutdown during an outage takes up to 35 s instead of 5. The report is an unsolicited Canceled with the Text `cancelled`, and has no OrigClOrdID.

**Tests.** `TestAbandonedOrdersAreCancelledUntilTheyClose`, `TestAbandonedOrdersAreCancelledAndNamedWithAFullDisk`, `TestMassQuoteRepeatsACancelThatMayBeLost`.
