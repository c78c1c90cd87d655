package matcher

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// admissionsRecorder is a node.Environment that can only send protocol.Admissions.
type admissionsRecorder struct {
	node.Environment
	batches []uint64
}

func (r *admissionsRecorder) Send(_ node.ID, message node.Message) {
	r.batches = append(r.batches, binary.BigEndian.Uint64(message.Payload))
}

func TestLaggingMatcherAnswersEveryAdmissionsRequestOnce(t *testing.T) {
	server, recorder, network := &admissionsServer{}, &admissionsRecorder{}, protocoltest.NewNetwork(protocoltest.NewGenesis())
	requestBatch := func(batch uint64) {
		require.NoError(t, server.handleRequest(recorder, 0, binary.BigEndian.AppendUint64(nil, batch)))
	}
	for batch := range uint64(2 * maxWaitingAdmissionsRequests) {
		requestBatch(1000 + batch)
	}
	for _, batch := range []uint64{1, 2, 2, 3} {
		requestBatch(batch)
	}
	require.Len(t, server.requestedBatches[0], maxWaitingAdmissionsRequests)
	for batch := range uint64(4) {
		server.addCut(recorder, network, &verdict.Cut{Header: protocol.CutHeader{Batch: batch + 1}})
	}
	require.Equal(t, []uint64{1, 2, 3}, recorder.batches)
}
