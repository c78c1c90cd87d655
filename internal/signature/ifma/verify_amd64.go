package ifma

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"golang.org/x/sys/cpu"
)

const (
	// maxCombinedItems keeps the tables of one sum within a 1 MiB L2 cache.
	maxCombinedItems = 128
	factorBytes      = 16
)

// Supported reports whether this processor can run Verify.
var Supported = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL

var baseEncoding = [32]byte(edwards25519.NewGeneratorPoint().Bytes())

// equation holds the scalars of one signature. They are meaningless unless canonical.
type equation struct {
	challenge, negatedS edwards25519.Scalar
	canonical           bool
}

// verifier is the working memory of Verify. It holds no pointer.
type verifier struct {
	multiscalar
	equations  [maxCombinedItems]equation
	keyFactors [maxCombinedItems]edwards25519.Scalar
	random     [maxCombinedItems * factorBytes]byte
}

var verifierPool = sync.Pool{New: func() any { return newAligned[verifier]() }}

// Verify returns the verdict of each of items. It requires Supported.
func Verify(items []Item) []bool {
	v := verifierPool.Get().(*verifier)
	defer verifierPool.Put(v)
	verdicts := make([]bool, 0, len(items))
	// Equal parts avoid a small last one, which would pay for all the doublings.
	partCount := len(items)/maxCombinedItems + 1
	for part := range slices.Chunk(items, len(items)/partCount+1) {
		for i := range part {
			v.equations[i].load(&part[i])
		}
		if len(part) > lanes && v.verifyCombined(part) {
			for i := range part {
				verdicts = append(verdicts, v.equations[i].canonical)
			}
			continue
		}
		for start := 0; start < len(part); start += lanes {
			verdicts = v.verifyExactly(verdicts, part[start:min(start+lanes, len(part))], v.equations[start:])
		}
	}
	return verdicts
}

func (e *equation) load(item *Item) {
	_, err := e.negatedS.SetCanonicalBytes(item.Signature[32:])
	e.canonical = err == nil
	e.negatedS.Negate(&e.negatedS)
	var preimage [96]byte
	copy(preimage[:], item.Signature[:32])
	copy(preimage[32:], item.Key[:])
	copy(preimage[64:], item.Digest[:])
	digest := sha512.Sum512(preimage[:])
	_, _ = e.challenge.SetUniformBytes(digest[:]) // Only a wrong length fails.
}

// verifyExactly appends the verdicts of at most lanes items.
func (v *verifier) verifyExactly(verdicts []bool, items []Item, equations []equation) []bool {
	v.reset(3 * lanes)
	for lane := range items {
		v.setTerm(lane, []byte{0: 1, 31: 0}, [32]byte(items[lane].Signature[:]))
		v.setTerm(lanes+lane, equations[lane].challenge.Bytes(), items[lane].Key)
		v.setTerm(2*lanes+lane, equations[lane].negatedS.Bytes(), baseEncoding)
	}
	valid := v.evaluate()
	small := v.sum.hasSmallOrder()
	for lane := range items {
		verdicts = append(verdicts, equations[lane].canonical && valid[lane] && small[lane])
	}
	return verdicts
}

// verifyCombined reports whether every one of items with a canonical s is valid.
// The terms are the keys, the base point and then each R, so that the half-length
// factors of R fill whole groups, whose upper digits are skipped.
func (v *verifier) verifyCombined(items []Item) bool {
	keys, keyIndexes := indexKeys(items, make([]*[32]byte, 0, maxCombinedItems))
	v.reset(len(keys) + 1 + len(items))
	clear(v.keyFactors[:len(keys)])
	rand.Read(v.random[:len(items)*factorBytes])
	var factor, baseFactor edwards25519.Scalar
	for i := range items {
		equation, keyFactor := &v.equations[i], &v.keyFactors[keyIndexes[i]]
		if !equation.canonical {
			continue
		}
		var bits [32]byte
		copy(bits[:factorBytes], v.random[i*factorBytes:])
		bits[factorBytes-1] >>= 2 // No signed digit carries beyond factorBytes.
		_, _ = factor.SetCanonicalBytes(bits[:])
		v.setTerm(len(keys)+1+i, bits[:], [32]byte(items[i].Signature[:]))
		keyFactor.MultiplyAdd(&factor, &equation.challenge, keyFactor)
		baseFactor.MultiplyAdd(&factor, &equation.negatedS, &baseFactor)
	}
	for i, key := range keys {
		v.setTerm(i, v.keyFactors[i].Bytes(), *key)
	}
	v.setTerm(len(keys), baseFactor.Bytes(), baseEncoding)
	if valid := v.evaluate(); slices.Contains(valid[:], false) {
		return false
	}
	v.sum.sumLanes(&v.addend)
	return v.sum.hasSmallOrder()[0]
}

// indexKeys appends the distinct keys of items to keys and returns each item's index in them.
func indexKeys(items []Item, keys []*[32]byte) (_ []*[32]byte, indexes [maxCombinedItems]int) {
	// A key that loses its slot to another one merely gets a second term.
	var slots [256]uint8
	for i := range items {
		key := &items[i].Key
		slot := &slots[key[0]]
		if *slot == 0 || *keys[*slot-1] != *key {
			keys = append(keys, key)
			*slot = uint8(len(keys))
		}
		indexes[i] = int(*slot - 1)
	}
	return keys, indexes
}
