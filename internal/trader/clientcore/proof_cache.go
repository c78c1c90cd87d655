package clientcore

import (
	"encoding/json"
	"fmt"
	"sync"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const maxCacheEntries = 256

// ProofCache verifies each gateway proof, certificate and amendment once, however many connections
// receive it. The zero value is ready, and it is safe for concurrent use.
type ProofCache struct {
	proofs   verificationCache[protocol.GatewayProof]
	headers  verificationCache[protocol.CutHeader]
	results  verificationCache[protocol.ResultHeader]
	networks verificationCache[protocol.Network]
	// prefetches is shared by the same clients: those of one process.
	prefetches prefetchWindow
}

func (p *ProofCache) verifyProof(network *protocol.Network, encoded []byte) (*protocol.GatewayProof, error) {
	return p.proofs.getOrVerify(network, encoded, func() (*protocol.GatewayProof, error) {
		proof, err := protocol.DecodeGatewayProof(encoded)
		if err != nil {
			return nil, err
		}
		return &proof, proof.Verify(network)
	})
}

func (p *ProofCache) verifyCertificate(network *protocol.Network, encoded []byte) (*protocol.CutHeader, error) {
	return p.headers.getOrVerify(network, encoded, func() (*protocol.CutHeader, error) {
		decoder := codec.NewDecoder(encoded)
		certificate := protocol.ReadCutCertificate(decoder)
		if err := decoder.Finish(); err != nil {
			return nil, err
		}
		return &certificate.Header, certificate.Verify(network)
	})
}

func (p *ProofCache) verifyResult(network *protocol.Network, encoded []byte) (*protocol.ResultHeader, error) {
	return p.results.getOrVerify(network, encoded, func() (*protocol.ResultHeader, error) { return verifyResultCertificate(network, encoded) })
}

func verifyResultCertificate(network *protocol.Network, encoded []byte) (*protocol.ResultHeader, error) {
	decoder := codec.NewDecoder(encoded)
	certificate := protocol.ReadResultCertificate(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	return &certificate.Header, certificate.Verify(network)
}

func (p *ProofCache) amendNetwork(network *protocol.Network, encoded []byte) (*protocol.Network, error) {
	return p.networks.getOrVerify(network, encoded, func() (*protocol.Network, error) {
		var amendment protocol.Amendment
		if err := json.Unmarshal(encoded, &amendment); err != nil {
			return nil, fmt.Errorf("decode amendment: %w", err)
		}
		return network.AmendFromGateway(&amendment)
	})
}

type verificationCache[Value any] struct {
	mutex    sync.Mutex
	verified map[cacheKey]*Value
}

type cacheKey struct {
	network *protocol.Network
	encoded string
}

// getOrVerify holds the lock while it verifies, since concurrent callers have the same input.
func (c *verificationCache[Value]) getOrVerify(network *protocol.Network, encoded []byte, verify func() (*Value, error)) (*Value, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if value := c.verified[cacheKey{network, string(encoded)}]; value != nil {
		return value, nil
	}
	value, err := verify()
	if err != nil {
		return nil, err
	}
	if c.verified == nil || len(c.verified) >= maxCacheEntries {
		c.verified = map[cacheKey]*Value{}
	}
	c.verified[cacheKey{network, string(encoded)}] = value
	return value, nil
}
