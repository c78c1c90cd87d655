package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestClientGetsOnlyTheKindsThatItKnows(t *testing.T) {
	isExcluded := func(kind, lastKind protocol.RecordKind) bool { return GetUnknownKinds(uint32(lastKind))>>kind&1 == 1 }
	require.False(t, isExcluded(protocol.RecordPosting, 0))
	require.True(t, isExcluded(protocol.RecordMovement, 0))
	require.False(t, isExcluded(protocol.RecordMovement, protocol.RecordMovement))
	require.True(t, isExcluded(protocol.RecordLimitChanged, protocol.RecordMovement))
	require.Zero(t, GetUnknownKinds(uint32(protocol.GetLastRecordKind())))
}
