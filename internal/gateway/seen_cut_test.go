package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// sendSeenCut connects with seen, and asks for the catalog as of that batch.
func sendSeenCut(t *testing.T, cluster *gatewaytest.Cluster, seen *kiwarav1.SeenCut) (connected *testClient, queryID uint64) {
	connected = connectClient(t, cluster, 0)
	query := wrapBody(&kiwarav1.GetCatalog{})
	query.MinBatch = seen.Batch
	return connected, connected.sendMessages(wrapBody(&kiwarav1.GetProgress{SeenCut: seen}), query)
}

func readLatestCut(t *testing.T, cluster *gatewaytest.Cluster) *kiwarav1.SeenCut {
	progress := connectClient(t, cluster, 0).callGateway(&kiwarav1.GetProgress{Certificate: true}).GetProgress()
	header := protocol.ReadCutHeader(codec.NewDecoder(progress.CutCertificate))
	return &kiwarav1.SeenCut{Batch: header.Batch, TimeMs: header.TimeMS}
}

func requireContradiction(t *testing.T, cluster *gatewaytest.Cluster, batch uint64) {
	connected, queryID := sendSeenCut(t, cluster, &kiwarav1.SeenCut{Batch: batch, TimeMs: 1})
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST, connected.waitForClose())
	require.Empty(t, connected.replies[queryID], "no query precedes the comparison")
	failure := connected.replies[0][len(connected.replies[0])-1].GetError()
	certificate := protocol.ReadResultCertificate(codec.NewDecoder(failure.Certificate))
	require.NoError(t, certificate.Verify(cluster.Network))
	require.Equal(t, batch, certificate.Header.Batch)
}

func TestGatewayComparesTheSeenCutBeforeAnyQuery(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t)
	seen := readLatestCut(t, cluster)
	requireServed := func() {
		connected, queryID := sendSeenCut(t, cluster, seen)
		require.NotNil(t, connected.waitForReply(queryID).GetCatalog())
	}
	requireServed()
	requireContradiction(t, cluster, seen.Batch+2)
	requireContradiction(t, cluster, seen.Batch)

	// A new process has no cached times.
	cluster.StartGateway(0)
	requireServed()
	requireContradiction(t, cluster, seen.Batch+1)
}
