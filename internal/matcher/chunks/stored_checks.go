package chunks

import (
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// A matcher that fetches the chunks of finalized cuts has missed their checks too, and verifying all signatures would take
// longer than clearing the batches. So it requests the checks that its peers have stored, which arrive before the chunks.
const (
	storedChecksVersion = 1
	// maxStoredCheckBytes omits a check with many invalid signatures.
	maxStoredCheckBytes = 120
)

// EncodeStoredChecks returns the payload of peers.KindStoredChecks, given encoded SignatureChecks.
func EncodeStoredChecks(checks [][]byte) []byte {
	return codec.AppendList([]byte{storedChecksVersion}, checks, func(check *[]byte, buffer []byte) []byte { return codec.AppendBytes(buffer, *check) })
}

// DecodeStoredChecks decodes what EncodeStoredChecks returned.
func DecodeStoredChecks(payload []byte) (checks [][]byte, err error) {
	decoder := codec.NewDecoder(payload)
	decoder.Version(storedChecksVersion)
	for range decoder.Int(maxRequestedChunks) {
		checks = append(checks, decoder.Bytes(maxStoredCheckBytes))
	}
	return checks, decoder.Finish()
}

// sendStoredChecks omits a check that a restart has left incomplete.
func (s *Server) sendStoredChecks(peer int, digests []protocol.Hash) {
	var checks [][]byte
	for _, digest := range digests {
		if check := s.store.GetCheck(digest); len(check) <= maxStoredCheckBytes && isWellFormedCheck(check) {
			checks = append(checks, check)
		}
	}
	if len(checks) > 0 {
		s.peers.Send(peer, peers.KindStoredChecks, EncodeStoredChecks(checks))
	}
}

func isWellFormedCheck(check []byte) bool {
	_, err := DecodeSignatureCheck(check)
	return err == nil
}

// HandleStoredChecks takes the payload of peers.KindStoredChecks.
func (v *Verifier) HandleStoredChecks(from int, payload []byte) error {
	checks, err := DecodeStoredChecks(payload)
	for i := 0; i < len(checks) && err == nil; i++ {
		err = v.HandleCheck(from, checks[i])
	}
	return err
}

// needsStoredCheck reports whether the peers' checks are requested with the next attempt.
func (r *chunkRequest) needsStoredCheck() bool {
	isFinalized := r.isRequired && !r.isProposed
	return isFinalized && r.attemptCount == 0 && r.reference.Kind == protocol.ChunkCommit && r.reference.Size >= MinSharedEnvelopes
}
