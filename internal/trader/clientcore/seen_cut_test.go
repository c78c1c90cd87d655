package clientcore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func encodeResultCertificate(batch uint64, timeMS int64) []byte {
	header := protocol.ResultHeader{Batch: batch, TimeMS: timeMS}
	certificate := protocol.ResultCertificate{Header: header, Signatures: protocoltest.SignQuorum(testNetwork, batch, header.Digest(testNetwork))}
	return certificate.Append(nil)
}

func newContradiction(certificate []byte) *kiwarav1.ServerMessage {
	return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Error{Error: &kiwarav1.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST, Certificate: certificate}}}
}

func TestClientStopsOnlyOnACertificateThatContradictsItsSeenCut(t *testing.T) {
	seen := SeenCut{Batch: startBatch - 10, TimeMS: 5000}
	contradicting := encodeResultCertificate(seen.Batch, seen.TimeMS+1)
	forged := append([]byte(nil), contradicting...)
	forged[len(forged)-1] ^= 1
	for _, certificate := range [][]byte{nil, forged, encodeResultCertificate(seen.Batch, seen.TimeMS), encodeResultCertificate(seen.Batch+1, 1)} {
		h := newHarness(t, Config{SeenCut: seen})
		connection := h.testConnection
		h.deliverMessages(newContradiction(certificate))
		require.True(t, connection.isClosed)
		require.NoError(t, h.core.Err())
	}
	h := newHarness(t, Config{SeenCut: seen})
	h.deliverMessages(newContradiction(contradicting))
	require.ErrorContains(t, h.core.Err(), fmt.Sprintf("batch %d was lost", seen.Batch))
}

func TestHelloOfAnotherChainDoesNotReplaceTheSeenCut(t *testing.T) {
	seen := SeenCut{Batch: startBatch - 10, TimeMS: 5000}
	h := dialHarness(t, Config{SeenCut: seen, DisableStandby: true}, 0)
	hello := &kiwarav1.Hello{NetworkId: testNetwork.ID[:], Challenge: make([]byte, 32), Progress: h.newCertifiedProgress(startBatch)}
	h.deliverMessages(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Hello{Hello: hello}})
	sent := h.listSent()[0].GetGetProgress().GetSeenCut()
	require.Equal(t, seen, SeenCut{sent.GetBatch(), sent.GetTimeMs()})
	require.Equal(t, seen, h.core.GetSeenCut())
	h.confirmSubscription()
	require.EqualValues(t, startBatch, h.core.GetSeenCut().Batch)
}

func TestClientStopsAtAnEarlierCutWithALaterTime(t *testing.T) {
	h := newHarness(t, Config{})
	seen := h.core.GetSeenCut()
	deliverCut := func(timeMS int64) {
		certificate := certifyHeader(protocol.CutHeader{Batch: seen.Batch - 5, TimeMS: timeMS})
		h.deliverMessages(newProgress(0, &kiwarav1.Progress{CutCertificate: certificate.Append(nil)}))
	}
	deliverCut(seen.TimeMS)
	require.NoError(t, h.core.Err(), "a lagging gateway contradicts nothing")
	deliverCut(seen.TimeMS + 1)
	require.ErrorContains(t, h.core.Err(), fmt.Sprintf("batch %d was lost", seen.Batch))
}
