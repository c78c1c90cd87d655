# The network's status from one admin listener

## Problem

`can-stop` needs the statuses of the other operators' nodes, and took them from their admin listeners. Those have no authentication, and accept amendments and profiles, so no independent operator would open them.

## Design

A node asks its peers through the node links, whose keys authenticate each answer (`node/survey`). The status is the same JSON as before, so `maintenance` and the simulator's model of it are unchanged.

- Gateways have no links to each other, and ledger nodes only to their siblings. One random matcher therefore relays the statuses of the asker's own role. `can-stop` uses a relayed status only for a gateway, where a lie costs availability and no data.
- A ledger node's stop is decided from ledger nodes' statuses alone. A matcher's status also names the voters, and a liar's could otherwise choose the quorum that is checked.
- A silent peer would age the other statuses by the timeout, so they are then requested again.
- A node starts a survey, and a matcher a relay, at most once in 230 ms, and callers that wait together share it. So neither an open admin port nor a faulty peer can make a correct node exceed its row in a third node's limits, which would throttle its link.

## Options not taken

| Option | Why not |
|---|---|
| Forward each request and a signed reply through a matcher | A faulty asker's requests would count against the matcher's limit at every target |
| A separate TLS connection to each peer's listener | Gateways have none |
| Every node sends its status periodically | The statuses would be of different moments, and a wipe compares batches that advance every 50 ms |

`TestValidFloodUsesEveryRowAndIsNotSuspended` drops the two new kinds after counting them, as it drops amendments, because its cores have no survey. The flood workloads send them to real processes.
