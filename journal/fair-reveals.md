# Who pays for a missed reveal

## Problem

Under rules 1 every unrevealed envelope counts against its trader. A gateway that pauses for 250 ms misses the window for all its traders, and
after three such incidents they pay. Twelve pauses at 250,000 operations/s cost honest traders 55,860 units on 6e720e5.

## Options

These were compared on paper. Only the last was built.

| Option | Defect |
|---|---|
| Excuse a batch in which many of a gateway's envelopes miss | A market maker that sends most of a gateway's traffic excuses itself |
| The gateway sends excuses | A dead gateway sends none |
| Excuse a trader that has disconnected | Disconnecting becomes a free way to withhold |
| One "I was healthy" flag per batch | It must also prove that all the gateway's earlier chunks reached the close |
| Attest in a later batch | Clearing would carry undecided misses in its state, and the trader could move the fee out of reach |
| The gateway names each miss within the window | The trader is sure of three quarters of the window, not all of it. Later reveals still count |

An attestation is a reveal with an empty body: 29 bytes, and no new chunk format. It travels like a reveal, so the gateway needs no knowledge
of the matchers' clocks or of the delay to them. If a timely reveal would have been late, so is the attestation.

## Results

One 32-core machine that was busy with other work (load average 15 to 70). "Before" is 580c718, whose clearing ignores the attestations.
Each row is one run per seed. `peak_gateway_stalls` ran at `--rate-scale 0.08`, which is 20,000 operations/s; its full rate was not measured here.

| Run | Before | After |
|---|---|---|
| `peak_gateway_stalls`, honest fees | 2,192 (seed 1) | 0, 0, 0 (seeds 1 to 3) |
| The same with 5% withheld: honest fees; all fees | 4,236; 323,366 | 0; 301,279 |
| The same with kills instead of pauses, honest fees | 0 | 0 |
| `promisecheck --scenario gateways --duration 90s`, honest charges | 315 (seed 1) | 0, 0 (seeds 1 and 2) |

In those two promise checks, all 3,351 misses of honest traders were excused, so none used a free incident. So were 225 of 7,642 withheld envelopes, or 2.9%.

## What was wrong at first

- A gap of four batch intervals between cuts counted as a disruption. With a window of 2 s and a backlog bound of 1 s, a withheld envelope
  causes that gap itself, so withholding was free. An existing end-to-end test caught it. The limit now includes the window.
- The gateway indexed unopened envelopes by trader and commitment. A second envelope with the same commitment hid the first, which was then
  excused and counted against a healthy gateway. The key now includes the nonce.
- The stall detector saw only the main loop, so a reveal that waited on a stalled session loop was attested as missing. The attestation now
  passes through every session loop, which needs no threshold. A reveal also waited behind its connection's `Authenticate`, and so for the ledger.
- A delay of the acknowledgments after they are queued is invisible. An unwritten frame proves nothing, since a trader can stop reading. The gateway now attests
  nothing if most of its connections are silent. Counting each trader's connections once avoids the defect of the first option above.

## Limits

A gateway cannot tell a trader that withholds from one whose network or process is slow. Nor does it notice a delay on a minority of its sockets.
Three or more traders that are most of a gateway's active connections can withhold together free of charge, which the excused counts show. A gateway that attests falsely can make its own traders pay, as it could before by dropping their reveals.

## Release 0.4.0

| Defect | Trace | Fix |
|---|---|---|
| Delaying one in 100 of a gateway's socket writes by 200 ms got honest traders charged | The timer started when the acknowledgments were queued. A stalled socket worker also leaves a reveal unread | The timer starts after the writes, and an attestation first polls its connection's input. A connection that takes over an eighth of the window for either is not attested |
| 328 fee units in one run at 1,500,000/s | A trader that leaves a gateway reveals through the next, which kept only 1 MiB of its reveals per batch. The first gateway then attested the rest. A test with 64 envelopes of 1,024 orders reproduces the loss | A trader may use as many unreserved bytes as are still free: 8 MiB at first |
| 472 reports of P7 in that run | The checker took two reveals as always sent together if their first and last send times matched. A repetition of only the later one, followed by a failover, gives exactly that report. So does the 1 MiB limit, if the gateway learns of the cut between the two reveals | The history has every send time, and the limit is gone |
| Busy matchers or an overload made withholding free | Fees depended on the flow controller | Removed. An attestation follows the path of a reveal, so it is late whenever the reveal would be |

The run's history was not kept, so the second and third rows show mechanisms that give its symptoms, not which of them occurred.

"An unwritten frame proves nothing, since a trader can stop reading" was the reason for not waiting for the write, and it was wrong. A socket that refuses bytes
is the client's doing and counts as written. A wait also ends after 16 turns of the connection, so a client cannot prolong it with a backlog.
The simulator had excused every fee during a gateway's own delay. It no longer does, and `TestDelayOfAGatewaysWritesChargesNoHonestTrader` fails with the old timer.

Several traders can still use up a gateway's unreserved bytes with invalid reveals. A reveal through the gateway that carried the envelope is never dropped.

## A partly failed authentication

Seeds 52016579 and 52043915, two of 45,000, charged an honest trader. In both, a client of two traders sent `Authenticate` and `Submit` to a gateway during a ledger fault.
One key lookup succeeded, and the other failed after 3 s. The SDK disconnected, as it does after any failed credential. The gateway then accepted the first
trader's queued envelope, and attested its miss on the closed connection. The day's changes to the SDK's failover were the first guess, but the defect is in the gateway.

The gateway now refuses a connection's envelopes after a transient failure of a credential, until that trader has authenticated.
Excusing the connection was rejected: a trader can cause such a failure with an unregistered key and a high `min_batch`, and would then withhold without a fee.
A rejected key also makes the SDKs disconnect, which can still cost the connection's other traders an incident.
