# A client sends the order that its user gave

Independent checks of 0.2.0 found the cases below. Each has a test that failed on that release.

## Expiry after a pause

An envelope expires 25 batches (5 s) after the last cut that its client knows. After 7 s with a blocked event loop, the next TypeScript order had
already expired. The Go core did the same after a paused process, and after a long disconnection.

| Option | Why not |
|---|---|
| Add the elapsed time to the last known cut | The network may have stalled too. The envelope is then `expiry_too_far`, and a cap at `max_expiry_batches` covers only 10 s. |
| Wait for the next frame | It may have waited in the socket's buffer since the pause began. |
| Ask for the cut before each order of an idle client | A round trip on every order of a light client. |
| Seal again after `expired` | A second envelope for one operation, seconds later. |

These were rejected by reasoning, not measured. Both SDKs now run a heartbeat every two batches while connected. After a gap of more than five, which
is what the margin has to spare, operations stay unsealed until a new `GetProgress` is answered, or are refused after 5 s. Other orders cost no message.

## Order IDs

IDs were the time in microseconds. JavaScript's clock has milliseconds, so two clients collided whenever they ordered in the same one. Two Go clients
drew from the same range too, only more sparsely. Eleven random bits after the time would keep IDs increasing across restarts, but by calculation two clients with
1,000 orders/s each would collide every 34 minutes, and the IDs would not fit a JavaScript number. A counter from a random start among 2^51 overlaps
with probability (n + m) / 2^51: one in a million after a billion orders each. The cost is that IDs no longer sort by time across clients.

TypeScript nonces had the same weakness, one collision in 1,024 within a millisecond. The fraction of the millisecond is now random too: one in 1,024,000.

## Relayed credentials

A credential names a gateway's key. With a URL, the TypeScript SDK took the gateway from `Hello`, so a server could pass on another gateway's challenge and
act there as the trader. The network file has no browser addresses, and signing the URL would change the credential's format and need every gateway to know its public
names. So the caller states the index beside the URL. The Go SDK always signed for the gateway that it dialed and pinned.

## Double clicks

The ticket was disabled only while an order was pending, and an order can settle between two clicks. Cancel moved the next row under the pointer.
The event's click count follows the user's own double-click interval, but a keyboard reports none. A timer covers every device, but not a longer interval. The console uses both.
