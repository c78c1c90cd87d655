package history

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
)

// The REST bridge searches for the hashed ID of every new Idempotency-Key.
func TestIndexExcludesMostAbsentHashedIDs(t *testing.T) {
	const orderCount, searchCount = 20_000, 1000
	random := rand.New(rand.NewPCG(1, 2))
	builder := rowBuilder{traderRow: traderRow{all: emptyOrderRange}, rangeBits: minOrderRangeBits}
	for index := range orderCount {
		builder.addOrderEvent(random.Uint64()|1<<63, index%64)
	}
	scanCount := 0
	for range searchCount {
		if builder.findOrderBatches(random.Uint64()|1<<63) != (batchSet{}) {
			scanCount++
		}
	}
	knownissue.ExpectFailure(t, 1024, func(t testing.TB) { require.Less(t, scanCount, searchCount/10) })
}
