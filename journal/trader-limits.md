# Trader limits and movement IDs

The [global balance limit](balance-limit.md) let one trader stop everyone's transfers in 163 s, and unfunded orders at a full quota wrote 420 GB a day for free.

## Balances

| Option | Decision |
|---|---|
| A rate limit on new balances | It bounds no state. |
| A lifetime allowance for each sender | An honest payer runs out, although its recipients have long spent the money. |
| The recipient adopts a balance when it uses it | Two traders could pass balances back and forth without any bound. |
| The sender sponsors the balance until it is zero again | Chosen. It takes 4 bytes of a holding, which stays at 32. |

An issuer with more than 65,536 customers needs a higher limit from the administrator.

## History

Rejecting an operation does not save its record, so the limit has to act before admission, through the quota. An order-to-trade ratio would also cover orders that are placed and
cancelled, but no ratio suits both a quoting and a taking workload. So only failed and non-order operations count, less the successful order operations, which pay for
the cancels that lose to a fill.

A quota change takes `max_unsettled_batches` to reach the cut, so each batch also needs its own bound. The first values, 16,384 non-order operations in a batch and a burst of a million, were too high:
under the disruptive clients the throttle came after the damage. `BenchmarkFullQuota` gives the slowest of four batches in which one trader fills 262,144 slots, in ms on eight cores of a busy Zen 5 machine:

| Operations | 16,384 in a batch; lists grow by a quarter | 4,096; lists double |
|---|---|---|
| One-unit transfers | 154 | 25 |
| Key changes | 30 | 13 |
| Unfunded orders | 63 | 31 |
| Resting orders | 1,144 | 401 |

Most of the first column was page faults.

## Order floods

At 2,000,000 operations/s the reference hot trader sends 90,000 operations in a batch, of which 15,600 are resting orders. Before a flood has results, it looks the same, so no default can refuse it.

| Option | Decision |
|---|---|
| A low quota that fills raise | A change takes ten batches to reach the cut, and the reference load rises fivefold at once. |
| 16,384 new resting orders in a batch for a trader that already has many | Built and discarded. The guess was that the hot trader has few open orders, but it had 25,000 after 40 batches, and rising. |
| A burst allowance on top of that | A flood can time its bursts, so the worst batch is the same as with the next row. |
| 65,536 new resting orders in a batch | Chosen. A full quota of the hot trader's mix has 45,000. |

Two more floods were found. An order outside the price band decoded the instrument's whole market data; it now reads one price. And a throttled trader could still send its whole credit, since
only the matchers know the quota; a gateway now limits a trader after an `over_quota` verdict.

`BenchmarkFullQuota`, three alternating runs on four cores of a heavily loaded Zen 5 machine, in ms:

| Operations | Before | After |
|---|---|---|
| Resting orders, with the new [cancel-all index](mass-closes.md) too | 1,388, 467, 725 | 146, 133, 152 |
| Orders outside the band | 198, 526, 196 | 42, 30, 38 |

Successful orders are still not throttled. A free allowance that is safe for a large market maker, such as 32,768 unfilled orders in a batch, would still permit hundreds of GB a day. That needs a fee for orders.

## Growth of open orders

Three `mass-cancel` clients still delayed everyone. The cause was new memory, which this VM faults in at about 200 MB/s. Each row is one run with escrow at 250,000/s on 22 cores of a shared Zen 5,
where the phase before the fault had a p99 of 306 to 435 ms. The rows from the third on are cumulative.

| Change | Orders per client | Others' p99, ms | p99 of clearing, commit | Matcher RSS, from 1,795 MiB |
|---|---|---|---|---|
| None; a fault of 8 s | 750,000 | 1,135; 2.5% failed | 523, 555 | 2,853 |
| A default limit of 262,144 (48d65ec), with `query-flood`; reverted | 262,144 | 782 | 391, 276 | 2,065 |
| Growth of 8,192 per batch after the first 65,536; 17 s, by mistake with trader reveals | 580,000 | 1,030; 1.0% failed | 433, 595 | 2,642 |
| Paged order lists, denser large position tables, fewer checkpoints, and a heap that grows by a quarter | 580,000 | 569 | 372, 227 | 1,984 |
| Hash tables that grow incrementally, and paged snapshot copies | 580,000 | 505 | 198, 114 | 1,914 |

The guess that a lower limit or rate would suffice was wrong. The lower limit would also refuse the reference hot trader, whose orders never stop growing: 24,400 after 780 batches of `peak`, and 57,000 after 130 at 2,000,000/s.
**The target of 350 ms is still missed.** The first 65,536 orders and the withdrawal are each one slow batch.

The disruptive client now paces itself to the new rule, because its failed orders would otherwise get it throttled. `dust` gave 411 ms: each client has over a million operations refused before its throttle reaches the cut.

## Movement IDs

A high-water mark would need one number for each trader, but callers' keys are not ordered and several processes share a trader. So the exchange keeps each ID for 24 hours, with a fingerprint that tells a retry from a
different payment under the same ID, and refuses new IDs when the log is full. Each new ID removes two expired ones, so no batch pays for a whole day.

A repeated registration is recognized by the key that the trader was *registered* with. Matching any current key would be unsafe: anyone can add another person's public key to its own trader, and the administrator
would then fund the wrong account. Snapshots of rules 1 lack that key, so only traders registered under rules 2 are recognized.

## Provisioned limits

The resting allowance and the gateways' learned ceilings existed because the default limits had to carry the reference market makers. Rules 3 drop that aim: defaults suit a broker
(8,192 slots, 65,536 open orders), and the genesis or the administrator raises them. The resting allowance is gone, since the quota bounds the same thing.
`trader_quota_slots` became amendable, because an existing network would otherwise keep 262,144 slots without the allowance.

**Telling gateways.** A new field in the status record would have needed no ledger change, but clients of 0.3.0 decode that record. Applying `limit_changed` in the ledger under rules 3 only would have made
its state depend on when it learns of the amendment. So the record is repeated in the section that only the ledger reads, and the first batch of rules 3 repeats every earlier limit.

**Bytes.** A maximal envelope of random ciphertext cost one operation. Charging every slot less a multiple of the successes was simpler, but would throttle an honest trader whose orders need long slots.
Only slots beyond normal padding count. `over_quota` envelopes do not: the throttle cannot stop them, and a client that merely sends too fast would lose most of its quota.

**Memory.** Eleven traders at the old limit filled 8 GiB; 128 brokers at the new one fill 4.

| Option | Decision |
|---|---|
| Refuse everyone at the limit | One trader makes the others' orders fail. |
| A part of limit / traders, with each trader's bytes tracked | Nobody can predict it, and it is a second limit system. |
| At the limit, the default limits fall to guaranteed values | Chosen. It needs four totals, and no new check in any operation. |

An idle trader's movement IDs used to stay in memory after their day, so rules 3 remove them when they expire.

### Steps instead of one threshold

A default trader may use 128 MiB, so 32 of them reached the limit and lowered everyone to 64 open orders. That met the letter of "only traders above their part are refused", but no broker would accept the part.

| Option | Decision |
|---|---|
| A larger guaranteed part | Memory is the limit plus that part for every trader: 1,024 orders for 400,000 traders are 200 GB. |
| Lower defaults | A broker with 4,096 accounts needs them. |
| From half of the limit on, defaults halve with each further 24th | Chosen. It needs no new state, and one number gives every limit. |

Each step takes twice as many traders to fill. By calculation, 32 traders now leave the others 16,384 open orders, 60 leave 4,096, and it takes about 2,800 to reach 64.
The cost is that limits start to fall at half of the memory.
