package snapshot

import (
	"crypto/sha256"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// ShardStateSigner certifies the roots of the ledger's shards at each snapshot batch.
type ShardStateSigner struct {
	Environment node.Environment
	Network     *protocol.Network
	Certifier   *certify.Certifier
	OnCertified func(*shardstate.Certificate)

	isHashing bool
}

// SignRoots hashes state off the event loop, and releases it. It skips a state that arrives meanwhile. The salt
// key derives from manifest, which covers every trader's state and reaches no client.
func (s *ShardStateSigner) SignRoots(state *Capture, manifest []byte) {
	if s.isHashing {
		state.Release()
		return
	}
	s.isHashing = true
	startedAt := s.Environment.Now()
	var certificate *shardstate.Certificate
	s.Environment.Run(func() {
		certificate = shardstate.NewCertificate(s.Network, state.Exchange.Header(), sha256.Sum256(manifest), state.Exchange.ScanShardState)
	}, func() {
		s.isHashing = false
		state.Release()
		node.ObserveSince(s.Environment, "hash_shard_state", startedAt)
		s.Certifier.SignHeader(certificate.Header.Append(nil), func(attestation *certify.Attestation) {
			certificate.Signatures = attestation.Signatures
			s.OnCertified(certificate)
		})
	})
}
