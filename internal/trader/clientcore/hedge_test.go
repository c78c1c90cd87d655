package clientcore

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const siteCount = 3

// newThreeSiteNetwork has gateway i at site i mod siteCount.
func newThreeSiteNetwork() *protocol.Network {
	network := testNetwork.Clone()
	network.Gateways, network.Sites = slices.Repeat(network.Gateways, siteCount), map[internode.ID]string{}
	for gateway := range network.Gateways {
		network.Sites[internode.Gateway(gateway)] = fmt.Sprint(gateway % siteCount)
	}
	return network
}

func (h *harness) selectSite(site int) *harness {
	return h.selectConnection(slices.IndexFunc(h.dialed, func(gateway int) bool { return gateway%siteCount == site }))
}

func TestNearestSiteCarriesTheTrafficAndTheNextIsTheStandby(t *testing.T) {
	for nearSite := range siteCount {
		h := dialHarness(t, Config{Network: newThreeSiteNetwork()}, 0)
		require.Len(t, h.dialed, siteCount)
		h.selectSite(nearSite).acceptConnection()
		h.selectSite((nearSite + 1) % siteCount).acceptConnection()
		require.True(t, h.core.IsSetupComplete())
		require.True(t, h.selectSite((nearSite+2)%siteCount).isClosed)
		h.runGateways(time.Minute, map[int]uint64{0: startBatch, 1: startBatch, 2: startBatch})
		require.Equal(t, 1, h.selectSite(nearSite).countCopies(h.submitOperations(1, newPlaceOrder(1))))
		require.Len(t, h.dialed, siteCount)
	}
}

func TestStandbyIsAtAnotherSite(t *testing.T) {
	h := startHarness(t, Config{Network: newThreeSiteNetwork(), Gateways: []int{0, 3, 1, 4}}, 0)
	h.advanceTime(maxFirstStandbyDelay)
	require.Equal(t, []int{0, 1}, h.dialed)
}

func TestClientReturnsToItsSiteAfterAnOutage(t *testing.T) {
	h := startHarness(t, Config{Network: newThreeSiteNetwork(), Gateways: []int{0, 1, 2}}, 0)
	h.advanceTime(maxFirstStandbyDelay)
	h.acceptConnection()
	h.connections[0].HandleDisconnect(io.EOF)
	h.confirmSubscription()
	for len(h.dialed) < 3 {
		h.runGateways(time.Millisecond, map[int]uint64{1: startBatch})
	}
	h.selectConnection(2).acceptConnection()
	for _, isHomeUp := range []bool{false, true} {
		for dialCount := len(h.dialed); len(h.dialed) == dialCount; {
			h.runGateways(time.Millisecond, map[int]uint64{1: startBatch, 2: startBatch})
		}
		require.False(t, h.connections[2].isClosed)
		if h.selectConnection(len(h.dialed) - 1); !isHomeUp {
			h.HandleDisconnect(io.EOF)
		}
	}
	h.acceptConnection()
	require.Equal(t, []int{0, 1, 2, 0, 0}, h.dialed)
	require.Zero(t, h.core.failover.primary.gateway)
	require.True(t, h.connections[2].isClosed)
}

// On distant sites an acknowledgment is often overdue. Those needless probes must not slow a later failover twice.
func TestSlowAcknowledgmentsDelayAFailoverOnlyByTheirOwnTime(t *testing.T) {
	h := newStandbyHarness(t)
	for batch := range uint64(20) {
		envelope := h.submitOperations(1, newPlaceOrder(1))
		h.runGateways(450*time.Millisecond, map[int]uint64{0: startBatch + batch, 1: startBatch + batch})
		h.selectConnection(0).deliverMessages(newVerdicts(startBatch+1+batch, protocol.VerdictOverQuota, envelope))
	}
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.runGateways(800*time.Millisecond, map[int]uint64{1: startBatch + 20})
	require.Equal(t, 1, h.selectConnection(1).countCopies(envelope))
}

func TestSlowAcknowledgmentsOfABusyClientDoNotDelayAFailover(t *testing.T) {
	h := newStandbyHarness(t)
	const batchCount = 20
	previous := h.submitOperations(1, newPlaceOrder(1))
	for batch := range uint64(batchCount) {
		h.runGateways(100*time.Millisecond, map[int]uint64{0: startBatch + batch, 1: startBatch + batch})
		envelope := h.selectConnection(0).submitOperations(1, newPlaceOrder(1))
		h.runGateways(100*time.Millisecond, map[int]uint64{0: startBatch + batch, 1: startBatch + batch})
		h.selectConnection(0).deliverMessages(newVerdicts(startBatch+1+batch, protocol.VerdictOverQuota, previous))
		previous = envelope
	}
	h.runGateways(300*time.Millisecond, map[int]uint64{1: startBatch + batchCount})
	require.Equal(t, 1, h.selectConnection(1).countCopies(previous))
}

func TestOneRetransmittedReplyOfTheStandbyDelaysAFailoverOnlyBriefly(t *testing.T) {
	const retransmissionDelay = 260 * time.Millisecond
	h := newStandbyHarness(t)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	for h.core.failover.standby.probedAt.IsZero() {
		h.advanceTime(time.Millisecond)
	}
	h.advanceTime(retransmissionDelay)
	h.runGateways(backoffStep+2*answerMargin, map[int]uint64{1: startBatch})
	require.Equal(t, 1, h.selectConnection(1).countCopies(envelope))
}

func TestBusyStandbyTakesOverAsSoonAsThePrimaryIsMuchSlower(t *testing.T) {
	const standbyDelay = 20 * time.Millisecond
	h := newStandbyHarness(t)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	for range 350 {
		h.advanceTime(time.Millisecond)
		if probedAt := h.connections[1].Receiver.(*link).probedAt; !probedAt.IsZero() && h.now.Sub(probedAt) >= standbyDelay {
			h.selectConnection(1).answerProgress(startBatch)
		}
	}
	require.Equal(t, 1, h.selectConnection(1).countCopies(envelope))
}

func TestUnansweredDialIsHedged(t *testing.T) {
	h := dialHarness(t, Config{Network: newThreeSiteNetwork(), Gateways: []int{0, 1, 2}, DisableStandby: true}, 0)
	h.advanceTime(2 * hedgeDelay)
	require.Equal(t, []int{0, 1, 2}, h.dialed)
	h.acceptConnection()
	require.True(t, h.core.HasConnected())
	require.True(t, h.connections[0].isClosed && h.connections[1].isClosed)
}

// startQuery returns a catalog query's ID, and the list to which its result is appended.
func (h *harness) startQuery() (requestID uint64, results *[]error) {
	request, results := newCatalogQuery(), new([]error)
	_, err := h.core.Query(request, func(_ *kiwarav1.ServerMessage, err error) { *results = append(*results, err) })
	require.NoError(h.t, err)
	return request.RequestId, results
}

func newCatalogReply(requestID uint64) *kiwarav1.ServerMessage {
	return &kiwarav1.ServerMessage{RequestId: requestID, Body: &kiwarav1.ServerMessage_Catalog{Catalog: &kiwarav1.Catalog{Batch: startBatch}}}
}

func newErrorReply(requestID uint64, code kiwarav1.ErrorCode) *kiwarav1.ServerMessage {
	return &kiwarav1.ServerMessage{RequestId: requestID, Body: &kiwarav1.ServerMessage_Error{Error: &kiwarav1.Error{Code: code}}}
}

func TestOverdueQueryIsHedgedAndMovesTheClient(t *testing.T) {
	h := newStandbyHarness(t)
	requestID, results := h.startQuery()
	h.runGateways(300*time.Millisecond, map[int]uint64{1: startBatch})
	require.Len(t, collectSent(h.selectConnection(1), (*kiwarav1.ClientMessage).GetGetCatalog), 1)
	require.True(t, h.hasSubscribed())
	h.deliverMessages(newCatalogReply(requestID))
	h.selectConnection(0).deliverMessages(newCatalogReply(requestID))
	require.Equal(t, []error{nil}, *results)
}

func TestUnavailableQueryFailsOnlyIfTheStandbyHasNoAnswer(t *testing.T) {
	const unavailable = kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE
	h := newStandbyHarness(t)
	answeredID, answered := h.startQuery()
	failedID, failed := h.startQuery()
	ignoredID, ignored := h.startQuery()
	h.deliverMessages(newErrorReply(answeredID, unavailable), newErrorReply(failedID, unavailable), newErrorReply(ignoredID, unavailable))
	h.selectConnection(1).deliverMessages(newCatalogReply(answeredID), newErrorReply(failedID, overloaded))
	require.Equal(t, []error{nil}, *answered)
	require.ErrorContains(t, (*failed)[0], "unavailable")
	require.Empty(t, *ignored)
	h.runGateways(defaultStallTimeout+maxHeartbeatInterval, map[int]uint64{0: startBatch, 1: startBatch})
	require.ErrorContains(t, (*ignored)[0], "unavailable")
}

func TestStandbyCannotAnswerAQueryThatItWasNotSent(t *testing.T) {
	h := newStandbyHarness(t)
	requestID, results := h.startQuery()
	h.selectConnection(1).deliverMessages(newCatalogReply(requestID))
	require.Empty(t, *results)
}

func TestQueryThatTheStandbyAnsweredKeepsItsSlotAtThePrimary(t *testing.T) {
	h := newStandbyHarness(t)
	var requestIDs []uint64
	for range kiwarav1.MaxConnectionQueries {
		requestID, _ := h.startQuery()
		requestIDs = append(requestIDs, requestID)
	}
	h.runGateways(300*time.Millisecond, map[int]uint64{0: startBatch, 1: startBatch})
	h.selectConnection(1).deliverMessages(newCatalogReply(requestIDs[0]))
	h.startQuery()
	countQueries := func() int { return len(collectSent(h.selectConnection(0), (*kiwarav1.ClientMessage).GetGetCatalog)) }
	require.Equal(t, kiwarav1.MaxConnectionQueries, countQueries())
	h.selectConnection(0).deliverMessages(newCatalogReply(requestIDs[0]))
	require.Equal(t, kiwarav1.MaxConnectionQueries+1, countQueries())
}
