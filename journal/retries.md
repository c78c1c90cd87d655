# Every retry has a constant bound

Bugs 1160 and 1220 were both retries whose rate grew with the failure. So every retry loop was read, and is listed here with its bound while it keeps failing.

**Mechanism.** [`backoff.Policy`](../internal/platform/backoff) in Go and `drawRetryDelayMs` in TypeScript double a delay up to a limit, and add up to half as jitter. Cores draw the jitter from their environment, so simulations stay deterministic.

**Where there is no jitter.** Jitter separates many senders that failed together. A retry that a quorum or a settlement waits for has at most a few dozen senders, and jitter only delays it: on the matchers' retries it
stretched a recovery from 2.6 to 6.4 s ([bug 1160](bug-1160-overload-stops-settlement.md)). A retry of a node's own disk, or on a periodic tick, has a fixed rate that loads no other process more than normal operation does.

Delays are without jitter, for the default parameters. A star marks what changed.

## Nodes

| Retry | Delay | Bound |
|---|---|---|
| Transport: dial of a lane | 10 to 250 ms, jitter* | 4 a second per lane |
| Transport: accept after an error; dial of an earlier key | 250 ms | 4 a second |
| Amendments that a peer lacks | 100 ms tick | 8 amendments a tick per peer |
| Probe of a new link; history confirmations; amendment file | 1 s; 5 s; 5 s | One per peer, or one |
| Gateway: commit chunks* | 400 ms to 1.6 s | 32 chunks and 4 MiB each time |
| Gateway: chunks on a reconnection | The dial's | Those pending, which flow control bounds |
| Gateway: lost cut notices | 100 ms tick | One request to one matcher |
| Gateway: query to a ledger node | 50 ms, doubling; then 800 ms for a replay* | 6 attempts per query, or 46 for a replay; 65,536 queries |
| Gateway: missing excerpts | 25 to 400 ms | One request per host and pending batch |
| Gateway: subscriptions | 2 s | One per ledger node |
| Gateway: page of a replay or the scan* | 20 to 500 ms, jitter; was 20 ms | 9 pages at a time |
| Gateway: key lookup before `min_batch` | 100 ms | Until the attempt's deadline |
| Gateway: time of a client's seen cut | 100 ms to 1 min, jitter | One per session |
| Consensus: votes, proposals and certificate requests* | 100 to 400 ms, or the timeout's growth up to 1.6 s | The votes of 5 views |
| Consensus: block and recovery requests | 100 ms | One block request; one recovery request per peer |
| Matcher: reports, signatures, share requests, chunk requests*, dealings and master keys* | 100 to 800 ms, or from the timeout's growth* | One per unsettled batch and peer, but reports of only the first ten closes*; chunk requests within their byte budgets |
| Matcher: snapshot parts and offers | 1 s; 500 ms | One per peer |
| Matcher: survey of the ledger | At each of a node's announcements | One per interval and ledger node |
| Matcher: failed read, sync or key write | 100 ms | Local |
| Ledger: missing slices | 15 or 250 ms, to 500 ms | One request per peer and assembling batch |
| Ledger: announcements and certificate polls | Once per interval | One per peer |
| Ledger: failed write or start; reread after an I/O error | 250 ms; 500 ms | Local |

## Archive

| Retry | Delay | Bound |
|---|---|---|
| Request to a bucket | From 50 ms, jitter, now shared* | 5 attempts |
| Upload or other task of a worker* | A quarter of its former fixed pause, up to that pause, jitter | One task per worker |
| Probe of a store | 1 s | One per store |
| Unreadable spooled file | 1 s, doubling | 12 attempts, local |

## Clients

| Retry | Delay | Bound |
|---|---|---|
| SDKs: dials* | 100 ms to 1 s, jitter | [Under one a second](bug-1220-reconnection-storm.md) |
| SDKs: probes | 400 ms heartbeat; timeouts grow by up to 3 s | One unanswered per link |
| SDKs: refused or rejected envelopes | The gateway's `retry_after_ms`, on the heartbeat | Once after `OVERLOADED`; otherwise until the expiry |
| SDKs: pending work after a failover | The dial's | `MaxPendingOperations` |
| SDKs: subkeys | 500 ms to 2 s, jitter; TypeScript had no backoff* | One request per trader |
| SDKs: confirmation of an expiry* | 200 ms to 2 s, jitter; was 200 ms | Go: 7 queries at a time |
| SDKs: the ledger's outcome lists* | 200 ms to 30 s, jitter | Among those queries |
| SDKs: quota; polls of progress and of proofs | One batch; one interval; 500 ms | One per client, or per call |
| CLI: client for a gateway that is behind* | 25 ms to 1 s, jitter; had no delay if a poll failed | One a second |
| CLI: poll of that gateway* | 10 to 160 ms, jitter; was 10 ms | For 1 s |
| FIX: session, history, catalog and resolution | 100 ms to 1 s, jitter | One per operation |
| FIX: cancels of abandoned orders; accept after an error | 100 ms | One round, within the SDK's credit |
| REST: waits at its start | 1 s | One |
| Console: start, queries and market stream | 1 s | One per view |
| Operator commands: `can-stop`, amendment submission | 130 ms; 250 ms | One per node, until their timeout |
