# Bug 1660: the check of FIX orders compared two batches

- **Found by** CI. `faults/mixed-escrow` failed in 7 of 20 runs: one or two recent orders were open in the bridge's mass status, and closed at the exchange.
- **Evidence.** A failing run's reports show the sequence. The last start rejected a cancel that had reached no batch. The client, which had not read that answer at its logon, resent the cancel, and the bridge submitted it again, as it may with any cancel.
  The mass status was answered in the same millisecond, and listed the order. The cancel closed it in batch 213, the trader's only record after batch 158, and the client killed the bridge before that report. The status was true when it was sent.
- **Cause.** The check took a status as final once every request had an answer and no order was Pending New. Neither shows a repeated cancel in flight. It also tested the answers later than the status, so a resent replace could settle in between.
  That would explain the one run in which an older order had 2 lots less at the exchange, whose reports were not kept.
- **Fix.** After its resends the client places a further order, and asks for the status only once that has opened. Requests take effect in order, so no earlier one can change an order afterwards. The comparison is unchanged, and its message now names only the differences.
- **Rejected.** A fixed wait depends on the machine's speed. Comparing at the batch of the last report would accept a bridge that has stopped following the exchange.
- **Test of the check.** With a bridge that ignores every 16th closure by a rebuilt request, "FIX orders" failed in 2 of 2 runs.
