package continuity

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/budget"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// stubLedger has published batch 100. Every batch has the time 1.
type stubLedger struct{ readErr error }

func (*stubLedger) TakenBatch() uint64 { return 100 }

func (l *stubLedger) ReadBatchTime(_ uint64, _ ledgerrpc.ClientID, done func(*ledgerrpc.Reply, error)) {
	done(&ledgerrpc.Reply{TimeMS: 1}, l.readErr)
}

func TestUnreadableBatchDelaysASessionOnlyBrieflyAndIsComparedLater(t *testing.T) {
	cluster := sessiontest.NewHarness(t, 1)
	environment := cluster.Environment
	client, _ := cluster.OpenSession()
	ledger := &stubLedger{readErr: errors.New("the store does not answer")}
	checker := New(environment, protocoltest.NewNetwork(protocoltest.NewGenesis()), ledger, budget.NewScheduler(environment))
	resumeCount := 0
	checker.CheckSession(client, &kiwarav1.SeenCut{Batch: 50, TimeMs: 2}, func() { resumeCount++ })
	cluster.RunFor(maxWait / 2)
	require.Zero(t, resumeCount)
	cluster.RunFor(maxWait)
	require.Equal(t, 1, resumeCount)
	require.False(t, client.IsClosed())

	ledger.readErr = nil
	cluster.RunFor(5 * time.Second)
	require.Equal(t, 1, resumeCount)
	require.True(t, client.IsClosed())
}

func TestGatewayThatOutlivesARestoreFails(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	certifyResult := func(header protocol.ResultHeader) *protocol.ResultCertificate {
		certificate := &protocol.ResultCertificate{Header: header}
		for signer := range network.Quorum() {
			require.NoError(t, certificate.Signatures.Sign(network, protocoltest.DeriveKey("matcher", signer), header.Batch, header.Digest(network)))
		}
		return certificate
	}
	checker, first := New(nil, network, &stubLedger{}, nil), certifyResult(protocol.ResultHeader{Batch: 1})
	require.NoError(t, checker.HandlePublication(first))
	require.NoError(t, checker.HandlePublication(certifyResult(protocol.ResultHeader{Batch: 2, Previous: first.Header.Digest(network)})))
	require.ErrorContains(t, checker.HandlePublication(certifyResult(protocol.ResultHeader{Batch: 3})), "batch 3 does not follow the certified batch 2")
	require.NoError(t, checker.HandlePublication(&protocol.ResultCertificate{Header: protocol.ResultHeader{Batch: 4}}), "a ledger node's word ends no gateway")
}
