# Rules 6

## Problem

Bugs 3104, 3111, 3201, 3205 and 3206 need other results than rules 5, which are frozen. Clients of 0.6.0 must keep working after the amendment.
A verifying client stops at its trader's first unknown record, so rules 6 add no record kind, result code, operation or API field.

## Call orders

| Option | Why not, or why |
|---|---|
| A fourth time in force | A client of 0.6.0 cannot decode the `order_opened` of another client of its trader |
| Treat an expiry of the call's end plus 2 s as a call order | It would fix old clients too. But it changes the meaning of a real expiry, and an order that arrives just after the auction or after a shortening cannot be told from a plain one |
| Postpone every expiry during an overdue call | It covers neither an extension nor a shortening, and lets a plain order trade after its expiry |
| A negative or small expiry as the mark | Rules 5 would refuse it safely. But the expiry queue, the ledger's filters and old clients would take an open order for an expired one |
| One constant as the mark | After a night's outage, an order for the closing call could land in the opening call |
| The batch of the client's read as the call's name | It is exact, but the SDK needs the end under rules 5, and `ExpireAfterCall` has only the market. The gateway would have to supply the expiry in a new field |
| **A reserved range of expiries that encodes the published end** | Chosen. Every existing reader sees a distant expiry with a four-digit year |

The end can move while an order is in flight, so the state keeps the end before the latest move. After two moves the order gets `invalid_time`.
Accepting any future end needs no state, but lets an order for a call that was ended early join the next one.

The remainders close in step 1 of the next batch, as a mass close. Closing them in step 3 would need a second bounded mechanism.
A new call can start in the batch that ends one, so the phase does not show that a call has ended, and the state lists those instruments. Both lists are in snapshot version 4.
A withdrawal with `is_expiry` and an instrument, which no earlier rules write, tells the ledger of the orders beyond the limit of a mass close.

`ExpireAfterCall` always returns the reserved expiry. Under rules 5 the SDK replaces it at submission, where it knows the rules and the batch interval.

**Cost.** One comparison per order. The batch after a call scans that book once, serially, and visits each trader with an order in it. Neither was timed.
Lists of orders and FIX reports show an expiry in the ninth millennium.

## Safety controls

The cut sees neither operations nor roles, so it can only reserve room by key and size.

| Decision | Alternative, and why not |
|---|---|
| A block closes the orders itself, and step 1 decides its result | Step 4 runs after the auction. Two envelopes would not be atomic |
| Each key has one envelope of two operations beyond the quota, whatever it has sent within it | A reserve for the largest proposal would give a throttled or withholding trader 64 x 1,024 operations per batch. It now has 128, instead of 64 |
| A holder of a role with a threshold above 1 has a quota of at least 3,072 | Refusing `set_limit` would leave the throttle and the withholding rule. A flag in the cut's state would need another snapshot format. With a threshold of 1, each operation can be sent alone |
| The limit per batch ignores blocks and the role operations of holders | A reserve per key is a second rule, and the quota bounds them already |
| The limit of 4,096 blocked accounts stays | The flags are a sorted list that each change shifts, in the serial step 4 and in the ledger. At 65,536 accounts one trader could make each change move 1 MiB. Only the trader's own full keys use this limit |

A holder's own other key can still use up the quota that a proposal of several operations needs. Nothing can prevent the revocation of that key.

## Retries

A refusal of a keyed request means that its key is unused (bug 3104). So a used unique order ID precedes the notional check of a scope, and a used movement ID precedes the limit per batch.
The scope's accounts and markets still come first, because a retry has the same ones.

## Tests

`call_orders_test.go`, `safety_controls_test.go` and `retries_test.go` in `exchange` have each rule. `TestRules6HistoriesHaveNoViolation` compares random histories with the checker's model across the amendment.
The simulator runs rules 6, but its workload draws no call orders.
