package snapshot

import (
	"crypto/sha256"

	"kiwara.example/kiwara/internal/clearing/exchange"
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

// SignRoots hashes state off the event loop. It skips a state that arrives meanwhile. The salt
// key derives from manifest, which covers every trader's state and reaches no client.
func (s *ShardStateSigner) SignRoots(state *exchange.Snapshot, manifest []byte) {
	if s.isHashing {
		return
	}
	s.isHashing = true
	startedAt := s.Environment.Now()
	var certificate *shardstate.Certificate
	s.Environment.Run(func() {
		certificate = shardstate.NewCertificate(s.Network, state.Header(), sha256.Sum256(manifest), state.ScanShardState)
	}, func() {
		s.isHashing = false
		node.ObserveSince(s.Environment, "hash_shard_state", startedAt)
		s.Certifier.SignHeader(certificate.Header.Append(nil), func(attestation *certify.Attestation) {
			certificate.Signatures = attestation.Signatures
			s.OnCertified(certificate)
		})
	})
}
