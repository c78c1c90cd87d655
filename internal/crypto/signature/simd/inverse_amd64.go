package simd

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519/field"
)

// This file inverts modulo p = 2^255 - 19 by the division steps of Bernstein and Yang, in the variant that
// starts with delta = 1/2. No branch or memory address depends on the operand.
const (
	signedLimbBits = 62
	signedLimbMask = 1<<signedLimbBits - 1
	// 590 steps suffice for any operands of 256 bits.
	roundCount, stepsPerRound = 10, 59
	// p is primeLow + primeHigh * 2^248.
	primeLow, primeHigh = -19, 128
	// primeInverse is 1/p modulo 2^62.
	primeInverse = 0x39435e50d79435e5
)

// signedLimbs is an integer in radix 2^62. Only the last limb may be negative.
type signedLimbs [5]int64

// transition maps (f, g) to (uf + vg, qf + rg) / 2^62.
type transition struct{ u, v, q, r int64 }

// invertElement sets e to 1/e, or leaves it 0, in about half the time of field.Element.Invert.
func invertElement(e *field.Element) {
	// The invariants are f = fFactor * e and g = gFactor * e, modulo p. In the end g is 0, and f is 1 or -1.
	f := signedLimbs{primeLow & signedLimbMask, signedLimbMask, signedLimbMask, signedLimbMask, primeHigh - 1}
	g, fFactor, gFactor := convertToSignedLimbs(e), signedLimbs{}, signedLimbs{1}
	zeta := int64(-1)
	for range roundCount {
		var t transition
		zeta, t = computeTransition(zeta, f[0], g[0])
		t.apply(&f, &g, 0, 0)
		t.applyModuloPrime(&fFactor, &gFactor)
	}
	fFactor.toFieldElement(e)
	e.Select(new(field.Element).Negate(e), e, int(uint64(f[4])>>(wordBits-1)))
}

// computeTransition runs one round of steps on the low limbs of f and g. zeta is -(delta + 1/2).
func computeTransition(zeta, f, g int64) (int64, transition) {
	const scale = 1 << (signedLimbBits - stepsPerRound)
	var u, v, q, r int64 = scale, 0, 0, scale
	for range stepsPerRound {
		negativeMask, oddMask := zeta>>(wordBits-1), -(g & 1)
		g += (f ^ negativeMask - negativeMask) & oddMask
		q += (u ^ negativeMask - negativeMask) & oddMask
		r += (v ^ negativeMask - negativeMask) & oddMask
		swapMask := negativeMask & oddMask
		zeta = zeta ^ swapMask - 1
		f += g & swapMask
		u, v = (u+q&swapMask)<<1, (v+r&swapMask)<<1
		g >>= 1
	}
	return zeta, transition{u, v, q, r}
}

// applyModuloPrime adds the multiples of p that make the division exact, and that keep f and g in (-2p, p).
func (t *transition) applyModuloPrime(f, g *signedLimbs) {
	fSign, gSign := f[4]>>(wordBits-1), g[4]>>(wordBits-1)
	fMultiple, gMultiple := t.u&fSign+t.v&gSign, t.q&fSign+t.r&gSign
	fMultiple -= (primeInverse*(t.u*f[0]+t.v*g[0]) + fMultiple) & signedLimbMask
	gMultiple -= (primeInverse*(t.q*f[0]+t.r*g[0]) + gMultiple) & signedLimbMask
	t.apply(f, g, fMultiple, gMultiple)
}

// apply adds fMultiple and gMultiple times p before the division, which must be exact.
func (t *transition) apply(f, g *signedLimbs, fMultiple, gMultiple int64) {
	previous := *f
	f.setCombination(t.u, &previous, t.v, g, fMultiple)
	g.setCombination(t.q, &previous, t.r, g, gMultiple)
}

// setCombination sets l, which may be y, to (ax + by + primeMultiple * p) / 2^62.
func (l *signedLimbs) setCombination(a int64, x *signedLimbs, b int64, y *signedLimbs, primeMultiple int64) {
	_, sum := int128{}.addProduct(primeLow, primeMultiple).addProduct(a, x[0]).addProduct(b, y[0]).splitLimb()
	for i := 1; i < len(l)-1; i++ {
		l[i-1], sum = sum.addProduct(a, x[i]).addProduct(b, y[i]).splitLimb()
	}
	l[3], sum = sum.addProduct(primeHigh, primeMultiple).addProduct(a, x[4]).addProduct(b, y[4]).splitLimb()
	l[4] = int64(sum.low)
}

type int128 struct {
	low  uint64
	high int64
}

func (s int128) addProduct(a, b int64) int128 {
	high, low := bits.Mul64(uint64(a), uint64(b))
	low, carry := bits.Add64(low, s.low, 0)
	high, _ = bits.Add64(high, uint64(s.high), carry)
	return int128{low, int64(high) - a>>(wordBits-1)&b - b>>(wordBits-1)&a}
}

func (s int128) splitLimb() (limb int64, rest int128) {
	return int64(s.low & signedLimbMask), int128{s.low>>signedLimbBits | uint64(s.high)<<(wordBits-signedLimbBits), s.high >> signedLimbBits}
}

func convertToSignedLimbs(e *field.Element) (l signedLimbs) {
	w := DecodeScalar((*[32]byte)(e.Bytes()))
	for i, limb := range [...]uint64{w[0], w[0]>>62 | w[1]<<2, w[1]>>60 | w[2]<<4, w[2]>>58 | w[3]<<6, w[3] >> 56} {
		l[i] = int64(limb & signedLimbMask)
	}
	return l
}

// toFieldElement requires l in (-2p, p).
func (l signedLimbs) toFieldElement(out *field.Element) {
	// Each pass adds p to a negative value.
	for range 2 {
		sign := l[4] >> (wordBits - 1)
		l[0], l[4] = l[0]+primeLow&sign, l[4]+primeHigh&sign
		for i := range len(l) - 1 {
			l[i], l[i+1] = l[i]&signedLimbMask, l[i+1]+l[i]>>signedLimbBits
		}
	}
	var encoded [32]byte
	for i, word := range [...]int64{l[0] | l[1]<<62, l[1]>>2 | l[2]<<60, l[2]>>4 | l[3]<<58, l[3]>>6 | l[4]<<56} {
		binary.LittleEndian.PutUint64(encoded[8*i:], uint64(word))
	}
	_, _ = out.SetBytes(encoded[:]) // Only a wrong length fails.
}
