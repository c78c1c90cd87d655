package signature

import (
	"crypto/rand"
	"slices"

	"filippo.io/edwards25519"

	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	// factorBytes is the length of the random factors of a combined check.
	factorBytes = 16
	// maxTableItems is the count above which a combined check costs less than tables.
	maxTableItems = 16
)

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
func VerifyBatch(items []Item) []bool { return nativeBackend.verifyBatch(items) }

// equation says that the signature (R, s) with a canonical s is valid under the
// key A: kA - sB + R has small order, where k is challenge and B the base point.
type equation struct {
	key, commitment     point
	challenge, negatedS edwards25519.Scalar
	verdict             *bool
}

func (b *backend) verifyBatch(items []Item) []bool {
	verdicts, equations := make([]bool, len(items)), make([]equation, 0, len(items))
	for i := range items {
		item := &items[i]
		if s, err := edwards25519.NewScalar().SetCanonicalBytes(item.Signature[32:]); err == nil {
			key, commitment := point{Encoding: item.Key, IsKey: true}, point{Encoding: [32]byte(item.Signature[:])}
			challenge := hashToScalar(commitment.Encoding, item.Key, item.Digest)
			equations = append(equations, equation{key, commitment, challenge, *s.Negate(s), &verdicts[i]})
		}
	}
	if len(equations) <= maxTableItems {
		equations = slices.DeleteFunc(equations, func(candidate equation) bool {
			*candidate.verdict = candidate.isValidByTable()
			return *candidate.verdict
		})
	}
	if len(equations) <= b.maxPortableItems {
		portableBackend.checkEquations(equations)
	} else {
		b.checkEquations(equations)
	}
	return verdicts
}

func (b *backend) checkEquations(equations []equation) {
	// Equal parts avoid a small last one, which would pay for all the doublings.
	partCount := len(equations)/b.maxCombinedItems + 1
	for part := range slices.Chunk(equations, len(equations)/partCount+1) {
		if len(part) <= b.maxExactItems || !b.checkCombined(part) {
			b.checkEach(part)
		}
	}
}

// checkEach sets the verdict of each of equations by an exact check.
func (b *backend) checkEach(equations []equation) {
	triples, base := make([][3]term, len(equations)), newBasePoint()
	for i := range equations {
		triples[i] = equations[i].getTriple(base)
	}
	for i, valid := range b.checkTriples(triples) {
		*equations[i].verdict = valid
	}
}

func newBasePoint() *point { return &point{Encoding: baseEncoding, IsKey: true} }

// getTriple returns the terms kA, -sB and 1R.
func (e *equation) getTriple(base *point) [3]term {
	return [3]term{newTerm(&e.challenge, &e.key), newTerm(&e.negatedS, base), {Scalar: [32]byte{1}, Point: &e.commitment}}
}

func newTerm(factor *edwards25519.Scalar, multiplied *point) term {
	return term{Scalar: [32]byte(factor.Bytes()), Point: multiplied}
}

// checkCombined sets the verdicts of equations if at most one is invalid, and reports
// whether it did. It is wrong with a probability below 2^-116.
//
// The sum S of the equations, each times a random factor, is the identity if all are
// valid. Otherwise each factor is also multiplied by its equation's index. If that sum
// is jS, the difference is a random combination of all equations but j, and it holds.
func (b *backend) checkCombined(equations []equation) bool {
	factors, invalidIndex := drawFactors(len(equations)), -1
	sum := b.sumEquations(equations, factors)
	if sum == nil {
		return false
	}
	if sum.Equal(edwards25519.NewIdentityPoint()) == 0 {
		for i := range factors {
			index := convertShortScalar([]byte{byte(i), byte(i >> 8)})
			factors[i].Multiply(&factors[i], &index)
		}
		if invalidIndex = findMultiple(b.sumEquations(equations, factors), sum, len(equations)); invalidIndex < 0 {
			return false
		}
	}
	for i := range equations {
		*equations[i].verdict = i != invalidIndex
	}
	return true
}

// drawFactors returns random scalars of 126 bits, so that no signed digit carries beyond factorBytes.
func drawFactors(count int) []edwards25519.Scalar {
	factors, random := make([]edwards25519.Scalar, 0, count), make([]byte, count*factorBytes)
	rand.Read(random)
	for encoded := range slices.Chunk(random, factorBytes) {
		encoded[factorBytes-1] >>= 2
		factors = append(factors, convertShortScalar(encoded))
	}
	return factors
}

func convertShortScalar(littleEndian []byte) (scalar edwards25519.Scalar) {
	var padded [32]byte
	copy(padded[:factorBytes], littleEndian)
	_, _ = scalar.SetCanonicalBytes(padded[:]) // It is below the group order.
	return scalar
}

// findMultiple returns the j below limit for which multiple is j times base, or -1.
func findMultiple(multiple, base *edwards25519.Point, limit int) int {
	candidate := edwards25519.NewIdentityPoint()
	for j := range limit {
		if candidate.Equal(multiple) == 1 {
			return j
		}
		candidate.Add(candidate, base)
	}
	return -1
}

// sumEquations returns the cofactor times the sum of equations, each times its factor,
// or nil if a point is invalid. Equations under one key share that key's term.
func (b *backend) sumEquations(equations []equation, factors []edwards25519.Scalar) *edwards25519.Point {
	keys, keyIndexes := indexKeys(equations)
	keyFactors, baseFactor := make([]edwards25519.Scalar, len(keys)), edwards25519.NewScalar()
	terms := make([]term, 0, len(equations)+len(keys)+1)
	for i := range equations {
		equation, factor, keyFactor := &equations[i], &factors[i], &keyFactors[keyIndexes[i]]
		keyFactor.MultiplyAdd(factor, &equation.challenge, keyFactor)
		baseFactor.MultiplyAdd(factor, &equation.negatedS, baseFactor)
		terms = append(terms, newTerm(factor, &equation.commitment))
	}
	for i, key := range keys {
		terms = append(terms, newTerm(&keyFactors[i], key))
	}
	sum := b.sumTerms(append(terms, newTerm(baseFactor, newBasePoint())))
	if sum == nil {
		return nil
	}
	return sum.MultByCofactor(sum)
}

// indexKeys returns the distinct keys and each equation's index in them.
func indexKeys(equations []equation) (keys []*point, indexes []uint16) {
	keys, indexes = make([]*point, 0, len(equations)), make([]uint16, len(equations))
	// A key that loses its slot to another one merely gets a second term.
	var slots [1024]uint16
	for i := range equations {
		key := &equations[i].key
		slot := &slots[(int(key.Encoding[0])|int(key.Encoding[1])<<8)%len(slots)]
		if *slot == 0 || keys[*slot-1].Encoding != key.Encoding {
			keys = append(keys, key)
			*slot = uint16(len(keys))
		}
		indexes[i] = *slot - 1
	}
	return keys, indexes
}
