# Proofs, and reads that need no new index

## Problem

A client believed whatever its gateway reported about a settlement, and could show a third party nothing but an acknowledgment. Balances did not say what open orders had
reserved, and depth ended at ten levels. The matchers already signed salted trees over each slice's sections and each shard's rows, but no path reached a client.

## Carrying the proofs

A ledger node answers a history read with a slice whose sections hold their proven form in place of their records. The gateway's paging, fragments, shared replays and budgets
then apply unchanged, and so does the archive. A saved proof is such a read of one batch. A verifying stream gets empty batches live, with their certificate, and replays each batch that has its records.

A proof file is opaque bytes. JSON with readable claims would invite a reader to believe fields that nothing had checked.
Merkle paths alone let a gateway repeat a section, and so a fill. The sections must therefore be in strictly increasing order.

## Why verification is off by default

The limit was 5% of the servers' CPU. These are alternating 10-second runs of `peak` at 20,000 operations/s, with 2,000 connections, 2 gateways and 8 ledger processes, in `trader` mode.
They shared a busy 32-core machine with other work. "On" means every client.

| Seed | Verification | Gateway cores | Ledger | Matchers | Generator | Settlement p99, ms | Failed |
|---|---|---|---|---|---|---|---|
| 1 | Off | 1.03 | 0.40 | 1.94 | 1.17 | 378 | 0 |
| 1 | On | 1.13 | 0.56 | 2.02 | 1.53 | 404 | 0 |
| 2 | Off | 0.82 | 0.36 | 1.68 | 0.91 | 513 | 0 |
| 2 | On | 0.83 | 0.48 | 1.51 | 1.17 | 1,102 | 6.1% |
| 3 | Off | 0.87 | 0.37 | 1.76 | 0.96 | 586 | 0 |
| 3 | On | 0.95 | 0.48 | 1.65 | 1.34 | 411 | 0 |

Gateways and ledger nodes added 7.7%, 4.5% and 6.3% of all servers' CPU. The matchers' work is the same in both, so their changes of up to 10% show the noise. The failures of seed 2
were missed reveals and refusals, while test suites ran beside it. Whether verification in the one generator process contributed was not established.
The checker found no violation in any run.

The full peak costs more. These are alternating 8-second runs at 250,000 operations/s with escrow, on 22 quiet Zen 5 cores, at commit 15a821f. Each cell is off, then on. Nothing failed.

| Seed | Gateway cores | Ledger | Generator | Share of the servers' CPU added | Settlement p99, ms |
|---|---|---|---|---|---|
| 1, 12 s, at 07acee6 | 1.89, 2.10 | 1.27, 2.37 | 3.89, 4.70 | 14.8% | 300, 330 |
| 41 | 2.35, 2.56 | 1.20, 1.79 | 4.81, 5.39 | 8.7% | 274, 312 |
| 42 | 2.36, 2.59 | 1.19, 1.83 | 4.78, 5.39 | 9.5% | 278, 322 |
| 43 | 2.36, 2.63 | 1.23, 1.90 | 4.81, 5.48 | 10.2% | 281, 330 |

I expected hashing to dominate. In the first row it was 4% of a ledger node's profile, and 33% was looking up thousands of traders in the index to decide whether to read one batch.
A query with 256 traders per batch now skips the index. The cost is still twice the limit, so verification stays off.

Each read hashes its slices again: 0.4 ms for 1,250 sections. Keeping the trees from the slice's verification and pushing the paths with the excerpts would avoid that and the replay,
and might meet the limit. It was not built: it adds about 500 bytes per section to the commit path, for every trader of a subscribed gateway.

## Depth and reservations

The ledger keeps open orders by trader. A book per instrument and a sum per balance would each add a cache miss to every order event, whether or not anybody reads them. Both are therefore summed at the
gateway from scans in pages of 32,768 slots. Scanning a million orders takes 35 ms in 76 pages of 0.5 ms, and is charged 56 ms. So all anonymous clients of a gateway together get about four full
depths a second from an exchange of that size, and each page of 10,000 levels scans again.

A buy's exact reservation depends on the rounding of its earlier fees, which only matchers keep. Adding that to the certified rows would have grown an open order beyond its cache line.
The gateway rounds up instead, so `available` can always be spent and is at most one unit low per partly filled buy.

The ledger lists the orders that a mass close has withdrawn as open, so their sum alone could show a crossed book. The matchers' best ten levels therefore replace the top of each side.

## Times

Medians of three calls of the Go SDK on a local cluster with 4 shards, on the same busy machine. The large case has 200,000 accounts, one trader with 90,000 open orders at distinct
prices, and a batch with 10,000 of its fills.

| Read | Small, ms | Large, ms |
|---|---|---|
| Balances with reservations | 2.3 | 64 |
| Full depth | 2.7 | 2,005 for nine pages |
| 1,000 levels over HTTP | 3.0 | 126 |
| Trades | 2.7 | 8.4 |
| Batch of a time, in fewer than 400 batches | 4.5 | 3.6 |
| Proof of a fill | 2.3 (642 bytes) | 7.3 (48 kB) |
| Proof of balances | 2.8 (675 bytes) | 56 (965 bytes) |

## Salts that a batch's only trader could compute

Under rules 2 the salt keys derive from the batch's envelope IDs. We had assumed that nobody knows them all, but a trader who is alone in a batch does.
With the salts, the sibling leaf in its proof confirms guesses of a counterparty's posting, which holds a balance.

| Source of a secret | Outcome |
|---|---|
| The escrow keys | Absent with trader reveals, and known to the trader for its own envelopes |
| A new secret that the matchers deal | Needs a setup, storage, recovery, and a way into every audit |
| A secret in the replicated state, drawn once | Changes the snapshot format, and a former operator would know every later salt |
| The signatures of the cut's reports | Chosen for rules 3. Three of the five are of correct matchers, only matchers receive them, and every log and archive already holds them |

The salts thus depend on which reports the leader took, as the batch time does. No record does.
Two weaker disclosures remain: the leaf of an empty slice is not salted, and a lone trader can confirm from the input digest that it was alone.
