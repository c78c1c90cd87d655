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

// affinePoint is a cachedPoint whose twiceZ is 1, which saves a multiplication. Its elements have magnitude 1.
type affinePoint struct {
	yPlusX, yMinusX, twiceDT element
}

// The identity as a row of a point, and of a cachedPoint.
var (
	identityRow       = row{{}, limbs{1}.pack(), limbs{1}.pack(), {}}
	cachedIdentityRow = row{limbs{1}.pack(), limbs{1}.pack(), {}, limbs{2}.pack()}
)

func (p *point) setIdentity() { p.x, p.y, p.z, p.t = *zero, *one, *one, *zero }

func (p *point) setAffine(q *affinePoint) {
	subtract(&p.x, &q.yPlusX, &q.yMinusX)
	add(&p.y, &q.yPlusX, &q.yMinusX)
	normalize(&p.x)
	normalize(&p.y)
	p.z = *one
	multiply(&p.t, &p.x, &p.y)
}

// toAffine takes scale = 1 / 2z.
func (p *point) toAffine(out *affinePoint, scale *element) {
	multiply(&p.a, &p.x, scale)
	multiply(&p.b, &p.y, scale)
	multiply(&p.c, &p.t, scale)
	out.setCoordinates(&p.a, &p.b)
	multiply(&out.twiceDT, &p.c, twiceCurveD)
}

func (p *affinePoint) setCoordinates(x, y *element) {
	add(&p.yPlusX, y, x)
	subtract(&p.yMinusX, y, x)
	normalize(&p.yPlusX)
	normalize(&p.yMinusX)
}

func (p *point) toCached(out *cachedPoint) {
	multiply(&out.twiceDT, &p.t, twiceCurveD)
	out.setCoordinates(&p.x, &p.y)
	add(&out.twiceZ, &p.z, &p.z)
}

func (p *point) add(q *cachedPoint) {
	multiply(&p.z, &p.z, &q.twiceZ)
	p.addAffine(&q.affinePoint)
}

// addAffinePoint uses the formulas of Hisil, Wong, Carter and Dawson, whose A to H are the temporaries of p.
//
//go:noescape
func addAffinePoint(p *point, q *affinePoint)

func (p *point) addAffine(q *affinePoint) { addAffinePoint(p, q) }

// double multiplies p by 2^count, for count >= 1.
func (p *point) double(count int) {
	for range count {
		square(&p.a, &p.x)
		square(&p.b, &p.y)
		square(&p.c, &p.z)
		add(&p.d, &p.x, &p.x)
		multiply(&p.e, &p.d, &p.y)
		add(&p.h, &p.a, &p.b)
		subtract(&p.g, &p.b, &p.a)
		add(&p.c, &p.c, &p.c)
		subtract(&p.f, &p.c, &p.g)
		normalize(&p.g)
		normalize(&p.f)
		multiply(&p.z, &p.f, &p.g)
		multiply(&p.y, &p.g, &p.h)
		multiply(&p.x, &p.f, &p.e)
	}
	multiply(&p.t, &p.e, &p.h)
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
