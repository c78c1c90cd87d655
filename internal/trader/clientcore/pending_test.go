package clientcore

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestPendingEnvelopesAreFoundInAnyOrder(t *testing.T) {
	const envelopeCount = 30
	var list pendingList
	ids, expected := make([]protocol.Hash, envelopeCount), make([]*Envelope, envelopeCount)
	for i := range envelopeCount {
		ids[i] = protocol.Hash{0: byte(i / 4), 31: byte(i)} // Neighbors share their first word.
		envelope := &Envelope{Envelope: protocol.Envelope{Nonce: uint64(i)}, ID: ids[i]}
		switch i % 5 {
		case 0:
			continue
		case 1:
			envelope.Status = StatusRefused
		default:
			expected[i] = envelope
		}
		list.addEnvelope(envelope)
	}
	for seed := range uint64(50) {
		byID, byNonce := pendingFinder{list: list}, pendingFinder{list: list}
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(envelopeCount) {
			require.Same(t, expected[i], byID.findByID(&ids[i]))
			require.Same(t, expected[i], byNonce.findByNonce(uint64(i)))
		}
		require.LessOrEqual(t, byID.scannedCount, maxScanCount*len(list)+len(list))
	}
}
