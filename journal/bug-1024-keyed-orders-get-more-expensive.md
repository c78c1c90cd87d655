# Bug 1024: each keyed REST order makes the next one more expensive

- **Found by** an independent test of the clients. Release 0.4.0 shows the same growth.
- **Symptom.** With the network on four cores and 400 keyed orders a second, 65 to 76% got 503 after 30 s. At 100 a second none failed in 8 minutes, but the ledger nodes' load rose from 0.09 to 0.93 cores.
- **Cause.** Each new key is searched for in the last hour, through two gateways. Its ID is a hash, so the ledger's index of ID ranges excludes few batches.
- **Open in 0.5.0.** No fix was tried. It needs another index in the ledger's files, or a verified copy of the hour's keys in the bridge.
- **Test.** `TestIndexExcludesMostAbsentHashedIDs` is the expected failure.

**Fixed** by [the redesign](rest-without-a-sequencer.md): the exchange deduplicates, so a new key needs no query. `TestOnlyARepeatedKeyReadsTheHistory` and "no change waits for a query" in `TestFaultyGateways` replace the expected failure.
The index is unchanged, so `GET /v1/orders/{id}` of a closed keyed order still scans most batches since it closed.
