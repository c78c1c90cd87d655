package simd

import "filippo.io/edwards25519"

// point is one point per lane of the curve -x^2 + y^2 = 1 + d x^2 y^2, in the
// extended coordinates of Hisil, Wong, Carter and Dawson: (x/z, y/z) with xy = zt.
// The formulas are complete, so they also hold for points of small order.
type point struct {
	// The coordinates have magnitude 1.
	x, y, z, t element
	// a to h are temporaries, which share the alignment of the point.
	a, b, c, d, e, f, g, h element
}

// cachedPoint is a point in the form that addition consumes.
type cachedPoint struct {
	affinePoint
	twiceZ element
}

// affinePoint is a cachedPoint whose twiceZ is 1, which saves a multiplication.
type affinePoint struct {
	yPlusX, yMinusX, twiceDT element
}

// The identity as a row of a point, and of a cachedPoint.
var (
	identityRow       = row{{}, {1}, {1}, {}}
	cachedIdentityRow = row{{1}, {1}, {}, {2}}
)

func (p *point) setIdentity() { p.x, p.y, p.z, p.t = *zero, *one, *one, *zero }

// toAffine takes scale = 1 / 2z.
func (p *point) toAffine(out *affinePoint, scale *element) {
	multiply(&p.a, &p.x, scale)
	multiply(&p.b, &p.y, scale)
	multiply(&p.c, &p.t, scale)
	add(&out.yPlusX, &p.b, &p.a)
	subtract(&out.yMinusX, &p.b, &p.a)
	multiply(&out.twiceDT, &p.c, twiceCurveD)
}

func (p *point) toCached(out *cachedPoint) {
	multiply(&out.twiceDT, &p.t, twiceCurveD)
	add(&out.yPlusX, &p.y, &p.x)
	subtract(&out.yMinusX, &p.y, &p.x)
	add(&out.twiceZ, &p.z, &p.z)
}

func (p *point) add(q *cachedPoint) {
	multiply(&p.z, &p.z, &q.twiceZ)
	p.addAffine(&q.affinePoint)
}

func (p *point) addAffine(q *affinePoint) {
	subtract(&p.a, &p.y, &p.x)
	add(&p.b, &p.y, &p.x)
	multiply(&p.c, &p.t, &q.twiceDT)
	multiply(&p.a, &p.a, &q.yMinusX)
	multiply(&p.b, &p.b, &q.yPlusX)
	subtract(&p.f, &p.z, &p.c)
	add(&p.g, &p.z, &p.c)
	subtract(&p.e, &p.b, &p.a)
	add(&p.h, &p.b, &p.a)
	p.completeXYZ()
	multiply(&p.t, &p.e, &p.h)
}

// double multiplies p by 2^count, for count >= 1.
func (p *point) double(count int) {
	for range count {
		add(&p.d, &p.x, &p.y)
		square(&p.a, &p.x)
		square(&p.b, &p.y)
		square(&p.c, &p.z)
		square(&p.d, &p.d)
		add(&p.h, &p.a, &p.b)
		subtract(&p.g, &p.a, &p.b)
		add(&p.c, &p.c, &p.c)
		subtract(&p.e, &p.h, &p.d)
		add(&p.f, &p.c, &p.g)
		normalize(&p.e)
		p.completeXYZ()
	}
	multiply(&p.t, &p.e, &p.h)
}

func (p *point) completeXYZ() {
	multiply(&p.z, &p.f, &p.g)
	multiply(&p.y, &p.g, &p.h)
	multiply(&p.x, &p.f, &p.e)
}

func (p *point) convertFirstLane() *edwards25519.Point {
	x, y := p.x.getWords(0).toFieldElement(), p.y.getWords(0).toFieldElement()
	z, t := p.z.getWords(0).toFieldElement(), p.t.getWords(0).toFieldElement()
	converted, err := new(edwards25519.Point).SetExtendedCoordinates(&x, &y, &z, &t)
	if err != nil {
		panic(err) // The formulas are complete, so a sum of points is a point.
	}
	return converted
}

// hasSmallOrder reports per lane whether 8p is the identity, and overwrites p.
func (p *point) hasSmallOrder() (small [maxLanes]bool) {
	// Only the identity and the point of order 2 have x = 0.
	p.double(2)
	for lane := range LaneCount {
		small[lane] = p.x.isZero(lane)
	}
	return small
}
