package clientcore

import (
	"sync"

	"kiwara.example/kiwara/internal/protocol"
)

const maxCachedProofs = 256

// ProofCache verifies each gateway proof once, however many connections receive it. The zero value
// is ready, and it is safe for concurrent use.
type ProofCache struct {
	mutex  sync.Mutex
	proofs map[proofKey]*protocol.GatewayProof
}

type proofKey struct {
	network *protocol.Network
	encoded string
}

// verifyProof holds the lock while it verifies, since concurrent callers have the same proof.
func (p *ProofCache) verifyProof(network *protocol.Network, encoded []byte) (*protocol.GatewayProof, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if proof := p.proofs[proofKey{network, string(encoded)}]; proof != nil {
		return proof, nil
	}
	proof, err := protocol.DecodeGatewayProof(encoded)
	if err != nil {
		return nil, err
	}
	if err := proof.Verify(network); err != nil {
		return nil, err
	}
	if p.proofs == nil || len(p.proofs) >= maxCachedProofs {
		p.proofs = map[proofKey]*protocol.GatewayProof{}
	}
	p.proofs[proofKey{network, string(encoded)}] = &proof
	return &proof, nil
}
