package matcher

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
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
	server, recorder := &admissionsServer{}, &admissionsRecorder{}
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
		server.addCut(recorder, &verdict.Cut{Header: protocol.CutHeader{Batch: batch + 1}}, 0)
	}
	require.Equal(t, []uint64{1, 2, 3}, recorder.batches)
}

// A reveal window lasts for many cuts after an outage.
func TestAdmissionsAreServedUntilTheirBatchIsClosed(t *testing.T) {
	const cutCount, closedBatch = 10, 2
	server, recorder := &admissionsServer{}, &admissionsRecorder{}
	for batch := range uint64(cutCount) {
		server.addCut(recorder, &verdict.Cut{Header: protocol.CutHeader{Batch: batch + 1}}, min(batch, closedBatch))
	}
	for _, batch := range []uint64{closedBatch, closedBatch + 1} {
		require.NoError(t, server.handleRequest(recorder, 0, binary.BigEndian.AppendUint64(nil, batch)))
	}
	require.Equal(t, []uint64{closedBatch + 1}, recorder.batches)
}
