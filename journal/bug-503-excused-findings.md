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

**Still unchecked.** The checker misses an instrument section that is absent altogether, and the order of a batch's records, and allows an excess backlog for 10 s.
Random seeds include no first start with empty vote logs, and no memory corruption.
