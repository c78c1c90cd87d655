# Blocks, freezes and restricted assets

## Problem

An issuer could not restrict or list its holders, compliance could only suspend a whole trader, and a broker had no kill switch for one customer's account.

## Decisions

| Question | Decision | Reason |
|---|---|---|
| Where is the allowlist checked? | At a buy's placement and at a credit | A check at the fill would cost every auction. A removal closes the account's orders instead |
| Close a flagged account's orders in every batch, as a suspension does? | Once, in the next batch | New ones are refused, and a standing rule would visit each of a trader's flagged accounts in each of its batches. The state holds the previous batch's list |
| Close only the buys after a removal? | Both sides | The index of orders and the record of a mass close have no side |
| Where is a forced transfer checked? | In step 4, against the controls at the batch's start | An account that was frozen then has no fill and no other debit, so its balance at the start is safe to take. With a freeze of the same batch, its sell could already have filled |
| Does a restricted asset have a flag byte? | The operation adds 128 to its kind, and a stored asset to its decimals | Under earlier rules, an operation with such decimals is `invalid_definition`, which must not change |
| Do allowlist entries share the issuer's `sponsored_balances` with its sponsorships, as first designed? | They have a separate count with the same limit | Each issued holding is also a sponsorship, so a shared count would have halved the number of holders |

The flags and entries are in the owner's `LimitState`, which an order already reads for its suspension, and an instrument has a copy of its base asset's flag. A plain order gains two predictable branches and no cache line.
`BenchmarkApplyBatch/peak` shows no difference: 11.6 ms per batch before and 11.4 ms after (medians of four alternating runs on four shared CPUs, which vary by 10%). The roles gave 11.3 and 10.5 ms.
Each list is copied once per batch that changes it, so snapshots and the ledger's undo log share the others. A trader may block 4,096 accounts, which bounds the cost of an insertion.

## Tests

`exchange/account_controls_test.go` has each rule, and equal snapshots under speculation, restarts and the `Rebuilder`. The checker's model agrees on random histories and in the simulator.
`TestRestrictedAssetFromListingToRegister` lists an asset with two of three approvals, runs its offering, freezes a holder, forces a transfer and reconciles the register, on real processes.
