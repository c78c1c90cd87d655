package matching

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestLongCurvesKeepBothEnds(t *testing.T) {
	curve := convertToCurve(slices.Repeat([]protocol.Level{{Quantity: 1}}, 100))
	require.Len(t, curve, protocol.MaxCurvePoints)
	require.Equal(t, []int64{1, 100}, []int64{curve[0].Quantity, curve[len(curve)-1].Quantity})
}
