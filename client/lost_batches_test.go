package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestExpiryKeepsTheCauseOfALostBatch(t *testing.T) {
	envelope := &clientcore.Envelope{Status: StatusExpired, Verdict: protocol.Verdict{Code: protocol.VerdictAdmitted}}
	envelope.Err = &Error{Code: kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST}
	submission := &Submission{envelope: envelope}
	require.True(t, IsBatchLost(submission.buildError()), "%v", submission.buildError())

	envelope.Verdict.Code, envelope.Err = protocol.VerdictUnknownKey, nil
	require.ErrorContains(t, submission.buildError(), "the last verdict was unknown_key")
}

func TestPageCursorSkipsLostBatches(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	protocoltest.Amend(network, 451, protocol.Recovery{LastBatch: 70}.Change())
	for batch, expected := range map[uint64][2]uint64{0: {0, 0}, 70: {70, 70}, 71: {451, 70}, 450: {451, 70}, 451: {451, 451}} {
		require.Equal(t, expected, [2]uint64{skipLostBatches(network, batch, false), skipLostBatches(network, batch, true)}, batch)
	}
}
