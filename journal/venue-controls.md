# Venue controls

With 1,005 lots offered at 100.00 to 100.50, a buy of 1,006 at 9000.00 filled all of them at 9000.00: under excess demand, the price rule takes the highest tick.
The options below were compared by counterexample. Only the chosen ones were built.

## Price bands

| Option | Counterexample |
|---|---|
| Refuse limits outside the band | After a real move nothing crosses, so the reference never follows. |
| Accept every limit, and pause if the price leaves the band | The mistyped order fills at 9000.00 five seconds later. |
| Refuse a limit that is beyond both the reference and the best opposite limit; clamp the price; pause on what remains crossed | Chosen. A mistyped limit can still fill, after a pause, if the best opposite order is as far away. |

The auction trades at the band's edge before it pauses. Otherwise two accounts could pause a market for free, by crossing outside the band and cancelling.
Now that costs the whole opposite side within the band. It remains free while that side is empty.

A mean of recent prices lets one lot at 9000.00 move a reference of 1,000 lots at 100.00 by 9%. A volume-weighted median resists that, but needs several pauses to follow
a real move. So the reference drifts slowly.

At first it also jumped in a reopening with half of the typical volume. With one side empty, two traders then moved it from 100.00 to 9000.00 in one trade, and 100 one-lot trades made ten lots typical.
No volume tells such a trade from a real move, because it costs colluding traders only fees.

| Option | Counterexample |
|---|---|
| Jump only if both sides have orders | The same traders can place those. |
| Jump by one band width for each trader in the auction beyond the first (79c4254) | A real doubling between two traders paused seven times. |
| Do not jump, and open a second band around the reopening price | Chosen. The market trades at once at either price, and a limit has to be near the best opposite one or pass both bands. |

Ending the second band as soon as the first reached its center paused a market that traded one tick further out. The first trade of a listing still sets the reference, whatever its size.

Workloads have no band, so their figures stay comparable with older releases. An upgraded network has none, because its programs may rely on far limits as market orders.
The demo has one, and several of its tests had used such limits.

### Pauses in rules 3

"It remains free while that side is empty" was a way to stop a market: one lot crossed between two accounts outside the band, again after each reopening, let others trade in 2 of 22 tries.
During such a pause a one-lot ask could also rest untraded, and so have the bids above its band refused before the reopening.

| Option | Counterexample |
|---|---|
| Pause only for volume between different traders | Two traders do the same. |
| Pause only for half of the typical volume | The orders are cancelled before the reopening, so any size is free. |
| Trade during a pause if the unrestricted price is back in the band | A large crossed pair outside the band keeps it there. |
| A pause stops only trades outside the band | Chosen, as with a futures market's price limit. A crossed pair then only adds a real bid or ask. |

The cost is that an ask within the band trades at its edge, when it might have had more in the reopening. That was already so in the batch that starts a pause.

With a provisional reference, rules 2 clamped every price to that band, even one just beyond the far edge of the other. A crossed pair there stopped trades in the reference's own band, so rules 3 take the edge with more volume.

## Fees and ticks

Reservations are derived from the fee rate, and a higher rate on resting orders would let the administrator take up to 10% of them. Closing the orders does not help: a withdrawn order keeps
its reservation, and sealed ones are still in flight. Orders and book entries already hold their batch, so a short list of (first batch, rate) gives each order its own rate with no new field.

Changing `tick_units` would reinterpret every sealed price, and every price of a client with an old catalog. A step in ticks changes no meaning. It cannot go below the listed tick.

## Available funds

A buy's reservation depended on the rounding of its earlier fees, which the ledger does not store, so `available` could be one unit low. Storing it would change the certified state, and 0.2.0's data lacks it.
Under rules 2 a buy instead reserves the full fee of its remainder. That can exceed the balance by a unit, so the exchange's own check allows one unit for each order, and the checker's model checks the exact cost.

A second reading of that model against the rules found no difference. It found that the checker ignored settings and halt records, which it now compares. It still does not notice a missing one.

## Keys

A read-only key is unknown to admission. If its envelopes were admitted and then refused, its holder could use up the trader's nonces and quota, and cause withholding fees.

The administrator cannot object to a replacement, because its key may be stolen. A trader can, so a stolen trader key cannot be replaced; the administrator can suspend that trader.
The delay is in batch time, because operators can shorten the batch interval. It also elapses during an outage.

## Cost

`BenchmarkApplyBatch/peak` on a heavily loaded 32-core AMD EPYC. Alternating single-core runs varied from 35 to 55 ms, which hid any difference. So each pair ran at the same time
on one core, 80 batches each, which doubles the times:

| Before, ms | After, ms |
|---|---|
| 69.3 | 71.9 |
| 74.6 | 78.1 |
| 79.0 | 79.1 |
| 83.8 | 84.6 |

With a band on all 3,000 instruments (`BenchmarkPriceBands`), alternating runs took 53.3, 43.0 and 38.5 ms, against 51.9, 45.5 and 38.8 ms without.
