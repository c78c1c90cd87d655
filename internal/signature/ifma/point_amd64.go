package ifma

// point is one point per lane of the curve -x^2 + y^2 = 1 + d x^2 y^2, in the
// extended coordinates of Hisil, Wong, Carter and Dawson: (x/z, y/z) with xy = zt.
// The formulas are complete, so they also hold for points of small order.
type point struct {
	x, y, z, t element
	// a to h are temporaries, which share the alignment of the point.
	a, b, c, d, e, f, g, h element
}

// cachedPoint is a point in the form that addition consumes.
type cachedPoint struct {
	yPlusX, yMinusX, twiceZ, twiceDT element
}

func (p *point) setIdentity() { p.x, p.y, p.z, p.t = *zero, *one, *one, *zero }

func (p *point) toCached(out *cachedPoint) {
	multiply(&out.twiceDT, &p.t, twiceCurveD)
	add(&out.yPlusX, &p.y, &p.x)
	subtract(&out.yMinusX, &p.y, &p.x)
	add(&out.twiceZ, &p.z, &p.z)
}

func (p *point) add(q *cachedPoint) {
	subtract(&p.a, &p.y, &p.x)
	add(&p.b, &p.y, &p.x)
	multiply(&p.d, &p.z, &q.twiceZ)
	multiply(&p.c, &p.t, &q.twiceDT)
	multiply(&p.a, &p.a, &q.yMinusX)
	multiply(&p.b, &p.b, &q.yPlusX)
	subtract(&p.f, &p.d, &p.c)
	add(&p.g, &p.d, &p.c)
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
		p.completeXYZ()
	}
	multiply(&p.t, &p.e, &p.h)
}

func (p *point) completeXYZ() {
	multiply(&p.y, &p.g, &p.h)
	multiply(&p.x, &p.e, &p.f)
	multiply(&p.z, &p.f, &p.g)
}

// sumLanes sets every lane of p to the sum of its lanes.
func (p *point) sumLanes(temporary *cachedPoint) {
	for distance := 1; distance < lanes; distance *= 2 {
		p.toCached(temporary)
		var rows [lanes]tableRow
		var ordered, swapped [lanes]*tableRow
		for lane := range lanes {
			ordered[lane], swapped[lane] = &rows[lane], &rows[lane^distance]
		}
		scatterLanes(&ordered, temporary)
		gatherLanes(temporary, &swapped)
		p.add(temporary)
	}
}

// hasSmallOrder reports per lane whether 8p is the identity, and overwrites p.
func (p *point) hasSmallOrder() (small [lanes]bool) {
	// Only the identity and the point of order 2 have x = 0.
	p.double(2)
	for lane := range lanes {
		small[lane] = p.x.isZero(lane)
	}
	return small
}

// startDecoding loads the y coordinates of encodings. Since x^2 = u/v with
// u = y^2 - 1 and v = d y^2 + 1, it leaves u in p.a, v in p.b and uv in out.
func (p *point) startDecoding(encodings *[lanes][32]byte, out *element) {
	for lane := range lanes {
		p.y.setLane(lane, decodeLimbs(&encodings[lane]))
	}
	square(&p.a, &p.y)
	multiply(&p.b, &p.a, curveD)
	subtract(&p.a, &p.a, one)
	add(&p.b, &p.b, one)
	multiply(out, &p.a, &p.b)
}

// finishDecoding takes power = (uv)^((p-5)/8) and reports which encodings are
// points. As ZIP-215 requires, it accepts y >= p, and x = 0 with the sign bit set.
func (p *point) finishDecoding(encodings *[lanes][32]byte, power *element) (valid [lanes]bool) {
	u, v, rotated, difference, sum := &p.a, &p.b, &p.c, &p.d, &p.e
	multiply(&p.x, u, power)
	multiply(rotated, &p.x, sqrtMinusOne)
	square(sum, &p.x)
	multiply(sum, sum, v)
	subtract(difference, sum, u)
	add(sum, sum, u)
	for lane := range lanes {
		if valid[lane] = difference.isZero(lane); !valid[lane] {
			valid[lane] = sum.isZero(lane)
			p.x.setLane(lane, rotated.getLane(lane))
		}
	}
	negated := &p.f
	subtract(negated, zero, &p.x)
	for lane := range lanes {
		if p.x.getLane(lane).reduce()[0]&1 != uint64(encodings[lane][31]>>7) {
			p.x.setLane(lane, negated.getLane(lane))
		}
	}
	p.z = *one
	multiply(&p.t, &p.x, &p.y)
	return valid
}
