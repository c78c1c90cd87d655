# FIX market data, the FIX drop copy, and back-office reads

## A second acceptor

The order bridge journals every message before it sends it. Market data there would cost a disk write per update, fill the journal, and delay execution reports. A drop copy also needs only a read-only key.
So `kiwara fix-feed` is its own process on the same session layer, and stores nothing.

| Resuming a drop copy | Verdict |
|---|---|
| Stored sequence numbers and resends | Needs a second journal, with all its cases of old copies |
| By time | Repeats the last batch, and cannot notice a lost one. Kept only as a start |
| By the last fill's ID | Kept. The ID names a batch, so the history continues exactly there, and a recovery is detected |

A ResendRequest beyond the last 16 MiB ends the connection, because a gap fill would hide fills.

Tags such as 22, 48, 100 and 528 are now ignored in orders. In a mass cancel they look like filters: with only a SecurityID, it would have cancelled every order. So they need a Symbol there.

## Creating 5,000 accounts

I first submitted five envelopes at once. That passed with 50 ms batches, and with 200 ms batches 904 accounts got `limit_exceeded`: a batch accepts 4 x `history_rate` operations that are no orders.
Each envelope now waits for the previous one's settlement, which also leaves at most one outcome unknown.

## Opening and closing balances

The ledger has only recent balances, and a balance without a posting in the range appears nowhere in it. A statement therefore reads the current balances, and reverts every posting from its first batch on.
That costs a read of the later history, so it is a flag. A backward search for each balance's last posting would have no bound, and would miss genesis allocations.
