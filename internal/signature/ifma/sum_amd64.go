package ifma

import (
	"slices"
	"sync"

	"golang.org/x/sys/cpu"
)

// MaxTerms bounds one sum, and keeps its tables within a 1 MiB L2 cache.
const MaxTerms = 33 * lanes

// Supported reports whether this processor can run the package's functions.
var Supported = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL

var multiscalarPool = sync.Pool{New: func() any { return newAligned[multiscalar]() }}

// CheckSum reports, in variable time, whether each of at most MaxTerms terms has
// a valid point and their sum has small order. Short scalars cost less if they
// are adjacent.
func CheckSum(terms []Term) bool {
	m := multiscalarPool.Get().(*multiscalar)
	defer multiscalarPool.Put(m)
	m.reset(len(terms))
	for i := range terms {
		m.setTerm(i, &terms[i])
	}
	valid := m.evaluate()
	m.sum.sumLanes(&m.addend)
	return !slices.Contains(valid[:], false) && m.sum.hasSmallOrder()[0]
}

// CheckTriples returns CheckSum of each of triples, using one lane for each.
func CheckTriples(triples [][3]Term) []bool {
	m := multiscalarPool.Get().(*multiscalar)
	defer multiscalarPool.Put(m)
	results := make([]bool, 0, len(triples))
	for part := range slices.Chunk(triples, lanes) {
		m.reset(3 * lanes)
		for lane := range part {
			for i := range part[lane] {
				m.setTerm(i*lanes+lane, &part[lane][i])
			}
		}
		valid := m.evaluate()
		small := m.sum.hasSmallOrder()
		for lane := range part {
			results = append(results, valid[lane] && small[lane])
		}
	}
	return results
}
