package simd

import (
	"slices"

	"kiwara.example/kiwara/internal/crypto/signature/keycache"
)

// keyCoordinates saves the square root in decoding a key. It holds x.
var keyCoordinates keycache.Cache[laneWords]

// decoder is the working memory for decoding points.
type decoder struct {
	points [interleavedCount]point
	powers [interleavedCount]powers
}

func appendPoints(points []*Point, terms []Term) []*Point {
	for i := range terms {
		points = append(points, terms[i].Point)
	}
	return points
}

// hasValidPoints requires that the points of terms are decoded.
func hasValidPoints(terms []Term) bool {
	return !slices.ContainsFunc(terms, func(term Term) bool { return !term.Point.isValid })
}

// decodePoints decodes those of points that are neither decoded nor cached, in full vectors.
func (d *decoder) decodePoints(points []*Point) {
	queued := make([]*Point, 0, interleavedCount*maxLanes)
	for _, source := range points {
		if source.isDecoded {
			continue
		}
		if source.isDecoded = true; source.loadCached() {
			continue
		}
		if queued = append(queued, source); len(queued) == interleavedCount*LaneCount {
			d.computeRoots(queued)
			queued = queued[:0]
		}
	}
	d.computeRoots(queued)
}

func (p *Point) loadCached() (isFound bool) {
	if p.IsKey {
		if x := keyCoordinates.Get(&p.Encoding); x != nil {
			p.x, p.isValid = *x, true
		}
	}
	return p.isValid
}

// computeRoots decodes at most interleavedCount vectors of points.
func (d *decoder) computeRoots(points []*Point) {
	vectors := slices.AppendSeq(make([][]*Point, 0, interleavedCount), slices.Chunk(points, LaneCount))
	for i, vector := range vectors {
		d.points[i].startDecoding(vector, &d.powers[i][0])
	}
	exponentiate(d.powers[:len(vectors)])
	for i, vector := range vectors {
		d.points[i].finishDecoding(vector, &d.powers[i][len(powerChain)])
	}
	for _, decoded := range points {
		if decoded.IsKey && decoded.isValid {
			keyCoordinates.Put(&decoded.Encoding, decoded.x)
		}
	}
}

func (p *point) loadY(points []*Point) {
	for lane, source := range points {
		p.y.setLane(lane, decodeLimbs(&source.Encoding))
	}
}

// startDecoding loads the y coordinates of points. Since x^2 = u/v with
// u = y^2 - 1 and v = d y^2 + 1, it leaves u in p.a, v in p.b and uv in out.
func (p *point) startDecoding(points []*Point, out *element) {
	p.loadY(points)
	square(&p.a, &p.y)
	multiply(&p.b, &p.a, curveD)
	subtract(&p.a, &p.a, one)
	add(&p.b, &p.b, one)
	multiply(out, &p.a, &p.b)
}

// finishDecoding takes power = (uv)^((p-5)/8) and sets x and isValid of points.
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
		if decoded.isValid = difference.isZero(lane); !decoded.isValid {
			root, negatedRoot, decoded.isValid = &p.g, &p.h, sum.isZero(lane)
		}
		if root.getLane(lane)[0]&1 != uint64(decoded.Encoding[31]>>7) {
			root = negatedRoot
		}
		decoded.x = root.getWords(lane)
	}
}

// loadPoints sets the first lanes of p to the decoded points. The other lanes are undefined.
func (p *point) loadPoints(points []*Point) {
	p.loadY(points)
	for lane, source := range points {
		p.x.setWords(lane, &source.x)
	}
	p.z = *one
	multiply(&p.t, &p.x, &p.y)
}
