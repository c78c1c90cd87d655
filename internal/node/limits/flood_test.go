package limits

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// TestEveryRowBoundsTheBytesOfANewPeer covers what TestEveryRowBoundsAFlood omits: the start
// allowance, sizes below MaxBytes, a matcher's total, and whether a frame is read or discarded.
func TestEveryRowBoundsTheBytesOfANewPeer(t *testing.T) {
	const intervalCount = 10
	for route, row := range NewTable(new(protocol.DefaultParameters())) {
		bytesPerInterval := row.Rate.Bytes
		if route.From == node.RoleMatcher && row.Push == nil {
			bytesPerInterval = min(bytesPerInterval, MatcherRate.Bytes)
		}
		for byteCount := row.MaxBytes; byteCount > 0; byteCount /= 16 {
			runReceiver(t, route.To, func(r *receiver) {
				ctx, cancel := context.WithTimeout(r.t.Context(), intervalCount*r.getInterval())
				defer cancel()
				readBytes, discardedBytes := 0, 0
				for ctx.Err() == nil {
					switch shouldRead, err := r.AdmitFrame(ctx, node.ID{Role: route.From}, route.Kind, byteCount); {
					case shouldRead:
						readBytes += byteCount
					case err == nil:
						discardedBytes += byteCount
					}
				}
				maxReadBytes := (intervalCount + burstIntervals) * bytesPerInterval
				if byteCount <= SmallMessageBytes {
					maxReadBytes = (intervalCount + burstIntervals + 1) * row.Rate.Count * byteCount
				}
				require.LessOrEqual(t, readBytes, maxReadBytes, "%+v with %d bytes", route, byteCount)
				require.LessOrEqual(t, discardedBytes, staleResponseBytes+(intervalCount+burstIntervals)*DiscardRate.Bytes, "%+v with %d bytes", route, byteCount)
			})
		}
	}
}
