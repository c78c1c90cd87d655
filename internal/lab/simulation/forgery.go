package simulation

import (
	"slices"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// forgery returns the signatures of an invalid certificate for header. genuine
// holds the signatures of two faulty matchers. Some forgeries assume more: that
// a quorum has signed almost the same bytes for another purpose.
type forgery func(s *simulation, header protocol.ResultHeader, genuine protocol.Signatures) protocol.Signatures

var forgeries = []forgery{repeatSigners, inventSigners, reuseCutSignatures, reuseOtherBatch, reuseOtherNetwork}

func repeatSigners(_ *simulation, _ protocol.ResultHeader, genuine protocol.Signatures) protocol.Signatures {
	return append(slices.Repeat(genuine[:1], matcherQuorum-1), genuine[1])
}

func inventSigners(s *simulation, _ protocol.ResultHeader, signatures protocol.Signatures) protocol.Signatures {
	for signer := len(s.network.Matchers); len(signatures) < matcherQuorum; signer++ {
		signatures = append(signatures, protocol.MatcherSignature{Signer: uint8(signer), Signature: signatures[0].Signature})
	}
	return signatures
}

func reuseCutSignatures(s *simulation, header protocol.ResultHeader, _ protocol.Signatures) protocol.Signatures {
	return protocoltest.SignQuorum(s.network, header.Batch, s.network.Digest(protocol.DomainCut, header.Append(nil)))
}

func reuseOtherBatch(s *simulation, header protocol.ResultHeader, _ protocol.Signatures) protocol.Signatures {
	// The batches differ in several bytes, so that a corrupted replay cannot make the certificate valid.
	header.Batch += 0x01010101
	return protocoltest.SignQuorum(s.network, header.Batch, header.Digest(s.network))
}

func reuseOtherNetwork(_ *simulation, header protocol.ResultHeader, _ protocol.Signatures) protocol.Signatures {
	other := protocoltest.NewFixtureNetwork()
	return protocoltest.SignQuorum(other, header.Batch, header.Digest(other))
}

// sendForgedResult sends every ledger node an empty result for the first batch
// that is not yet cleared. Only its signatures are invalid.
func (s *simulation) sendForgedResult(sender, accomplice *machine, forge forgery) {
	batch := s.monitor.watermark + 1
	for s.monitor.headers[headerKey{certify.SubjectResult, batch}] != nil {
		batch++
	}
	previous := s.network.Digest(protocol.DomainResult, s.monitor.headers[headerKey{certify.SubjectResult, batch - 1}])
	emptySlices := slices.Repeat([][]byte{protocol.AppendSliceHeader(nil)}, s.network.Parameters.ShardCount)
	entry := ledgerrpc.NewEntry(protocol.ResultHeader{Batch: batch, Previous: previous}, emptySlices, ledgerrpc.NewSliceTree(s.network, emptySlices))

	header := entry.Certificate.Header
	var genuine protocol.Signatures
	for _, m := range []*machine{sender, accomplice} {
		genuine = append(genuine, s.network.SignAsMatcher(m.key, m.id.Index, batch, header.Digest(s.network)))
	}
	if sender.id.Index > accomplice.id.Index {
		slices.Reverse(genuine)
	}
	entry.Certificate.Signatures = forge(s, header, genuine)
	for index := range s.network.Ledgers {
		s.sendMessage(sender, node.Ledger(index), entry.SelectShards(ledgerrpc.ListHostedShards(s.network, index)).Message())
	}
}
