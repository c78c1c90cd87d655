package clientcore

import (
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// verdictProof is a verified Acknowledgments message. It is immutable.
type verdictProof struct {
	gateway *protocol.GatewayProof
	// ids, verdicts and leaves have one entry per envelope.
	ids        []protocol.Hash
	verdicts   []protocol.Verdict
	leaves     []merkle.Leaf
	multiproof []protocol.Hash
}

func (v *chainView) verifyAcknowledgments(message *kiwarav1.Acknowledgments, now time.Time) (proof *verdictProof, err error) {
	count := len(message.LeafIndexes)
	proof = &verdictProof{verdicts: make([]protocol.Verdict, count), leaves: make([]merkle.Leaf, count)}
	if proof.ids, err = splitHashes("envelope_ids", message.EnvelopeIds); err != nil {
		return nil, err
	}
	if proof.multiproof, err = splitHashes("proof", message.Proof); err != nil {
		return nil, err
	}
	if len(proof.ids) != count || len(message.Verdicts) != count || len(message.VerdictBatches) != count {
		return nil, fmt.Errorf("envelope_ids, verdicts and verdict_batches have %d, %d and %d entries, expected %d",
			len(proof.ids), len(message.Verdicts), len(message.VerdictBatches), count)
	}
	if proof.gateway, err = v.proofs.verifyProof(v.network, message.GatewayProof); err != nil {
		return nil, err
	}
	for i, id := range proof.ids {
		proof.verdicts[i] = protocol.Verdict{Code: protocol.VerdictCode(message.Verdicts[i]), Batch: message.VerdictBatches[i]}
		proof.leaves[i] = merkle.Leaf{Index: int(message.LeafIndexes[i]), Hash: protocol.CutLeaf(v.network, id, proof.verdicts[i])}
	}
	if err := v.seenCut.checkCut(&proof.gateway.Certificate.Header); err != nil {
		return nil, err
	}
	v.observeHeader(&proof.gateway.Certificate.Header, now)
	return proof, merkle.Verify(proof.gateway.Cut.Root, int(proof.gateway.Cut.EnvelopeCount), proof.leaves, proof.multiproof)
}

func splitHashes(field string, concatenated []byte) ([]protocol.Hash, error) {
	if len(concatenated)%codec.HashBytes != 0 {
		return nil, fmt.Errorf("%s has %d bytes, expected a multiple of %d", field, len(concatenated), codec.HashBytes)
	}
	hashes := make([]protocol.Hash, len(concatenated)/codec.HashBytes)
	for i := range hashes {
		hashes[i] = protocol.Hash(concatenated[i*codec.HashBytes:])
	}
	return hashes, nil
}
