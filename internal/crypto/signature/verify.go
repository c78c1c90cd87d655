package signature

import (
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"kiwara.example/kiwara/internal/crypto/batchhash"
	"kiwara.example/kiwara/internal/crypto/signature/simd"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	// factorBytes is the length of the random factors of a combined check. One sum that has an invalid
	// signature passes with a probability of at most 2^-128.
	factorBytes = 16
	// maxCombinedItems bounds a combined check. A larger one gains little, and more often has an invalid signature.
	maxCombinedItems = 512
	// maxTableItems is the count above which a combined check costs less than tables.
	maxTableItems = 2
	// challengeGroupItems is the number of challenges that are hashed together.
	challengeGroupItems = 8
)

var baseEncoding = [32]byte(edwards25519.NewGeneratorPoint().Bytes())

// Item is one signature to verify.
type Item struct {
	Key       PublicKey
	Digest    codec.Hash
	Signature Signature
	// IsKeyRare keeps Key out of the cache. Caching a key costs as much as three verifications, and halves the later ones.
	IsKeyRare bool
}

// Verify reports whether signature is key's signature of digest.
func Verify(key PublicKey, digest codec.Hash, signature Signature) bool {
	return VerifyBatch([]Item{{Key: key, Digest: digest, Signature: signature}})[0]
}

// VerifyBatch returns the verdict of Verify for each of items, at a lower cost
// per item. It runs on the calling goroutine.
func VerifyBatch(items []Item) []bool { return nativeBackend.verifyBatch(items) }

// equation says that the signature (R, s) with a canonical s is valid under the
// key A: kA - sB + R has small order, where k is challenge and B the base point.
type equation struct {
	item                *Item
	verdict             *bool
	challenge, negatedS simd.Scalar
	// A combinedCheck sets the remaining fields. The indexes refer to its points.
	factor                    factor
	keyIndex, commitmentIndex uint16
}

func (b *backend) verifyBatch(items []Item) []bool {
	verdicts := make([]bool, len(items))
	check := combinedChecks.Get().(*combinedCheck)
	defer combinedChecks.Put(check)
	// Equal parts avoid a small last one, which would cost more per signature.
	partCount := (len(items) + maxCombinedItems - 1) / maxCombinedItems
	for part := range partCount {
		start, end := part*len(items)/partCount, (part+1)*len(items)/partCount
		check.equations = appendEquations(check.equations[:0], items[start:end], verdicts[start:end])
		if len(check.equations) == 1 {
			*check.equations[0].verdict = check.equations[0].isValid()
		} else if len(check.equations) > 1 {
			check.setVerdicts(b)
		}
	}
	return verdicts
}

// appendEquations appends the equation of each of items whose verdict it cannot set at once.
func appendEquations(equations []equation, items []Item, verdicts []bool) []equation {
	var challenges [challengeGroupItems]simd.Scalar
	for i := range items {
		if i%challengeGroupItems == 0 {
			computeChallenges(&challenges, items[i:min(i+challengeGroupItems, len(items))])
		}
		negatedS, isCanonical := negateCanonical((*[32]byte)(items[i].Signature[32:]))
		if !isCanonical {
			continue
		}
		added := equation{item: &items[i], verdict: &verdicts[i], challenge: challenges[i%challengeGroupItems], negatedS: negatedS}
		if verdicts[i] = len(items) <= maxTableItems && added.isValidByTable(); !verdicts[i] {
			equations = append(equations, added)
		}
	}
	return equations
}

func (item *Item) getCommitment() *[32]byte { return (*[32]byte)(item.Signature[:]) }

func computeChallenges(challenges *[challengeGroupItems]simd.Scalar, items []Item) {
	var preimages [challengeGroupItems]batchhash.Triple
	var digests [challengeGroupItems][sha512.Size]byte
	for i := range items {
		item, preimage := &items[i], preimages[i][:]
		*(*[32]byte)(preimage), *(*PublicKey)(preimage[32:]), *(*codec.Hash)(preimage[64:]) = *item.getCommitment(), item.Key, item.Digest
	}
	batchhash.SumTriples(digests[:], preimages[:len(items)])
	for i := range items {
		var challenge wideScalar
		for word := range challenge {
			challenge[word] = binary.LittleEndian.Uint64(digests[i][8*word:])
		}
		challenges[i] = challenge.reduce()
	}
}

// combinedCheck verifies equations by their sum, in which each has a random factor.
type combinedCheck struct {
	backend   *backend
	equations []equation
	// points holds the base point, the distinct keys and then the commitments.
	points []point
	// keyFactors is indexed like the keys in points, and is zero between sums.
	keyFactors []wideScalar
	terms      []term
}

var combinedChecks = sync.Pool{New: func() any { return new(combinedCheck) }}

func (c *combinedCheck) setVerdicts(b *backend) {
	c.backend = b
	c.listPoints()
	c.drawFactors()
	b.decodePoints(c.points)
	c.equations = slices.DeleteFunc(c.equations, func(e equation) bool { return !c.points[e.keyIndex].IsValid || !c.points[e.commitmentIndex].IsValid })
	c.bisect(c.equations, c.sumEquations(c.equations))
}

// drawFactors negates each equation whose factor is negative.
func (c *combinedCheck) drawFactors() {
	const signByte, signBit = 31, 0x80
	random := make([]byte, factorBytes*len(c.equations))
	rand.Read(random)
	for i := range c.equations {
		e := &c.equations[i]
		var isNegative bool
		e.factor, isNegative = decodeFactor(random[factorBytes*i:])
		if isNegative {
			e.challenge, e.negatedS = negateScalar(&e.challenge), negateScalar(&e.negatedS)
			// Under ZIP-215 this negates every point, also one whose x is 0.
			c.points[e.commitmentIndex].Encoding[signByte] ^= signBit
		}
	}
}

// listPoints gives the equations under one key the same point, so that they share its term.
func (c *combinedCheck) listPoints() {
	c.points = append(c.points[:0], point{Encoding: baseEncoding, IsRecurring: true})
	// A key that loses its slot to another one merely gets a second term.
	var slots [2 * maxCombinedItems]uint16
	for i := range c.equations {
		key := &c.equations[i].item.Key
		slot := &slots[int(binary.LittleEndian.Uint16(key[:]))%len(slots)]
		if *slot == 0 || c.points[*slot].Encoding != *key {
			*slot, c.points = uint16(len(c.points)), append(c.points, point{Encoding: *key, IsRecurring: !c.equations[i].item.IsKeyRare})
		}
		c.equations[i].keyIndex = *slot
	}
	c.keyFactors = slices.Grow(c.keyFactors[:0], len(c.points))[:len(c.points)]
	for i := range c.equations {
		c.equations[i].commitmentIndex = uint16(len(c.points))
		c.points = append(c.points, point{Encoding: *c.equations[i].item.getCommitment()})
	}
}

// bisect sets the verdicts of the valid equations, given the sum of all.
func (c *combinedCheck) bisect(equations []equation, sum *edwards25519.Point) {
	if sum.Equal(edwards25519.NewIdentityPoint()) == 1 {
		for i := range equations {
			*equations[i].verdict = true
		}
	} else if middle := len(equations) / 2; middle > 0 {
		firstSum := c.sumEquations(equations[:middle])
		c.bisect(equations[:middle], firstSum)
		c.bisect(equations[middle:], new(edwards25519.Point).Subtract(sum, firstSum))
	}
}

// sumEquations returns the cofactor times the sum of equations, each times its factor.
func (c *combinedCheck) sumEquations(equations []equation) *edwards25519.Point {
	var baseFactor wideScalar
	c.terms = c.terms[:0]
	for i := range equations {
		e := &equations[i]
		c.keyFactors[e.keyIndex].addFactorProduct(&e.challenge, e.factor)
		baseFactor.addFactorProduct(&e.negatedS, e.factor)
		c.terms = append(c.terms, term{Scalar: simd.Scalar{e.factor[0], e.factor[1]}, Point: &c.points[e.commitmentIndex]})
	}
	for i := range equations {
		if index := equations[i].keyIndex; c.keyFactors[index] != (wideScalar{}) {
			c.terms = append(c.terms, term{Scalar: c.keyFactors[index].reduce(), Point: &c.points[index]})
			c.keyFactors[index] = wideScalar{}
		}
	}
	c.terms = append(c.terms, term{Scalar: baseFactor.reduce(), Point: &c.points[0]})
	sum := c.backend.sumTerms(c.terms)
	return sum.MultByCofactor(sum)
}
