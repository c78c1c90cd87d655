# Bug 681: the status of an often replaced order timed out

- **Found by** an independent test of the clients. The fix of [bug 317](bug-317-status-of-a-reused-id.md) introduced it.
- **Symptom.** An order had one fill and then 350 replacements under its ID. At a round trip of 100 ms, `order status` and `GET /v1/orders/7` failed after 30 s.
- **Cause.** The check for a reused ID ran one query for each batch with a replacement, in sequence.
- **Fix.** One check follows the read of the order's history, so fills between the replacements add no queries. It reads pages of the trader's openings and closures, and each page starts at the next unchecked batch. The same command takes 0.9 s.
- **Cost.** A page includes the trader's other orders, so a trader that fills a page with every batch still needs a query per replacement.
- **Test.** `TestExecutionNeedsNoQueryPerReplacement`.
