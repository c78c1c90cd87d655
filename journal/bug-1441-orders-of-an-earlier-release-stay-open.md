# Bug 1441: a damaged journal left the orders of 0.5.0 open

- **Found by** reading. No release had the bug.
- **Symptom.** With a damaged journal, `--cancel-on-disconnect` left the orders that a bridge of 0.5.0 had placed open, and logged that every order was closed. A directory that had not been started since the upgrade cancelled nothing.
- **Cause.** The bridge found its orders by the `session_request` before their opening, which those of 0.5.0 lack.
- **Fix.** The start that creates the session file first stores the IDs of the open and pending orders in `earlier-orders`, a checksummed file that is never rewritten. Without a session file, the IDs come from the journal's intact entries.
  No generation fences an envelope of 0.5.0, so after closing these orders the bridge waits for earlier envelopes, and lists the open orders again. If the list is damaged or comes from a scan, the exit says that orders may be open.
- **Rejected.** A range of IDs in the session file's name survives any damage, but the SDKs draw their IDs from the same range, so it would cancel orders of other clients. A scan alone fails after a sequence reset, which puts all orders into one entry.
- **Limit.** Before the first start, the journal is the only record of which orders are the directory's. An order whose only entry is damaged cannot be told from another client's, as in 0.5.0.
- **Tests.** `TestUnusableJournalCancelsTheOrdersOfAnEarlierRelease` and `TestUnusableDirectoryOfAnEarlierReleaseCancelsTheOrdersOfItsIntactEntries` fail without the fix.
