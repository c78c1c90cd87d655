# Trading phases

## Problem

Every market traded continuously. A venue had no opening or closing auction, no official close and no way to run an offering.

## Decisions

| Decision | Alternative, and why not |
|---|---|
| The phase is part of the settings record | A record of its own needs a new field in the ledger's rows, the state root and the catalog's cache. The settings already have all three |
| A call computes no price | A price in each batch would cost every order all crossed levels |
| The indicative price is a field of `GetMarket` | The design had a query of its own. A market order in a call would then need two reads at one batch, and both SDKs a method. The gateway reads only the crossed levels, once per batch and instrument, and uses the code of the reopening auction, so the band is included |
| `phase_scheduled` records each transition | The design had no record, so a state that is rebuilt from results would have lost its calendars |
| Instruments are visited only when a calendar advances, a call is due or step 4 changes one | A scan in each batch costs plain orders a pass over all instruments |
| The end is fixed | A leader could bias a random end, and an extension would expose sealed orders without trading them |

A market order in a call is priced from the indicative price. The best opposite limit of a crossed book is the most aggressive one, so a collar around it would rarely reach the auction's price.
A trader can move the indicative price with an order that it then cancels, but only within five band widths, and the limits of market orders follow only within one ([bug 2003](bug-2003-market-orders-follow-a-false-indicative-price.md)). The auction's price still depends on all sellers.

## Tests

`exchange/phases_test.go` has each rule. Random phase operations run against the checker's model, under speculation and restarts, through the `Rebuilder` and in the simulator.
`testCall` in `client` compares the indicative price of 400 crossed levels with the auction that follows.
