# Changing a network's members

Since 0.4.0 this type is only verified: see [live-amendments.md](live-amendments.md#one-kind-for-every-member).

## Problem

Five operators must be able to replace a matcher's key or address, or add a gateway, at a stated batch. Ledger nodes, gateways, clients
and auditors all verify certificates, so each must know the right key for every batch, old ones included.

## Options

| Option | For | Against |
|---|---|---|
| An operation inside a batch | Every matcher learns it at the same batch, without a restart | A node with an empty disk needs the new key to verify the snapshot that would tell it the new key. Every core would have to resize its per-gateway state while it runs. It cannot repair the addresses of a network that has stopped |
| A new genesis | No new format | A new network ID invalidates every data directory, signature and client configuration |
| A signed file that nodes load at start | It verifies from the genesis alone. `Network` stays immutable within a process | It needs a rolling restart, and nothing forces operators to finish it in time |

The third was built; the others were rejected on these arguments, without a prototype. Its weakness is a roll-out that ends late.

## Refusing a late amendment

Comparing the effective batch with the network's current batch cannot work: every amendment is in the past for a node that catches up.
What identifies a late one is that this node passed the batch *without* it. So a node stores its batch with its number of amendments, every
10 s and at shutdown. Using the restored state's batch instead was rejected, because it lags by up to a snapshot interval and a gateway has none.

The record cannot tell whether the whole network is late or only this node, which must load the amendment to recover. That takes the
operator's word, `accept_late_amendments`. An unreadable record refuses nothing, so a flipped bit never needs an operator.

## What was not obvious

- During a roll-out, matchers disagree on the number of gateways. The cut tree has one leaf per gateway, so everything that is signed
  uses `GatewayCountAt(batch)`, never the length of the list. The rolling-restart test runs in this mixed state.
- A consensus vote names a view, not a batch, so its key cannot switch at one instant. Both keys verify votes, as one member, until
  150 batches after the effective batch. Cut and result certificates switch exactly.
- The first version made every client fetch a new network file. Amendments verify by themselves, so gateways now send them when a
  client connects.
