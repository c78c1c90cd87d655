# Bug 794: the planner took dead hosts of different placements for a majority

**Found by** an independent test of moving shards.

**Symptom.** Two dead hosts were replaced one after the other, and not revoked. With every directory, `recover plan --lost matchers` said that the next batch may have settled.

**Cause.** `checkLogsEndAt` added up the missing hosts of all placements, although a batch settles on a majority of one.

**Fix.** It asks for each placement whether its missing hosts are a majority, and omits the placements that were [taken over](bug-812-finished-move-blocks-a-plan.md).

**Wrong guess.** That the sum can go altogether. Release 0.4.0 does settle a batch on hosts of different placements, and no source shows which release the lost matchers and the gateways ran.
So before rules 4, which 0.4.0 cannot run, the planner also adds up the unrevoked missing hosts of the placements that were not taken over with fences. It then refuses if an old and a new host of an unfinished move are both missing.

**Test.** `TestHostsOfDifferentPlacementsAreNoMajority`.
