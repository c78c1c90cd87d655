package escrow

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// senderDigest is the digest that a matcher sent of its share vector.
type senderDigest struct {
	sender int
	digest protocol.Hash
}

var rangeBuffers = sync.Pool{New: func() any { return new([rangeBytes]byte) }}

// hashRanges returns the digest of a vector of byteCount bytes: SHA-256 of the SHA-256 of each range.
// getRange is called concurrently, and may return buffer, which has the length of the range.
func hashRanges(byteCount int, getRange func(index int, buffer []byte) []byte) protocol.Hash {
	digests := make([]byte, countRanges(byteCount)*sha256.Size)
	parallel.High.Run(countRanges(byteCount), parallel.CountWorkers(), func(index int) {
		buffer := rangeBuffers.Get().(*[rangeBytes]byte)
		defer rangeBuffers.Put(buffer)
		*(*protocol.Hash)(digests[index*sha256.Size:]) = sha256.Sum256(getRange(index, buffer[:min(rangeBytes, byteCount-index*rangeBytes)]))
	})
	return sha256.Sum256(digests)
}

// HashVector returns the digest of a share vector.
func HashVector(shares crypto.Vector) protocol.Hash {
	return hashRanges(len(shares), func(index int, buffer []byte) []byte { return shares[index*rangeBytes:][:len(buffer)] })
}

// addDigest keeps the first digest of each sender.
func (s *vectorSet) addDigest(part receivedPart) error {
	if part.Index != 0 || len(part.Data) != codec.HashBytes {
		return fmt.Errorf("share digest has index %d and %d bytes, expected 0 and %d", part.Index, len(part.Data), codec.HashBytes)
	}
	if !slices.ContainsFunc(s.digests, func(known senderDigest) bool { return known.sender == part.sender }) {
		s.digests = append(s.digests, senderDigest{part.sender, protocol.Hash(part.getPlaintext())})
	}
	return nil
}

// hasUntriedDigests reports whether a digest has arrived since the last trial, or a vector, and 2 * maxFaulty + 1 matchers may agree.
func (s *vectorSet) hasUntriedDigests(maxFaulty int) bool {
	if len(s.complete) <= maxFaulty || len(s.complete) == s.triedCount && len(s.digests) == s.triedDigestCount {
		return false
	}
	return len(s.complete)+len(listOtherDigests(s.digests, s.complete)) > 2*maxFaulty && len(s.digests) >= maxFaulty
}

// listOtherDigests returns the digests whose senders have none of vectors.
func listOtherDigests(digests []senderDigest, vectors []*vector) []senderDigest {
	return slices.DeleteFunc(slices.Clone(digests), func(known senderDigest) bool {
		return slices.ContainsFunc(vectors, func(shares *vector) bool { return shares.sender == known.sender })
	})
}

// combineWithDigests returns the keys of maxFaulty + 1 share vectors that predict the digests of maxFaulty
// other matchers, or nil. To bound its cost it uses the first 2 * maxFaulty + 1 vectors, which include enough correct ones.
func (t trial) combineWithDigests(maxFaulty int) crypto.Vector {
	candidates := trial{vectors: t.vectors[:min(len(t.vectors), 2*maxFaulty+1)]}
	for basis := range candidates.iterateSubsets(maxFaulty + 1) {
		if t.predictsDigests(basis, maxFaulty) {
			keys, interpolation := make(crypto.Vector, t.byteCount), crypto.NewKeyInterpolation(listSenders(basis))
			parallel.High.Run(countRanges(t.byteCount), parallel.CountWorkers(), func(index int) {
				ranges := listRanges(basis, index)
				interpolation.Evaluate(ranges, keys[index*rangeBytes:][:len(ranges[0])])
			})
			return keys
		}
	}
	return nil
}

// predictsDigests reports whether the vectors of requiredCount other senders lie on the polynomials of basis.
func (t trial) predictsDigests(basis []*vector, requiredCount int) bool {
	for others := listOtherDigests(t.digests, basis); requiredCount > 0 && len(others) >= requiredCount; others = others[1:] {
		interpolation := crypto.NewShareInterpolation(listSenders(basis), others[0].sender)
		predicted := hashRanges(t.byteCount, func(index int, buffer []byte) []byte {
			interpolation.Evaluate(listRanges(basis, index), buffer)
			return buffer
		})
		if predicted == others[0].digest {
			requiredCount--
		}
	}
	return requiredCount == 0
}
