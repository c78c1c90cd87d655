package signature

import (
	"crypto/rand"
	"slices"

	"filippo.io/edwards25519"

	"kiwara.example/kiwara/internal/codec"
)

// factorBytes is the length of the random factors of a combined check.
const factorBytes = 16

var baseEncoding = [32]byte(edwards25519.NewGeneratorPoint().Bytes())

// Item is one signature to verify.
type Item struct {
	Key       PublicKey
	Digest    codec.Hash
	Signature Signature
}

// Verify reports whether signature is key's signature of digest.
func Verify(key PublicKey, digest codec.Hash, signature Signature) bool {
	return VerifyBatch([]Item{{key, digest, signature}})[0]
}

// VerifyBatch returns the verdict of Verify for each of items, at a lower cost
// per item. It runs on the calling goroutine.
func VerifyBatch(items []Item) []bool {
	if len(items) <= 2 {
		// Vector lanes would be mostly idle.
		return portableBackend.verifyBatch(items)
	}
	return nativeBackend.verifyBatch(items)
}

// equation says that the signature (R, s) with a canonical s is valid under the
// key A: kA - sB + R has small order, where k is challenge and B the base point.
type equation struct {
	*Item
	challenge, negatedS edwards25519.Scalar
	verdict             *bool
}

func (b *backend) verifyBatch(items []Item) []bool {
	verdicts, equations := make([]bool, len(items)), make([]equation, 0, len(items))
	for i := range items {
		item := &items[i]
		if s, err := edwards25519.NewScalar().SetCanonicalBytes(item.Signature[32:]); err == nil {
			challenge := hashToScalar([32]byte(item.Signature[:]), item.Key, item.Digest)
			equations = append(equations, equation{item, challenge, *s.Negate(s), &verdicts[i]})
		}
	}
	// Equal parts avoid a small last one, which would pay for all the doublings.
	partCount := len(equations)/b.maxCombinedItems + 1
	for part := range slices.Chunk(equations, len(equations)/partCount+1) {
		if len(part) <= b.maxExactItems || !b.checkCombined(part) {
			b.checkEach(part)
		}
	}
	return verdicts
}

// checkEach sets the verdict of each of equations by an exact check.
func (b *backend) checkEach(equations []equation) {
	triples := make([][3]term, len(equations))
	for i := range equations {
		triples[i] = equations[i].getTriple()
	}
	for i, valid := range b.checkTriples(triples) {
		*equations[i].verdict = valid
	}
}

// getTriple returns the terms kA, -sB and 1R.
func (e *equation) getTriple() [3]term {
	return [3]term{newTerm(&e.challenge, e.Key), newTerm(&e.negatedS, baseEncoding), {Scalar: [32]byte{1}, Point: [32]byte(e.Signature[:])}}
}

func newTerm(factor *edwards25519.Scalar, point [32]byte) term {
	return term{Scalar: [32]byte(factor.Bytes()), Point: point}
}

// checkCombined checks the sum of equations, each times a random 126-bit factor,
// and marks all valid if it holds. Equations under one key share that key's term.
func (b *backend) checkCombined(equations []equation) bool {
	keys, keyIndexes := indexKeys(equations)
	keyFactors, baseFactor := make([]edwards25519.Scalar, len(keys)), edwards25519.NewScalar()
	terms, random := make([]term, len(keys)+1+len(equations)), make([]byte, len(equations)*factorBytes)
	rand.Read(random)
	for i := range equations {
		equation, commitment, keyFactor := &equations[i], &terms[len(keys)+1+i], &keyFactors[keyIndexes[i]]
		commitment.Point = [32]byte(equation.Signature[:])
		copy(commitment.Scalar[:factorBytes], random[i*factorBytes:])
		commitment.Scalar[factorBytes-1] >>= 2 // No signed digit carries beyond factorBytes.
		var factor edwards25519.Scalar
		_, _ = factor.SetCanonicalBytes(commitment.Scalar[:]) // 126 bits are canonical.
		keyFactor.MultiplyAdd(&factor, &equation.challenge, keyFactor)
		baseFactor.MultiplyAdd(&factor, &equation.negatedS, baseFactor)
	}
	for i, key := range keys {
		terms[i] = newTerm(&keyFactors[i], *key)
	}
	terms[len(keys)] = newTerm(baseFactor, baseEncoding)
	valid := b.checkSum(terms, len(keys)+1)
	for i := range equations {
		*equations[i].verdict = valid
	}
	return valid
}

// indexKeys returns the distinct keys and each equation's index in them.
func indexKeys(equations []equation) (keys []*PublicKey, indexes []uint16) {
	keys, indexes = make([]*PublicKey, 0, len(equations)), make([]uint16, len(equations))
	// A key that loses its slot to another one merely gets a second term.
	var slots [1024]uint16
	for i := range equations {
		key := &equations[i].Key
		slot := &slots[(int(key[0])|int(key[1])<<8)%len(slots)]
		if *slot == 0 || *keys[*slot-1] != *key {
			keys = append(keys, key)
			*slot = uint16(len(keys))
		}
		indexes[i] = *slot - 1
	}
	return keys, indexes
}
