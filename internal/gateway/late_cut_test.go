package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestMissIsExcusedIfItsChunkIsCutLongAfterADisruption(t *testing.T) {
	s := startMissScenario(t)
	s.Intercept = func(packet *nodetest.Packet) bool { return packet.Kind != node.KindChunk }
	sealed := s.trader.sealBuy(1)
	sealed.ExpiryBatch += 25
	sealed.id = sealed.Sign(s.Network, gatewaytest.DeriveTraderKey(1))
	s.trader.submitEnvelope(sealed)
	s.RunFor(50 * time.Millisecond)
	s.pauseGateway()
	s.disconnectTrader()
	s.RunFor(2500 * time.Millisecond)
	s.Intercept = nil
	require.Equal(t, kiwarav1.OutcomeStatus_OUTCOME_STATUS_UNREVEALED, s.observer.waitForOutcome(sealed).Status)
	require.Zero(t, getCounter(s.Cluster, "attested_misses"))
}

func TestMultiSiteNetworkAnnouncesNoDeadline(t *testing.T) {
	var multiSite protocol.Parameters
	multiSite.SetMultiSiteTiming()
	for viewTimeoutMS, isAnnounced := range map[int]bool{100: true, multiSite.ViewTimeoutMS: false} {
		cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.ViewTimeoutMS = viewTimeoutMS })
		require.Equal(t, isAnnounced, connectClient(t, cluster, 0, 1).hello.Progress.NextCut != nil)
	}
}
