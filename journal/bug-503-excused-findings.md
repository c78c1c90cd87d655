# Bug 503: the simulator and the history checker excused findings (partly open)

**Found by** a reading of the tests and their history.

| Excuse | Now |
|---|---|
| Any unsealed `overloaded` refusal of a trader whose quota was set | Removed. The simulator accepts only the SDK's refusal for the quota, and none for credit |
| A missing band, settings or halt record | Removed. The checker requires one whenever its model changes, in each instrument section that a client received: `TestMissingControlRecordIsReported` |
| An unusable snapshot whose only writer lost its disk | The regression seeds pass without it, and may no longer use it. Random seeds keep it, because the loss is real (bug 126): `TestArchivedSnapshotOutlastsTheDiskOfOneMatcher` is expected to fail |
| A fee during a fault of the client's link | Kept, because the fee is real (bug 409): `TestDelayOfAClientsLinkChargesNoHonestTrader` is expected to fail |
| Any fee under rules 1 | Kept, because those rules are frozen: `TestDelayOfAGatewaysWritesChargesNoHonestTraderUnderRules1` is expected to fail |
| A reveal that a repetition of a later one overtook | Kept. The former rule was wrong: a repetition of only the later reveal can arrive in time when no copy of the earlier one does. The 472 reports that led to the change remain untraced |

**The order of records.** The checker now requires a trader's groups of records in the documented order, and within them the model's order of outcomes, openings, rejections, charges and registry changes.
Each fill and closure must lie between the same two of those, and no fill may follow its order's closure: `TestRecordsInTheWrongOrderAreReported`. Production had no violation.
A first version required the model's exact sequence. It failed on correct histories, because the market rules do not order movements, or the fills and closures of different orders.

Both fees are stated limits. The first is [inherent](bug-409-fees-after-an-outage.md#why-no-fix-is-possible). The second is the result that rules 1 define for a batch without the reveal, and a released version's results cannot change.

**The fix of bug 409 removes no excuse.** The simulator excuses a fee only during a fault of the client's link or under rules 1, and both tests of those still show the fee.

**Still unchecked.** The checker misses an instrument section that is absent altogether, and allows an excess backlog for 10 s.
Random seeds include no first start with empty vote logs, and no memory corruption.
