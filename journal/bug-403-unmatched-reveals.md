# Bug 403: reveals that open nothing bypassed credit and quota

**Found by** an independent stress test of the gateway.

**Symptom.** One trader without any envelope wrote 34 MiB/s to every matcher's disk, also with escrow. Seventeen traders could use up a gateway's bytes for such reveals, so that another trader's failover ended `unrevealed`.

**Cause.** A gateway cannot match a reveal whose envelope another gateway carried, so it forwards it from a pool. The pool ignored the reveal mode and the quota, and each trader could take half of what was left.

**Fix.** Reveals for a batch that is known to be escrowed are dropped. A trader's unmatched reveals are bounded by what its quota could open. A quarter of the pool is divided equally between the gateway's traders, so no number of others can take a trader's part.
The quota alone would have passed the reproduction, but 30 traders would still have emptied the pool.

**Cost and limits.** One trader's failover gets 6 MiB of the default pool plus its part, instead of 8 MiB. With 40,000 traders at one gateway, the guaranteed part is about 100 bytes, and the rest still goes to whoever comes first.
Under rules 1 and 2 it knows no quotas. A faulty gateway can still send reveal chunks under escrow (bug 416).

**An independent attempt to break it** showed that a standby's quota could be out of date, so that a raised quota dropped valid reveals. The bound now applies only to a quota that was read in the last 2 s, and an excess reads it again
(`TestQuotaThatWasRaisedAfterAStandbysLoginDropsNoReveal`).

**Tests.** `TestRevealsForAnEscrowBatchAreDropped` and `TestUnmatchedRevealsAreBoundedByTheQuota` (7.4 MB forwarded without the fix), and `TestOtherTradersCannotUseUpATradersUnreservedBytes`.

## Large reveals

**Symptom.** With 512 traders at a gateway, 26 of them still displaced a reveal of 1,024 orders, whose miss the first gateway attested. A forwarded byte cannot be taken back, so no division of the pool helps without knowing who was admitted.

**Fix.** A reveal that the pool refuses is held, and the gateway asks every matcher for the batch's admitted bytes per trader and gateway. Once f + 1 replies are equal, each trader of another gateway may reveal that much,
from the bytes that this gateway's own envelopes have not reserved (up to 48 MiB by default). A trader without an envelope gets none of them. No client, signed format or rule changes.

| Rejected by reasoning | Why |
|---|---|
| The client sends its acknowledgment with the reveal | Clients of 0.4.0 stay exposed |
| The matchers list each commitment | Five times the bytes per entry and an entry per envelope, for no gain: an admitted trader can commit to any bytes |
| The first gateway does not attest a trader that has left, or the second reports what it dropped | The order is still lost, and a withholder can cause either |

**Cost and limits.** Nothing is sent until the pool refuses a reveal. Then that reveal waits for a round trip to the matchers, each of which sends 9 bytes per trader once per batch, and a gateway holds up to `gateway_reveal_bytes` more.
Both the held and the admitted bytes are divided max-min fairly between the traders that use them. So a reveal of 16 KiB can still be evicted, but only if about 3,000 traders each have as much waiting during that round trip.
Until f + 1 matchers are upgraded, held reveals are dropped when their batch settles, as they were at once before.

**Tests.** `TestOtherTradersCannotDisplaceALargeReveal` now runs on a cluster with two lying matchers, and fails if refused reveals are dropped. On real processes, the case failed once before the fix and passed twice with it.

## Reveals that fill the pool in advance

**Cause.** Reveals for a batch that is not cut yet share the pool, so colluders could fill it at leisure, and the next eviction took a large reveal that had just arrived.

**Fix.** An eviction spares the newest eighth of the pool. The fair share is the same, so it evicts nothing that it kept before. A reveal is now lost only if it exceeds that share and 8 MiB more (by default) are held
between its arrival and the matchers' replies. That wait is a round trip, plus the time by which this gateway learns of the cut late.

**Cost.** Evictions can be twice as frequent. **Test:** `TestEarlierOpeningsCannotEvictALargeHeldOpening`. It was not run on real processes.

## A flood during the wait for the matchers

**Cause.** Until the replies, the gateway cannot tell the reveals apart, and its memory is bounded. So no order of eviction saves a large reveal, and an eviction was silent and final.

**Fix.** The client still has the reveal. The gateway remembers the connections that lost one, and sends each a `RevealRetry` once the matchers have replied. Both SDKs then send that batch's reveals again.
Those are decided at once, against the trader's own admitted bytes, so no flood can evict them. A copy of a reveal that has used those bytes is dropped without using more.

Excusing the miss was rejected, because the order would still be lost. Pausing all reads while the pool is full would let the colluders delay every other reveal.

**Cost.** One new message, which clients of 0.4.0 ignore, and which is sent only after an eviction. An evicted reveal needs one more round trip to its client within the window.
An SDK repeats a reveal once per gateway or connection, so a faulty gateway cannot multiply its output.

**Tests.** `TestEvictedRevealsAreRequestedAgain`, `TestRevealRetryRepeatsOnlyTheAcknowledgedRevealsOfItsBatchOnce` and "a RevealRetry repeats the reveals of its batch once".
On real processes, 300 traders flooded a pool of 1 MiB while the matchers were paused for 0.2 s, and a scripted client revealed 1,024 orders through that gateway.
In one run each, the envelope ended `unrevealed` before the fix, `applied` with it, and `unrevealed` if the client ignored the message.

**Left** at that time, and decided [below](#one-rule-instead-of-three):

- A client that ignores the message is as exposed as before (`TestFloodEvictsNoRevealOfAClientThatDoesNotRetry`). It sends a reveal once per connection and without a proof, so the cause above applies to it.
  Closing its connection would make it resend, but at another gateway, which the same traders can flood.
- The other gateways can admit more than one gateway may forward, since `gateway_reveal_bytes` bounds each gateway's chunks. About 500,000 admitted slots in one batch use up the default, and the largest traders are then limited
  (`TestAdmissionsOfManyTradersLeaveRoomForALargeReveal`). Any of them may be failing over. Reserving for all of them would divide every gateway's capacity by the number of gateways, and was not built.
- The second gateway's own admitted envelopes can reserve all of its bytes, which leaves a failover almost none (`TestAdmittedEnvelopesLeaveAnAllowanceForAFailover`). That takes the same 500,000 slots, but only 64 default quotas.
  On real processes, 96 traders did it with 512 cancel-only envelopes in one run. Those reservations cannot be taken back, so a fix must lower every gateway's credit ceiling. It was not built.

The `RevealRetry` was run on real processes only with reveal windows of seconds, not with the default. Bugs 1095 to 1098 were found in this fix.

## One rule instead of three

**Cause of the rest.** A quarter of each gateway's bytes went to whoever came first, before the matchers were asked, and could not be taken back. The admissions got only what the gateway's own envelopes had left, which 64 default quotas reduced to nothing.

**Fix.** That quarter now belongs to the admissions, and every reveal without a commitment waits for them. This deletes the pool with its equal and shared parts, the count of traders, the bound by quota with its refresh, and the log of forwarded commitments.
A trader without an admitted envelope gets no byte forwarded, and a failover's share never depends on what others send. Displacing 16 KiB takes over 1,000 traders with admitted envelopes, instead of 64.

The lookup was a rare fallback, and had three gaps that mattered once every failover needs it:

- Matchers served a batch for two cuts, but a window lasts longer after an outage. They now serve it until its close.
- A request that a broken link lost was never repeated. It is now sent again on reconnection.
- A restarted gateway excluded its own entries, although it no longer has their commitments.

**Cost.** A failover's first reveals wait for one round trip to the matchers. One trader can now make a gateway ask in every batch, which costs each matcher 9 bytes per admitted trader; that took a dozen before.
A wrong opening of the gateway's own envelope is dropped, so it no longer ends the window early. Its miss is attested like any other.

**Tests.** `TestAdmittedEnvelopesLeaveAnAllowanceForAFailover` was expected to fail before, and `TestNoRevealOfATraderWithoutAnEnvelopeIsForwarded` replaces the test of the quota.
`TestAdmissionsAreServedUntilTheirBatchIsClosed`, `TestLostAdmissionsRequestIsRepeatedOnReconnection` and `TestRestartedGatewayForwardsTheRevealsOfItsPreviousProcess` cover the three gaps.

**What is inherent.** Let a gateway forward at most B bytes within a window, and let the gateways together admit k traders whose reveals exceed B. If all k fail over to one gateway, it must drop some reveal.
Take one whose reveal is dropped. In another execution only that trader is honest, and the others send the same bytes on purpose. Every node receives the same messages in both, so an honest trader's reveal is dropped.
Its first gateway sees a closed connection and no reveal, as from a withholder, and attests it. The only way out is that all gateways together admit no more than B, so that a second gateway adds no capacity.
Otherwise the best possible guarantee is the max-min fair share, which is the present rule. `TestAdmissionsOfManyTradersLeaveRoomForALargeReveal` shows that limit.

A client that ignores `RevealRetry` sends its reveal once, without a proof. While the gateway waits for the matchers, it has bounded memory and cannot tell that reveal from a flood's. `TestFloodEvictsNoRevealOfAClientThatDoesNotRetry` shows that limit.
