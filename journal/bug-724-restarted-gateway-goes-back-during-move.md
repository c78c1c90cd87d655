# Bug 724: during a stalled move, a restarted gateway served an older batch

**Found by** an independent test of the core. The fixes of bugs [107](bug-107-restored-matchers-fork.md) and 108 had caused it.

**Symptom.** The new hosts' disks filled after the effective batch. A restarted gateway served batch 77, which only the old hosts held, and after another restart, with those paused, batch 67.
A matcher's survey could miss such batches in the same way.

**Cause.** Each observer inferred a takeover, in memory, from a majority of the new hosts holding the effective batch. Nothing stopped the old hosts from settling for an observer that had not heard that.

**Fix.** The ledger nodes make the takeover a durable fact, in [three steps](../docs/ledger.md#moving-shards): an added host announces that it is joining, the old hosts fence their placement once a new majority is ready,
and the added host stops joining once no old majority is left and it holds all that the fenced hosts knew. Only such a host lets an observer ignore the old placement. The handover waits for it, and until then `can-stop` keeps a majority of the old hosts.

**Rejected.** Withdrawing the shard in place of a fence fails for a host that is in both placements: with a dead removed host that returns, it would form an old majority.
Fencing because one new host has taken over would halt a move that began under 0.4.0 and whose other new hosts are late.

**Cost.** Announcements and handover answers are longer; the transport omits the addition for a peer of 0.4.0. Each ledger node writes one small file per move.
If two of a placement's three hosts cannot fence, because they died, have full disks or were never started, the handover waits until they can or are revoked. If they do not run, a starting matcher waits for them too.

**Limits.** The earlier rule holds while a host of the shard or the observer runs 0.4.0, for a new host that passed the effective batch under 0.4.0, and for a placement that precedes a disaster recovery.
An old host that loses its disk counts for its placement until it has fenced again.

**Tests.** `TestNewHostsAloneDoNotHideWhatTheOldOnesSettled` fails without the fix, for the gateway and the survey.
`TestRestartAfterATakeoverNeedsOnlyAMajorityOfTheNewHosts` and `TestRevocationOfDeadOldHostsCompletesATakeover` guard the availability.
