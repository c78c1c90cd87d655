# Review of the wrong answers of 0.3.0

A model that did not write the code checked the fixes of 0.4.0, and looked for more defects of each kind.

## Method

It read the fixes and their tests, and then the code that other changes of the release had put next to them. Each finding has a test. All but that of finding 5, whose fix changed a signature, were seen to fail first.
It also undid 14 of the original fixes, one line at a time with `go test -overlay`, and a test failed each time. It ran no benchmark.

| Kind | Read | Result |
|---|---|---|
| Price and allocation | Bands, pauses, reopening, allocation, the state limit | No new way to set a price or to gain priority |
| Statuses | Expiry checks of both SDKs, order status, REST keys and bundles, MassQuote, the FIX journal's sync | Findings 1 and 2 |
| Cursors and ranges | Bounds, statements, event streams, history pages, lost batches | Finding 3 |
| Errors as absence | Stores, the spool, recovery plans, log summaries, patched snapshots, the matcher's logs | Findings 4 to 6 |
| Leaks | Packed lengths, key inputs, resealing, salts of slices and of states, signature factors | None |

Not undone: withdrawn orders in depth, the CLI's stored batch, lost cursors, the FIX password, the console's ticket, rows hidden by a store, proof salts, random master keys and AES on Node.js.
Of depth, hidden rows and master keys, it read only the tests.

## Findings, all fixed

1. The SDK's new `unknown` can arrive while the FIX bridge runs, which ignored it. The cancel stayed pending without an answer, and so suppressed those of later MassQuotes and of cancel-on-disconnect. It is now rejected.
2. A MassQuote does not repeat a pending cancel. If the one before it was refused as overloaded, its cancels failed with its superseded orders, and the oldest quotes stayed open. The cancels are now retried.
3. A statement that started and ended in the future told its reader to continue at the next batch, which belongs to the range before it.
4. A matcher forgot a stored chunk or batch's keys after `EMFILE`, so the archiver lacked it and pruning could delete it. The existing test never read a chunk for a peer or a replay during the shortage.
   Keeping the chunk alone stalled a replay, because nothing fetches a stored chunk, so the read is retried.
5. After `EMFILE` on its evidence file, a matcher started with an empty list, which its next proof would have written over the file. It now fails to start.
6. A recovery took an unreadable ledger snapshot of 0.2.0 for an absent one, and so could keep a void state.

## The simulator's archive check

It accepted an unusable snapshot whenever each writer's disk was damaged later, even if the snapshot had reached the store that is never damaged. That could hide an invalid upload or a defect of the audit.
It now also requires that this store has no intact copy. A unit test covers the exception, which its seed no longer reaches.

## Absence in one gateway's history

A certificate cannot show that a record is absent. A gateway that emptied its history made a keyed REST order trade twice, and a restarted FIX bridge reject an open order, which a broker then repeats. Both tests failed first.

| Option | Assessment |
|---|---|
| Derive the nonce from the key | The matchers forget a nonce at its expiry, after 5 s, and a key lasts an hour |
| A transfer with the key's ID beside the order | An envelope's operations are not atomic |
| Pin a query to the SDK's standby | Not built. Pages and the wait for expiry would each need pinning, inside failover |
| Package `witness`: one more client per gateway, dialed on first use (chosen) | The whole read, the wait for expiry included, runs on two gateways. It costs a keyed bridge two more streams |

With two gateways of which one is down, keyed orders get 503. A network's only gateway stays trusted. The FIX barrier cancel is gone; old journals still replay it.
An omitted fill of a resting order breaks no promise, since a gateway is trusted for delivery. Proofs do not show omissions either, so the manual names a second gateway or one's own as the remedy.

## Not changed

- A FIX order with an unknown status stays Pending New until a restart. Polling `Resolve` was written and dropped: the SDK already asks for 5 minutes, and with one gateway it never ends.
- About 32 traders at their default limits reach the state limit together, which lowers every other default trader to 64 open orders (by arithmetic). One trader cannot.
- A trader on both sides of a market with an empty side can keep a pause running, and so choose the batch of its reopening auction (by reading). Limits still bound that price.
- A batch's only trader can try envelope IDs until the rounding suits it, for less than one lot per account (by reading). A secret of the matchers would prevent that, but the result would then depend on which of them reported.
- An empty slice has no salt, so a proof can show that another shard had no record (by reading). That discloses no amount or trader, and a salt would change every node's slices. The manual now says both.
- A rejected replacement whose new ID is that of another ended order leaves that order's status (by reading). The record does not name the target, and the status is true of that order.

## Wrong guesses

- A keyed REST order could be sealed after its timeout and escape the key's wait. Exporting its handle seals or abandons it.
- An unknown status whose cause is an overload could be retried. `IsOverloaded` requires `refused`.
- The FIX journal encodes entries after later ones are applied. The state copies each order first.
- The state's salt key is a hash of the state, which might be guessable. It also covers the ID of a block, whose reports are signed.
