package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/wspool"
)

func TestOnlyTheFirstConnectionsOfATraderAreInTheForeground(t *testing.T) {
	trader := session.Party{Owner: &session.Owner{}}
	isForeground := func(connection *output, party session.Party) bool {
		connection.updatePriority(party)
		return connection.foregroundOwner != nil
	}
	var connections []*output
	for index := range maxForegroundConnections + 1 {
		connections = append(connections, &output{socket: &wspool.Connection{}})
		require.False(t, isForeground(connections[index], session.Party{Owner: &session.Owner{}, IsAnonymous: true}))
		require.Equal(t, index < maxForegroundConnections, isForeground(connections[index], trader))
	}
	require.True(t, isForeground(&output{socket: &wspool.Connection{}}, session.Party{Owner: &session.Owner{}}))

	require.True(t, isForeground(connections[0], trader))
	connections[0].releasePriority()
	require.True(t, isForeground(connections[maxForegroundConnections], trader))
	require.EqualValues(t, maxForegroundConnections, trader.Owner.ForegroundCount.Load())
}
