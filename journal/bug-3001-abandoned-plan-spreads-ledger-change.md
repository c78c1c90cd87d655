# Bug 3001: one node spread the ledger changes of an abandoned plan

**Found by** an independent tester of 0.6.0. A plan with two `--ledger-change` proposals was installed on one gateway and abandoned. Every node adopted both key replacements from that gateway, and settlement stopped at the plan's resume batch.

**Cause.** The changes precede the recovery as ordinary amendments, whose confirmations the operators sign. A node compared only the sender's recoveries up to the received sequence number.

**Fix.** `Change.MayBelongToPlan` names each kind that a plan can add: a recovery, a ledger change, and a trader's repeated key. The confirmations of those prove nothing.

- A node adopts one from f + 1 matchers, or from a ledger node that has sent all its recoveries and holds no unadopted one. A matcher or gateway could withhold the recovery.
- From rules 4, both SDKs need history confirmations for one.
- A plan's first ledger change now voids the amendments that the plan has lost, and is sent with its recovery. Before, an absent node with a lost amendment kept it, and could append the recovery to it.

| Option | Outcome |
|---|---|
| Mark the changes with an argument, or make them arguments of the recovery | Not built. Nodes and Go clients of 0.6.0 would treat them as unsupported, and plans that 0.6.0 has signed would stay dangerous |
| Give the changes an effective batch that no block can carry | Not built. The TypeScript SDK does not advance a pending amendment to the recovery's batch |
| Send the later recoveries before the first update | Not built. A node with lost amendments would take the first conflict that it sees, which would be the wrong one. It waits for the peer's first answer instead |

**Cost.** No format or message changes. An ordinary ledger change or trader key no longer spreads from one matcher or gateway, and a client adopts it once three matchers' history confirmations have reached its gateway.

**Limits.** Under rules 3, a lying gateway can still give a client the changes alone, as in bug 700. A client that holds a lost amendment refuses a plan that starts with a ledger change, until it is restarted.
A recovery is sent with at most seven preceding changes.

**Tests.** `TestLedgerChangeOfAnAbandonedPlanDoesNotSpread`, `TestRepeatedKeyReplacementOfAnAbandonedPlanDoesNotSpread`, `TestLedgerChangeOfAPlanReplacesTheAmendmentsThatItHasLost`, and `TestChangeThatAPlanCanAddNeedsHistoryConfirmations` with its TypeScript twin.
