# Escrow and unknown statuses in the SDKs

## Problem

With trader reveals, a client that stops talking stops its orders: an envelope without a reveal has no effect. Three conveniences rested on that.
A gateway's refusal was final. A restarted FIX bridge could reject its earlier requests after one round trip. And `unknown` mattered only between the reveal
and the outcome, although even there a retried transfer paid twice. An escrowed envelope takes effect until it expires, whoever forwards it, so all three became wrong.

These were decisions about correctness, settled by counterexamples and not by measurements.

## A change of mode or epoch

An envelope that is under way when the mode changes gets the non-final verdict `wrong_epoch`.

| Option | Result |
|---|---|
| Wait for its expiry, and report that | Safe, but every client loses its first order after a switch, 5 s later. An idle client does not learn of the switch any other way |
| Seal it again with a new nonce | Both versions can be admitted if the mode or epoch returns before the expiry |
| Seal it again with the same nonce and expiry (chosen) | One effect at most. The client must follow every ID, and `nonce_reused` for one of them is not the outcome |

Sealing again only on an envelope's own verdict reorders a trader's operations: an envelope sent just after the cut gets its verdict one batch later, when newer
envelopes have already been admitted. So one verdict reseals all later envelopes of that epoch. A test sends a transfer every 10 ms across a switch to escrow, a new epoch
and a switch back, and requires that each is applied, in order.

A mistake found by reading: a resealed envelope that needed a reveal still counted refusals, so a gateway that repeated one could make it `refused` while its escrowed version was valid.

A new epoch delays nothing. The previous subkeys are used for up to 150 batches, and each Go client fetches the new ones at a random time within 10 s.

## The handle

| Option | Result |
|---|---|
| The envelope ID, with an index in the ledger | An index entry for every envelope, and absence still proves nothing without the expiry |
| Trader, nonce and batch range | Two processes of one trader can draw the same nonce, and the answer would be that of the other envelope |
| The same with the ID prefixes (chosen) | Exact, and needs only the history query over at most 50 batches |

Three details follow. An envelope whose handle has been given out is never sealed again, since the handle would lack the new ID. A caller that stops waiting for an envelope
that cannot be sealed yet gets `refused`, and the envelope is dropped. And the text has a checksum over the network ID, because a mistyped handle would otherwise
resolve to `expired`, the one answer that invites a retry.

A crashed process has no handle. The FIX bridge could journal each envelope before sending it, at the price of a second fsync per order. It instead waits after a restart
until every earlier envelope has expired, which delays only rejections, by 7 s.

## Faults outside the SDK

The core had branches for withheld, late and corrupted reveals, and the public package exported them. Test equipment now edits the frames on a connection,
so the load generator, the promise check and the simulator run the code that traders run. It also showed what the branches had hidden: the core
ignored deliberate misses when it judged its gateway, which no real trader's client can do. Slowing all bundling for 5 s after any late reveal is gone for that reason.
