# Bug 1900: handshakes kept an overloaded network from recovering

## Problem

The first run of `million_traders` saturated its machine, and the generators saw no batch for 35 s. An eighth of it on four CPUs, at 36,000 operations/s or about 25% above their capacity,
settled 4,000 to 21,000/s. It did not recover when the load fell to 9,000/s. TLS handshakes were a third of the gateways' and the generators' time.

## Cause

Counting each dial by its caller, and each closed link by its error, showed the loop:

1. A saturated gateway closed a standby at its next probe. Every overdue client probes its standby, so thousands lost theirs within seconds.
2. Envelopes expired in the gateways' queues. An expiry needs a second gateway's denial, so each of those clients dialed again, about once a second, and ignored the retry delay of the refusal.
3. The gateway refused after the handshake, or was too slow to finish it.

## Fix

- A saturated gateway answers a standby's probe with `OVERLOADED` and keeps the connection. No SDK swaps on such an answer. The new ones replace that standby if their primary has stalled; those of 0.5.0 use it after 15 s.
- The dials for an expiry back off from 0.4 to 30 s, in both SDKs. The ledger's lists still replace the second gateway after 2 s.

One run each, of 30 s at 36,000/s and 20 s at 9,000/s. The two changes were not measured apart.

| | Dials per second and generator | Settled per second, in each phase | Slowest order at the end |
|---|---|---|---|
| Before | 250 to 550 | 4,138; 2,005 | 31 s |
| After | 0 to 30 | 15,341; 7,731 | 0.35 s, from 13 s after the load fell |

`TestSaturatedGatewayRefusesNewClientsAndServesItsOwn`, `TestSaturatedStandbyStaysUntilThePrimaryStalls` and `TestExpiryChecksDialEverMoreRarely` cover it.

## What remains

During the overload, 19% of the operations still expired instead of being refused by their clients, and each expiry costs a query of history. Traders that send one order in several seconds never run out of credit.
