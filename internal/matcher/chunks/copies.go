package chunks

import (
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher/sequencer"
)

// arrivalGenerationSize exceeds the number of chunks that a correct gateway keeps pending.
const arrivalGenerationSize = 1024

// arrival is a chunk that a gateway has sent.
type arrival struct {
	// isQueued is set until the chunk is decoded. reference is then set if it was valid.
	isQueued  bool
	reference sequencer.Reference
}

// arrivalSet recognizes the resent chunks of one gateway by their signatures, without decoding them.
// A gateway that puts one signature under two contents loses only its own chunk, which a peer can still supply.
type arrivalSet struct {
	current, previous map[signature.Signature]*arrival
}

// ensureArrival returns the entry of the encoded chunk, and adds it if it is missing.
func (s *arrivalSet) ensureArrival(encoded []byte) *arrival {
	var key signature.Signature
	copy(key[:], encoded[max(len(encoded)-len(key), 0):])
	for _, generation := range []map[signature.Signature]*arrival{s.current, s.previous} {
		if known := generation[key]; known != nil {
			return known
		}
	}
	if s.current == nil || len(s.current) == arrivalGenerationSize {
		s.previous, s.current = s.current, map[signature.Signature]*arrival{}
	}
	s.current[key] = &arrival{}
	return s.current[key]
}
