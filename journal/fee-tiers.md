# Fee tiers, maker rebates and the self-trade scope

## Problem

Every trader paid a market's one rate, so a venue could not pay for liquidity. A firm's desks in different accounts could trade with each other.

## Decisions

| Decision | Alternative, and why not |
|---|---|
| A fill pays the whole fee, and a record refunds part | A rate per trader changes reservations, which ledger nodes and clients compute from the market's terms. A negative fee does not decode in release 0.5.0 |
| The maker discount counts only the lots that met takers | An auction has no pairs. Two resting orders cross in a call, and two post-only ones in any batch; rebates to both would drain the fee account |
| The refund uses the lower of the order's rate and the batch's | After a fee cut, an old order's rebate would exceed what the taker pays |
| The auction encodes the refund right after its fill | Apart, a reader would need a join, and the FIX bridge could not report the net fee. `queueFills` and `encodeSweeps` skip it |
| The fee account's debit is one sum per auction | Replicas merge executions differently. A net fee that cancels to 0 on only one of them would create its holding in another order, which reaches the snapshot |
| A change of the self-trade scope indexes the trader's orders again, before the next batch | The design refused the change while the trader had open orders, which a market maker always has |
| The newer order is refused | Decrementing or cancelling the older one needs a pair |

Without a tier in the state, an auction pays one branch per fill. With any, it reads its executed entries once more.

## Measurements

On one core of a busy machine, as medians of alternating runs that each vary by 15%:

| Batch of the peak workload | ms |
|---|---|
| `BenchmarkApplyBatch/peak` before and after this change, 6 runs | 41.1, 41.1 |
| That benchmark and `BenchmarkFeeTiers`, where every trader has a tier, 8 runs | 34.3, 38.9 |

The second took 54 ms at first. A tier is a limit, so it put its trader in `ProvisionedTraders`, which the state limit visits in each batch. It no longer does.
The first comparison also showed no change for order types (41.0, 40.5), phases (39.0, 40.4) or scoped keys (39.8, 39.5).

## Limits

- `fee` in fills, order results and `trades` is before the refund. Statements, REST events, the drop copy and `transfers` list refunds as rows. FIX has no such message, so it reports the net fee.
- The administrator assigns tiers; nothing derives them from volume. A tier covers all of a trader's markets.
- The scope does not span traders.
