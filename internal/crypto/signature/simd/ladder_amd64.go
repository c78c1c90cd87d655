package simd

import (
	"slices"
	"sync"
)

// ladderConstant is (486662 - 2) / 4, the a24 of RFC 7748.
var ladderConstant = broadcast(limbs{121665})

// ladder is the working memory of MultiplyMontgomery. The coordinates have magnitude 1, and are named as in RFC 7748.
type ladder struct {
	x1, x2, z2, x3, z3 element
	a, b, c, d, e      element
	powers             [1]powers
}

var ladderPool = sync.Pool{New: func() any { return newAligned[ladder]() }}

// selectElement sets out to b if mask has all bits set, and to a if it has none, in constant time.
//
//go:noescape
func selectElement(out, a, b *element, mask uint64)

// MultiplyMontgomery replaces each of points with X25519(secret, point) of RFC 7748, in constant time.
func MultiplyMontgomery(secret *[32]byte, points [][32]byte) {
	l := ladderPool.Get().(*ladder)
	defer ladderPool.Put(l)
	scalar := DecodeScalar(secret)
	// Clamping clears the three lowest bits and bit 255, and sets bit 254.
	scalar[0] &^= 7
	scalar[scalarWords-1] = scalar[scalarWords-1]&^(1<<63) | 1<<62
	for vector := range slices.Chunk(points, LaneCount) {
		for lane := range vector {
			l.x1.setLane(lane, decodeLimbs(&vector[lane]))
		}
		product := l.multiplyLanes(&scalar)
		for lane := range vector {
			coordinate := product.getWords(lane).toFieldElement()
			vector[lane] = [32]byte(coordinate.Bytes())
		}
	}
	*l = ladder{}
}

// multiplyLanes returns the u coordinates of scalar times l.x1. The lowest bit of scalar must be 0, so no final swap is needed.
func (l *ladder) multiplyLanes(scalar *Scalar) *element {
	l.x2, l.z2, l.x3, l.z3 = *one, *zero, l.x1, *one
	previousBit := uint64(0)
	for index := scalarBits - 2; index >= 0; index-- {
		bit := scalar[index/wordBits] >> (index % wordBits) & 1
		l.advanceStep(-(bit ^ previousBit))
		previousBit = bit
	}
	l.powers[0][0] = l.z2
	multiply(&l.x2, &l.x2, invert(l.powers[:]))
	return &l.x2
}

// advanceStep adds the two points and doubles one. The sum is symmetric, so swapMask only selects the one to double.
func (l *ladder) advanceStep(swapMask uint64) {
	add(&l.a, &l.x2, &l.z2)
	subtract(&l.b, &l.x2, &l.z2)
	add(&l.c, &l.x3, &l.z3)
	subtract(&l.d, &l.x3, &l.z3)
	normalizeEach(&l.a, &l.b, &l.c, &l.d)
	selectElement(&l.x2, &l.a, &l.c, swapMask)
	selectElement(&l.z2, &l.b, &l.d, swapMask)
	multiply(&l.d, &l.d, &l.a)
	multiply(&l.c, &l.c, &l.b)
	square(&l.a, &l.x2)
	square(&l.b, &l.z2)
	add(&l.x3, &l.d, &l.c)
	subtract(&l.z3, &l.d, &l.c)
	subtract(&l.e, &l.a, &l.b)
	normalizeEach(&l.x3, &l.z3, &l.e)
	multiply(&l.z2, &l.e, ladderConstant)
	square(&l.z3, &l.z3)
	square(&l.x3, &l.x3)
	multiply(&l.x2, &l.a, &l.b)
	add(&l.z2, &l.z2, &l.a)
	multiply(&l.z3, &l.z3, &l.x1)
	multiply(&l.z2, &l.z2, &l.e)
}

func normalizeEach(elements ...*element) {
	if hasIFMA {
		return
	}
	for _, unreduced := range elements {
		normalize(unreduced)
	}
}
