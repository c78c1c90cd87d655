package query

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/budget"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/platform/handshake"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// An anonymous source without a query in progress should be answered, however many queries of other sources wait.
func TestWaitingQueriesOfOtherSourcesRefuseNoIdleSource(t *testing.T) {
	const heavySourceCount, sessionsPerSource = 80, maxOwnerQueries / kiwarav1.MaxConnectionQueries
	h := sessiontest.NewHarness(t, 2*heavySourceCount*sessionsPerSource)
	ledger := ledgerclient.New(h.Environment, protocoltest.NewFixtureNetwork(), 0, func() {})
	service := NewService(h.Environment, ledger.Reader, budget.NewScheduler(h.Environment), func() *kiwarav1.NetworkStatus { return &kiwarav1.NetworkStatus{} })
	startQueries := func(sourceIndex, queryCount int, minBatch uint64) *sessiontest.Connection {
		client, connection := h.OpenSession()
		client.Source = handshake.ParseSource(fmt.Sprintf("192.0.2.%d:1", sourceIndex))
		for index := range uint64(queryCount) {
			body := &kiwarav1.ClientMessage_GetNetworkStatus{GetNetworkStatus: &kiwarav1.GetNetworkStatus{}}
			service.StartQuery(client, &kiwarav1.ClientMessage{RequestId: index + 1, MinBatch: minBatch, Body: body})
		}
		return connection
	}
	// No batch is published, so a query with a min_batch of 1 waits.
	for sourceIndex := range heavySourceCount {
		for range sessionsPerSource {
			startQueries(sourceIndex, kiwarav1.MaxConnectionQueries, 1)
		}
	}
	connection := startQueries(heavySourceCount, 1, 0)
	h.RunFor(100 * time.Millisecond)
	var frame kiwarav1.ServerFrame
	require.NoError(t, frame.UnmarshalVT(connection.Frame))
	require.Len(t, frame.Messages, 1)
	knownissue.ExpectFailure(t, 412, func(t testing.TB) {
		require.NotNil(t, frame.Messages[0].GetNetworkStatus(), "the reply is %v", frame.Messages[0])
	})
}
