package exchange

import (
	"encoding/gob"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// TestDifferentialRecord writes the file HISTORIES: operations of every rules version, a part of them with mutated bytes.
func TestDifferentialRecord(t *testing.T) {
	file, err := os.Create(os.Getenv("HISTORIES"))
	require.NoError(t, err)
	encoder, envelopeCount := gob.NewEncoder(file), 0
	for seed := range uint64(400) {
		random, h, history := rand.New(rand.NewPCG(seed, 77)), newDifferentialHarness(t, seed), recordedHistory{Seed: seed}
		source := protocoltest.OperationSource{Random: random}
		for range 40 {
			h.submitRules5Batch(random)
			h.skippedMS = 0
			timeMS := h.exchange.Header().TimeMS
			h.submit(0, source.DrawAdministration(timeMS)...)
			h.submit(0, source.DrawAccountControl(0, timeMS))
			h.submit(0, source.DrawControl())
			var batch []recordedEnvelope
			for _, envelope := range h.pending {
				recorded := recordedEnvelope{Trader: envelope.Trader, Body: envelope.Body, SizeClass: envelope.SizeClass}
				if packed, isValid := protocol.PackBody(nil, envelope.Body); isValid && seed%4 >= 2 && random.IntN(2) == 0 {
					recorded.Body, recorded.IsPacked = packed, true
				}
				for len(recorded.Body) > 0 && random.IntN(4) == 0 {
					index := random.IntN(min(len(recorded.Body), []int{6, 1000}[random.IntN(2)]))
					recorded.Body[index] = []byte{recorded.Body[index] ^ 1<<random.IntN(8), byte(random.IntN(36)), byte(128 + random.IntN(20))}[random.IntN(3)]
				}
				batch = append(batch, recorded)
			}
			envelopeCount += len(batch)
			history.Batches = append(history.Batches, batch)
			_, err := h.exchange.ApplyBatch(h.takeInput())
			require.NoError(t, err)
		}
		require.NoError(t, encoder.Encode(history))
	}
	t.Log(envelopeCount, "envelopes")
	require.NoError(t, file.Close())
}
