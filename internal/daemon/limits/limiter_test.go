package limits

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/metrics"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const unknownKind = 250

// receiver is a Limiter and its Loop, in virtual time.
type receiver struct {
	*Limiter
	t *testing.T
	// responseBytes are sent for each handled message.
	responseBytes int
	// handlerDuration passes in each handler.
	handlerDuration time.Duration
	connections     chan bool

	mutex         sync.Mutex
	handledCounts map[node.Kind]int
}

type recordingLoop struct{ *receiver }

func (r recordingLoop) DeliverConnection(_ node.ID, connected bool) { r.connections <- connected }

func (r recordingLoop) DeliverMessage(from node.ID, message node.Message, onHandled func()) {
	r.mutex.Lock()
	r.handledCounts[message.Kind]++
	r.mutex.Unlock()
	if service := r.rows[r.getRoute(from, message.Kind)].Service; service != nil {
		r.RecordSent(from, node.Message{Kind: service.Responses[0], Payload: make([]byte, r.responseBytes)})
	}
	time.Sleep(r.handlerDuration)
	onHandled()
}

func runReceiver(t *testing.T, role node.Role, test func(r *receiver)) {
	synctest.Test(t, func(t *testing.T) {
		r := &receiver{t: t, connections: make(chan bool, 8), handledCounts: map[node.Kind]int{}, Limiter: New(Config{
			Role: role, Parameters: new(protocol.DefaultParameters()), MatcherCount: 7, MaxFaulty: 2, Logger: slog.New(slog.DiscardHandler), Metrics: metrics.NewRegistry(),
		})}
		r.SetLoop(recordingLoop{r})
		test(r)
	})
}

// admit returns whether one frame is read, and how long it waited.
func (r *receiver) admit(from node.ID, kind node.Kind, byteCount int) (bool, time.Duration) {
	startTime := time.Now()
	shouldRead, err := r.AdmitFrame(r.t.Context(), from, kind, byteCount)
	require.NoError(r.t, err)
	return shouldRead, time.Since(startTime)
}

func (r *receiver) requireReadAtOnce(from node.ID, kind node.Kind, byteCount int) {
	shouldRead, delay := r.admit(from, kind, byteCount)
	require.True(r.t, shouldRead)
	require.Zero(r.t, delay)
}

// flood offers the kinds in turn for intervalCount intervals, and returns the number of frames that were taken.
func (r *receiver) flood(from node.ID, intervalCount, byteCount int, kinds ...node.Kind) (frameCount int) {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Duration(intervalCount)*r.getInterval())
	defer cancel()
	for ; ; frameCount++ {
		if _, err := r.AdmitFrame(ctx, from, kinds[frameCount%len(kinds)], byteCount); err != nil {
			return frameCount
		}
	}
}

// expireStartAllowance sends heartbeats until staleResponseBytes no longer applies to from's next frame.
func (r *receiver) expireStartAllowance(from node.ID) {
	for range 2 {
		r.admit(from, unknownKind, 0)
		time.Sleep(expectationPeriod)
	}
}

func TestEveryRowBoundsAFlood(t *testing.T) {
	const intervalCount = 10
	for route, row := range NewTable(new(protocol.DefaultParameters())) {
		rate := row.Rate
		if rate == (Rate{}) {
			rate = DiscardRate
		}
		if route.From == node.RoleMatcher {
			rate.Count = min(rate.Count, MatcherRate.Count)
		}
		runReceiver(t, route.To, func(r *receiver) {
			smallCount := r.flood(node.ID{Role: route.From}, intervalCount, 1, route.Kind)
			require.InDelta(t, (intervalCount+burstIntervals)*rate.Count, smallCount, float64(rate.Count), "%+v", route)
			if row.MaxBytes > SmallMessageBytes {
				r.expireStartAllowance(node.ID{Role: route.From, Index: 1})
				largeCount := r.flood(node.ID{Role: route.From, Index: 1}, intervalCount, row.MaxBytes, route.Kind)
				require.LessOrEqual(t, (largeCount-1)*row.MaxBytes, (intervalCount+burstIntervals)*rate.Bytes, "%+v", route)
			}
			require.Empty(t, r.ListSuspended())
			r.requireReadAtOnce(node.ID{Role: route.From, Index: 2}, node.KindAmendments, 1)
		})
	}
}

func TestKindsOfAMatcherShareOneTotal(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		frameCount := r.flood(node.Matcher(0), 10, 1, peers.KindVectorRequest, peers.KindChunkRequest, peers.KindConsensus)
		require.InDelta(t, (10+burstIntervals)*MatcherRate.Count, frameCount, 10)
	})
}

func TestResponseIsReadOncePerRequest(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		r.RecordSent(node.Matcher(0), node.Message{Kind: peers.KindSnapshotRequest})
		shouldRead, _ := r.admit(node.Matcher(1), peers.KindSnapshotPart, miB)
		require.False(t, shouldRead, "another peer was asked")
		time.Sleep(time.Hour) // A pause of this process.
		r.requireReadAtOnce(node.Matcher(0), peers.KindSnapshotPart, miB)
		shouldRead, _ = r.admit(node.Matcher(0), peers.KindSnapshotPart, 1)
		require.False(t, shouldRead)
		require.Empty(t, r.ListSuspended())
	})
}

func TestResponsesToThePreviousProcessDelayNothing(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		for range staleResponseBytes / miB {
			shouldRead, delay := r.admit(node.Matcher(0), peers.KindSnapshotPart, miB)
			require.False(t, shouldRead)
			require.Zero(t, delay)
		}
		r.requireReadAtOnce(node.Matcher(0), peers.KindShares, 64*kiB)
		r.DeliverConnection(node.Matcher(0), true)
		require.True(t, r.AdmitConnection(node.Matcher(0)))
		_, delay := r.admit(node.Matcher(0), peers.KindSnapshotPart, miB)
		require.Greater(t, delay, time.Second, "a new connection renewed the allowance")
	})
}

func TestExpectationsExpire(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		r.ExpectMessages(node.Matcher(0), node.KindChunk, 1000, 1000*miB)
		for range 2 {
			r.requireReadAtOnce(node.Matcher(0), node.KindChunk, miB)
			time.Sleep(responsePeriod)
		}
		shouldRead, _ := r.admit(node.Matcher(0), node.KindChunk, miB)
		require.False(t, shouldRead)
	})
}

func TestLargestBatchesAreNeverDelayed(t *testing.T) {
	runReceiver(t, node.RoleLedger, func(r *receiver) {
		r.RecordSent(node.Matcher(0), ledgerrpc.Fetch{Batch: 1, Shards: []int{0}}.Message())
		for range 400 {
			r.RecordSent(node.Matcher(0), ledgerrpc.Progress{Subscribed: true}.Message())
			r.requireReadAtOnce(node.Matcher(0), ledgerrpc.KindEntry, node.MaxPayloadBytes)
			r.requireReadAtOnce(node.Matcher(0), ledgerrpc.KindEntry, SmallMessageBytes)
			r.ExpectMessages(node.Matcher(0), ledgerrpc.KindEntry, 1, 3*node.MaxPayloadBytes)
			time.Sleep(r.getInterval())
		}
	})
}

func TestLargeSlicesAreReadOnlyFromASolicitedMatcher(t *testing.T) {
	runReceiver(t, node.RoleLedger, func(r *receiver) {
		r.RecordSent(node.Matcher(0), ledgerrpc.Progress{}.Message())
		r.RecordSent(node.Matcher(0), ledgerrpc.Fetch{Batch: 1}.Message())
		r.ExpectMessages(node.Matcher(0), ledgerrpc.KindEntry, 1, miB)
		shouldRead, _ := r.admit(node.Matcher(0), ledgerrpc.KindEntry, miB)
		require.False(t, shouldRead)
		r.requireReadAtOnce(node.Matcher(0), ledgerrpc.KindEntry, attachedEntryBytes)

		r.RecordSent(node.Matcher(0), ledgerrpc.Fetch{Batch: 1, Shards: []int{0}}.Message())
		r.requireReadAtOnce(node.Matcher(0), ledgerrpc.KindEntry, node.MaxPayloadBytes)
		r.requireReadAtOnce(node.Matcher(0), ledgerrpc.KindEntry, attachedEntryBytes)
	})
}

func TestFetchedBacklogOfSlicesIsReadAtOnce(t *testing.T) {
	runReceiver(t, node.RoleLedger, func(r *receiver) {
		r.RecordSent(node.Matcher(0), ledgerrpc.Fetch{Batch: 1, Shards: []int{0}}.Message())
		for range node.MaxPayloadBytes / miB {
			r.requireReadAtOnce(node.Matcher(0), ledgerrpc.KindEntry, miB)
		}
		require.Zero(t, r.flood(node.Matcher(0), 1, miB, ledgerrpc.KindEntry))
	})
}

func TestPushFarAboveTheExpectedSizeWaitsForItsBatch(t *testing.T) {
	runReceiver(t, node.RoleLedger, func(r *receiver) {
		for matcher := range 2 {
			r.RecordSent(node.Matcher(matcher), ledgerrpc.Progress{Subscribed: true}.Message())
		}
		r.requireReadAtOnce(node.Matcher(0), ledgerrpc.KindEntry, surgeBytes)
		time.AfterFunc(time.Second, func() { r.ExpectMessages(node.Matcher(1), ledgerrpc.KindEntry, 1, 2*surgeBytes) })
		shouldRead, delay := r.admit(node.Matcher(1), ledgerrpc.KindEntry, 2*surgeBytes)
		require.True(t, shouldRead)
		require.InDelta(t, time.Second+maxPollDelay/2, delay, float64(maxPollDelay/2))
	})
}

func TestPartsOfTheLargestVectorsAreNeverDelayed(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		const partCount, partBytes = 64, 256 * kiB
		for range 100 {
			r.ExpectMessages(node.Matcher(0), peers.KindShares, 0, partCount*partBytes)
			for range partCount {
				r.requireReadAtOnce(node.Matcher(0), peers.KindShares, partBytes)
			}
			time.Sleep(r.getInterval())
		}
	})
}

func TestDelayedMatchersAreBypassedWhileAQuorumRemains(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		for matcher := 1; matcher < 7; matcher++ {
			r.DeliverConnection(node.Matcher(matcher), true)
			require.True(t, <-r.connections)
		}
		r.DeliverConnection(node.Matcher(6), false)
		require.False(t, <-r.connections)
		r.flood(node.Matcher(1), 2, miB, peers.KindConsensus)
		require.False(t, <-r.connections)
		r.requireReadAtOnce(node.Matcher(1), peers.KindConsensus, SmallMessageBytes)
		r.flood(node.Matcher(2), 2, miB, peers.KindConsensus)
		require.Empty(t, r.connections, "f matchers are unusable already")
		time.Sleep(bypassDuration)
		require.True(t, <-r.connections)
	})
}

func TestBacklogFromAStallOfTheReceiverIsReadAtOnce(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		const intervalCount = 100
		r.handlerDuration = intervalCount * r.getInterval()
		require.NoError(t, r.DeliverMessage(r.t.Context(), node.Matcher(0), node.Message{Kind: peers.KindReport}))
		for range 2 * intervalCount {
			r.requireReadAtOnce(node.Matcher(0), peers.KindDealing, 2*kiB)
			r.requireReadAtOnce(node.Matcher(0), peers.KindReport, kiB)
		}
	})
}

func TestUnreadFrameOfAClosedConnectionCostsNothing(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		require.Zero(t, r.flood(node.Matcher(0), 1, manifestBytes, peers.KindAttestation))
		r.requireReadAtOnce(node.Matcher(0), peers.KindAttestation, 64*kiB)
	})
}

func TestUnknownKindIsDiscardedWithoutSuspension(t *testing.T) {
	runReceiver(t, node.RoleGateway, func(r *receiver) {
		shouldRead, _ := r.admit(node.Matcher(0), unknownKind, miB)
		require.False(t, shouldRead)
		require.Empty(t, r.ListSuspended())
	})
}

func TestOversizedMessageSuspendsItsSender(t *testing.T) {
	runReceiver(t, node.RoleGateway, func(r *receiver) {
		shouldRead, _ := r.admit(node.Matcher(0), node.KindSubkeyResponses, 65537)
		require.False(t, shouldRead)
		require.ErrorContains(t, r.ListSuspended()[node.Matcher(0)], "has 65537 bytes, expected at most 65536")
		_, delay := r.admit(node.Matcher(0), node.KindDispute, 1)
		require.GreaterOrEqual(t, delay, suspendedReadInterval)
		require.Less(t, delay, suspendedReadInterval+maxPollDelay)
	})
}

func TestSuspensionsGrowAndSpareAQuorum(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		cause := errors.New("invalid")
		for _, duration := range []time.Duration{minSuspension, 2 * minSuspension, 4 * minSuspension} {
			for _, peer := range []node.ID{node.Matcher(0), node.Matcher(1), node.Matcher(2), node.Gateway(0), node.Matcher(0)} {
				r.SuspendPeer(peer, cause)
			}
			time.Sleep(duration - time.Millisecond)
			require.Equal(t, map[node.ID]error{node.Matcher(0): cause, node.Matcher(1): cause, node.Gateway(0): cause}, r.ListSuspended())
			time.Sleep(time.Millisecond)
			require.Empty(t, r.ListSuspended())
		}
	})
}

func TestSuspendedPeerCountsAsDisconnected(t *testing.T) {
	runReceiver(t, node.RoleLedger, func(r *receiver) {
		startTime := time.Now()
		r.DeliverConnection(node.Matcher(0), true)
		require.False(t, r.IsPeerSuspended(node.Matcher(0)))
		r.SuspendPeer(node.Matcher(0), errors.New("invalid"))
		require.True(t, r.IsPeerSuspended(node.Matcher(0)))
		r.DeliverConnection(node.Matcher(0), false)
		require.False(t, r.IsPeerSuspended(node.Matcher(0)))
		r.DeliverConnection(node.Matcher(0), true)
		require.Equal(t, []bool{true, false, true}, []bool{<-r.connections, <-r.connections, <-r.connections})
		require.Equal(t, minSuspension, time.Since(startTime))
	})
}

func TestRequestsWaitForTheirResponsesButOtherMessagesDoNot(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		deliver := func(from node.ID, kind node.Kind, byteCount int) {
			require.NoError(t, r.DeliverMessage(r.t.Context(), from, node.Message{Kind: kind, Payload: make([]byte, byteCount)}))
			synctest.Wait()
		}
		r.responseBytes = 64 * kiB
		for range 100 {
			deliver(node.Matcher(0), peers.KindChunkRequest, 1)
		}
		require.Equal(t, 2, r.handledCounts[peers.KindChunkRequest], "the burst covers one response")
		for _, kind := range []node.Kind{peers.KindReport, peers.KindSnapshotRequest} {
			deliver(node.Matcher(0), kind, 1)
			require.Equal(t, 1, r.handledCounts[kind])
		}

		r.RecordChunks(200 * miB)
		time.Sleep(time.Hour)
		synctest.Wait()
		require.Equal(t, 100, r.handledCounts[peers.KindChunkRequest], "the load raises the limit")
		r.RecordSnapshot(0)
		for range 100 {
			deliver(node.Matcher(0), peers.KindChunkRequest, 1)
		}
		require.Equal(t, 200, r.handledCounts[peers.KindChunkRequest], "the chunks since the previous snapshot count for any time")
	})
}

func TestDebtStopsAQueueOnlyForMaxServiceDelay(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		r.responseBytes = 16 * miB
		for range 3 * maxServiceDelay / time.Second {
			require.NoError(t, r.DeliverMessage(r.t.Context(), node.Matcher(0), node.Message{Kind: peers.KindChunkRequest}))
			time.Sleep(time.Second)
		}
		synctest.Wait()
		require.Equal(t, 3, r.handledCounts[peers.KindChunkRequest])
		r.RecordChunks(maxDebt)
		time.Sleep(maxRequestAge)
	})
}

func TestSnapshotOfAnySizeIsServedInAFixedTime(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		const partCount = 1000
		r.responseBytes = miB
		r.RecordSnapshot(partCount * miB)
		for range partCount {
			require.NoError(t, r.DeliverMessage(r.t.Context(), node.Matcher(0), node.Message{Kind: peers.KindSnapshotRequest}))
			time.Sleep(snapshotServingTime / partCount)
		}
		synctest.Wait()
		require.Equal(t, partCount, r.handledCounts[peers.KindSnapshotRequest])
	})
}

func TestReconnectionsAreLimited(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		for range burstIntervals + 1 {
			require.True(t, r.AdmitConnection(node.Gateway(0)))
		}
		require.False(t, r.AdmitConnection(node.Gateway(0)))
		time.Sleep(r.getInterval())
		require.True(t, r.AdmitConnection(node.Gateway(0)))
	})
}

func TestLargestCutNoticesAreReadAtOnceIfExpected(t *testing.T) {
	runReceiver(t, node.RoleGateway, func(r *receiver) {
		verdictBytes := protocol.MaxVerdictBytes * r.config.Parameters.GatewayBatchEnvelopes
		for range 100 {
			r.ExpectMessages(node.Matcher(0), node.KindCutNotice, 0, verdictBytes)
			time.Sleep(r.getInterval())
			r.requireReadAtOnce(node.Matcher(0), node.KindCutNotice, proofBytes+verdictBytes)
		}
	})
}
