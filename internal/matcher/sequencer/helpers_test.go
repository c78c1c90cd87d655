package sequencer

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var testNetwork = protocoltest.NewFixtureNetwork()

// newChain returns the first commit chunks of an incarnation, one for each size.
func newChain(gateway uint16, incarnation uint64, sizes ...int) []Reference {
	header := protocol.ChunkHeader{Kind: protocol.ChunkCommit, Gateway: gateway, Incarnation: incarnation}
	chain := make([]Reference, len(sizes))
	for i, size := range sizes {
		chain[i] = Reference{header, size, protocol.Hash{1, byte(gateway), byte(incarnation), byte(i >> 8), byte(i)}}
		header = chain[i].getSuccessorHeader()
	}
	return chain
}

func newRevealReference(batch uint64, digestByte byte, size int) Reference {
	return Reference{protocol.ChunkHeader{Kind: protocol.ChunkReveal, Batch: batch}, size, protocol.Hash{digestByte}}
}

func signReport(signer int, id MarkerID, clockMS int64, chunks []Reference) *Report {
	sorted := slices.SortedFunc(slices.Values(chunks), compareReferences)
	return NewReport(testNetwork, protocoltest.DeriveKey("matcher", signer), signer, id, clockMS, sorted)
}

// newMarker returns a marker whose first reports hold lists, and whose others are empty.
func newMarker(id MarkerID, lists ...[]Reference) Marker {
	marker := make(Marker, testNetwork.Quorum())
	lists = append(lists, make([][]Reference, len(marker)-len(lists))...)
	for signer := range marker {
		marker[signer] = signReport(signer, id, 1000, lists[signer])
	}
	return marker
}
