# Monotonic reads across commands

Each command is a new client with a random gateway, so `balances` could miss the order that the previous command had seen settle. The tests had been reduced to one gateway to hide that.

| Option | Assessment |
|---|---|
| Wait until the gateway's last cut has settled | Not built. Reads would fail whenever settlement stops, and a gateway that is cut off has an old cut too |
| Ask every gateway, and take the highest batch | Not built. The gateway that was ahead may be down, and a paused one delays every command |
| Store the last batch in the user's cache directory | Chosen. It costs no round trip when the gateway is current |

The key includes the network file's path and modification time. With the network ID alone, a test network that is created again would never reach the stored batch.
A stored batch that a recovery has lost gives one warning instead of an error, because the command holds no state that the user could discard.

## Status after a rejected replace

A rejection record has the new order's ID and not its target, so a replace that lost to a fill looked like a later, rejected order with that ID. Adding the target to the record would not repair stored batches.
The gateway now treats a rejected replacement as provisional, and searches on for an order with the ID. A rejected replacement with an unused ID therefore costs the same search as an unknown ID.
