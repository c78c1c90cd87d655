package simd

import (
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/crypto/signature/keycache"
)

// keyCache saves a square root, 192 doublings and an inversion per key, for 512 bytes.
var keyCache = keycache.New[keyMultiples](450_000)

// decoder is the working memory for decoding points.
type decoder struct {
	points [interleavedCount]point
	powers [interleavedCount]powers
	affine cachedPoint
	rows   [maxLanes]row
}

var decoderPool = sync.Pool{New: func() any { return newAligned[decoder]() }}

// DecodePoints sets IsValid of each of points, and prepares the valid ones for Sum.
func DecodePoints(points []Point) {
	d := decoderPool.Get().(*decoder)
	defer decoderPool.Put(d)
	keys, others := make([]*Point, 0, len(points)), make([]*Point, 0, len(points))
	for i := range points {
		if points[i].IsRecurring {
			keyCache.PrefetchSet(&points[i].Encoding)
			keys = append(keys, &points[i])
		} else {
			others = append(others, &points[i])
		}
	}
	// The keys' cache misses overlap the square roots.
	unfetched := keys
	for group := range slices.Chunk(others, interleavedCount*LaneCount) {
		for range min(len(group)+1, len(unfetched)) {
			keyCache.PrefetchValue(&unfetched[0].Encoding)
			unfetched = unfetched[1:]
		}
		d.decodeGroup(group)
	}
	repeated, rare := keys[:0], others[:0]
	missing := slices.DeleteFunc(keys, (*Point).loadMultiples)
	for _, key := range missing {
		// One vector of keys costs less to cache than the longer sum that any uncached key causes.
		if len(missing) <= LaneCount || keyCache.RecordMiss(&key.Encoding) {
			repeated = append(repeated, key)
		} else {
			key.IsRecurring, rare = false, append(rare, key)
		}
	}
	for group := range slices.Chunk(rare, interleavedCount*LaneCount) {
		d.decodeGroup(group)
	}
	for vector := range slices.Chunk(repeated, LaneCount) {
		d.expandKeys(vector)
	}
}

func (p *Point) loadMultiples() (isCached bool) {
	p.multiples = keyCache.Get(&p.Encoding)
	p.IsValid = p.multiples != nil
	return p.IsValid
}

func (d *decoder) decodeGroup(points []*Point) {
	d.computeRoots(points)
	for start := 0; start < len(points); start += LaneCount {
		d.storeAffine(&d.points[start/LaneCount], half)
		for lane, decoded := range points[start:min(start+LaneCount, len(points))] {
			decoded.affine = affineRow(d.rows[lane][:])
		}
	}
}

// storeAffine sets d.rows to the lanes of source, and takes scale = 1 / 2z.
func (d *decoder) storeAffine(source *point, scale *element) {
	source.toAffine(&d.affine.affinePoint, scale)
	storeRows(d.rows[:], &d.affine.yPlusX)
}

// expandKeys decodes one vector of keys, and computes and caches their multiples.
func (d *decoder) expandKeys(keys []*Point) {
	d.computeRoots(keys)
	// Montgomery's trick inverts every z at once. The temporary h holds the product of the earlier ones.
	zProduct := &d.powers[0][0]
	*zProduct = *one
	for word := range scalarWords {
		if word > 0 {
			d.points[word] = d.points[word-1]
			d.points[word].double(wordBits)
		}
		d.points[word].h = *zProduct
		multiply(zProduct, zProduct, &d.points[word].z)
	}
	inverse := invert(d.powers[:1])
	multiply(inverse, inverse, half)
	var multiples [maxLanes]keyMultiples
	for word := scalarWords - 1; word >= 0; word-- {
		shifted := &d.points[word]
		multiply(&shifted.h, &shifted.h, inverse)
		multiply(inverse, inverse, &shifted.z)
		d.storeAffine(shifted, &shifted.h)
		for lane := range keys {
			multiples[lane][word] = affineRow(d.rows[lane][:])
		}
	}
	for lane, key := range keys {
		if key.IsValid {
			key.multiples = keyCache.Put(&key.Encoding, multiples[lane])
		}
	}
}

// computeRoots decodes at most interleavedCount vectors of points into d.points.
func (d *decoder) computeRoots(points []*Point) {
	vectors := slices.AppendSeq(make([][]*Point, 0, interleavedCount), slices.Chunk(points, LaneCount))
	for i, vector := range vectors {
		d.points[i].startDecoding(vector, &d.powers[i][0])
	}
	exponentiate(d.powers[:len(vectors)])
	for i, vector := range vectors {
		d.points[i].finishDecoding(vector, &d.powers[i][len(powerChain)])
	}
}

// startDecoding loads the y coordinates of points. Since x^2 = u/v with
// u = y^2 - 1 and v = d y^2 + 1, it leaves u in p.a, v in p.b and uv in out.
func (p *point) startDecoding(points []*Point, out *element) {
	for lane, source := range points {
		p.y.setLane(lane, decodeLimbs(&source.Encoding))
	}
	square(&p.a, &p.y)
	multiply(&p.b, &p.a, curveD)
	subtract(&p.a, &p.a, one)
	add(&p.b, &p.b, one)
	normalize(&p.a)
	multiply(out, &p.a, &p.b)
}

// finishDecoding takes power = (uv)^((p-5)/8) and sets IsValid of points and their lanes of p.
// As ZIP-215 requires, it accepts y >= p, and x = 0 with the sign bit set.
func (p *point) finishDecoding(points []*Point, power *element) {
	u, v, difference, sum := &p.a, &p.b, &p.c, &p.d
	multiply(&p.e, u, power)
	multiply(&p.g, &p.e, sqrtMinusOne)
	square(sum, &p.e)
	multiply(sum, sum, v)
	subtract(difference, u, sum)
	add(sum, sum, u)
	subtract(&p.f, zero, &p.e)
	subtract(&p.h, zero, &p.g)
	for _, unreduced := range [...]*element{difference, sum, &p.f, &p.h} {
		normalize(unreduced)
	}
	for lane, decoded := range points {
		root, negatedRoot := &p.e, &p.f
		if decoded.IsValid = difference.isZero(lane); !decoded.IsValid {
			root, negatedRoot, decoded.IsValid = &p.g, &p.h, sum.isZero(lane)
		}
		if root.isOdd(lane) != (decoded.Encoding[31]>>7 == 1) {
			root = negatedRoot
		}
		words := root.getWords(lane)
		p.x.setWords(lane, &words)
	}
	p.z = *one
	multiply(&p.t, &p.x, &p.y)
}
