package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestPageCursorSkipsLostBatches(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	protocoltest.Amend(network, 451, protocol.Recovery{LastBatch: 70}.Change())
	for batch, expected := range map[uint64][2]uint64{0: {0, 0}, 70: {70, 70}, 71: {451, 70}, 450: {451, 70}, 451: {451, 451}} {
		require.Equal(t, expected, [2]uint64{skipLostBatches(network, batch, false), skipLostBatches(network, batch, true)}, batch)
	}
}
