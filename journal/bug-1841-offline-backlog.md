# Bug 1841: the clients' offline backlog overloads an exchange that has just restarted

After a power loss of every node at 1,000,000/s with 50 ms batches, settlement resumed after 6.3 s, and 45 to 67% of the operations failed for about 4 s more. Operations from ten different seconds all settled within 0.5 s, as when a queue drains.
A loss of only the matchers or the ledger recovered at once. There the gateways announce a stall, so clients refuse orders and keep no backlog.

## Cause

A client without a connection holds each operation for 5 s, and started a new envelope every 250 ms. So each small trader had up to 20 envelopes of one or two operations.
A restarted gateway is idle and announces a large share, and clients signed all of them at once. In a scaled run, one gateway had 37,743 pending envelopes 1.1 s after its first client. The share fell to 13 units/s, and the queue took 7 s to drain.
Subkeys, the initial rate and the reconnection were suspected. Clients keep their subkeys, matchers had reported before the first client arrived, and nearly all clients connected within 0.5 s.

## Fix

A trader's operations that wait without a connection share an envelope. Each keeps its own timeout of 5 to 5.25 s.
Go appends to one envelope, and splits off each overdue `joinGroup`, because callers hold a pointer to the envelope. TypeScript's submissions can move, so it merges the bundles when it seals the first.

| Alternative, not built | Why |
|---|---|
| Join for 1 s instead of 250 ms | It divides the envelopes only by four, and an order could be placed after 6 s |
| A restarted gateway announces a low share | It does not know how many traders will come, and the backlog would be refused instead of settled |

Tests: `TestOfflineBacklogSharesEnvelopesAndKeepsEachDeliveryTimeout`, and its twin in `credit.test.ts`.

## Measurements

Twelve nodes and the generator on four CPUs of a busy machine, 2,000 traders on 100 connections, two gateways, 30,000/s, 50 ms batches. Every node is killed for 3 s. The runs alternate between cacc3674 and its parent, and none had a violation.
The report's timeline has whole seconds, so the end of the failures is a range, counted from the first reconnection.

| | Before | After |
|---|---|---|
| Most pending envelopes at a gateway | 30,858; 19,222; 20,303 | 6,526; 10,360; 7,299 |
| Operations refused as `overloaded` | 32,761; 21,778; 23,843 | 11,874; 16,769; 2,961 |
| Failures end after, s | 2.4 to 3.4; 2.4 to 3.4; 1.1 to 2.1 | 2.1 to 3.1; 1.7 to 2.7; under 1 |
| Small traders' operations failed, % | 0.09; 0.11; 0.04 | 0; 0; 0 |

Two earlier pairs, while other programs used those CPUs, were **worse** with the fix: 127,951 against 109,809 refusals at 50,000/s with 4,000 traders, and 88,811 against 53,442 at 30,000/s. They preceded the fix of bug 2060.

**The target of 2 s is still missed in at least one run of three (1842),** and the full size was not run again. Traces show three further causes:

- A client signs for up to 1 s after it has lost its gateways, until its cut is stale. It resends those envelopes, which cannot be merged.
- After a pause the settled rate is near 0, and the first late batch bounds the rate by it: 54,000 units/s against a reported 142,000. The fix of bug 2060 keeps half of the earlier rate.
- In one of the starved runs, 12,000 more envelopes reached a gateway 2.5 s after the restart. Probably clients changed gateways and resent what waited in the other's queue; that was not confirmed.
