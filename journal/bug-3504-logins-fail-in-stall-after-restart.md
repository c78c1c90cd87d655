# Bug 3504: a client of many traders cannot log in during a stall that follows a restart

An independent tester found it in 0.6.0, as a `history_unavailable` violation of the independent checker (`all-killed`, seed 35009, 1,500 ms batches). Priority 2, with a narrow trigger. It is open.

**Promise.** "While the whole network has stopped, a gateway keeps serving its last batch" (api.md), and "one `Client` carries up to 65,536 traders" (sdk.md).

Every node restarts within nine batches of a snapshot, and settlement then stops. A single trader can still log in and read. A Go client of many traders does not connect: each gateway stays silent for longer than the client's handshake timeout, and each retry starts again.
Unlike in bug 3014, the last settled batch is readable.

## Steps

1. Form a network with three ledger nodes, `snapshot_interval_batches` 30, and 4,004 traders.
2. As soon as one ledger node's status has `snapshot_batch` 30, kill every node, and start them all again.
3. After one more batch has settled, kill the other two ledger nodes. Settlement stops at batch 31. Any batch up to 38 has the same effect.
4. Run `kiwara balances` for one trader. It succeeds.
5. Call `client.Dial` with 4,000 traders and a timeout of 20 s. It fails with `gateway sent nothing for 4.4s`.

| Batch interval | Traders | Restart just after the snapshot | Control: 12 batches after it |
|---|---|---|---|
| 200 ms | 4,000 | No connection in 20 s, in 3 of 3 runs | Connected in 0.3 and 0.4 s |
| 200 ms | 2,000 | Connected after 12 s, in one run | Not run |
| 1,500 ms | 457 | No connection in 20 s, in one run | Connected in under 0.1 s |

The checker's replay delivered nothing in 180 s. I inferred that it has this cause from its batches: the snapshot was at 100, and settlement stopped at 108.

## Cause

1. `Authenticator.ObserveBatch` counts a gateway's first batch as a possible reset of a quota. For `max_unsettled_batches` after it, and so throughout such a stall, `attempt.addQuota` also reads each trader's row as of nine batches earlier. It always does so for a trader with a provisioned quota.
2. A ledger node that has restored a snapshot cannot read a batch before it, and refuses. The batch is too recent for `mayHaveExpired`, so the gateway repeats the read for about 3 s.
3. `addQuota` gives up after one batch interval. But `checkNextGroup` handles 64 credentials at a time, so the login waits one interval for each 64 traders: 12.6 s for 4,000.
4. The session is suspended meanwhile, so the gateway sends nothing. The SDK leaves it after about 4.8 s.

## Suggested fix

Give the earlier quotas one deadline per `Authenticate`, of at most one batch interval and well below the SDK's timeout, and skip those reads once it has passed.
Restoring an older snapshot, as for bug 3014, removes this trigger only if it is at least `max_unsettled_batches` before the watermark, and leaves the delay for any other slow read.

`TestUnreadableEarlierQuotasDelayALoginOnlyOnce` is expected to fail.
