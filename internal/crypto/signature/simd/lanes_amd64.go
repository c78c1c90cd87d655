package simd

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// maxLanes is the number of 64-bit words in an AVX-512 register. With AVX2, only
// the first LaneCount words of a vector are used.
const maxLanes = 8

var (
	// hasIFMA makes each assembly function run its IFMA version, and not jump to the AVX2 one.
	hasIFMA = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL
	// Supported reports whether this processor can run the package's functions.
	Supported = hasIFMA || cpu.X86.HasAVX2 && cpu.X86.HasFMA
	// LaneCount is the number of points that one operation handles.
	LaneCount = countLanes()
)

func countLanes() int {
	if hasIFMA {
		return maxLanes
	}
	return maxLanes / 2
}

// row is one lane of four consecutive elements.
type row [4]laneWords

// gatherLanes sets lane i of the four elements that start at first to rows[i].
//
//go:noescape
func gatherLanes(first *element, rows *[maxLanes]*row)

// scatterLanes sets rows[i] to lane i of the four elements that start at first.
//
//go:noescape
func scatterLanes(rows *[maxLanes]*row, first *element)

// broadcastPoint sets every lane of out to one point, negated in the lanes whose bit is set in mask.
//
//go:noescape
func broadcastPoint(out *affinePoint, source *affineRow, mask uint8)

// negateLanes negates the lanes of p whose bit is set in mask. Afterwards
// p.twiceDT is valid only as an operand of multiply.
//
//go:noescape
func negateLanes(p *affinePoint, mask uint8)

// selectLanes sets lane i of out to lane i of entry indexes[i]. For each word of an
// affinePoint, table has maxDigit + 1 vectors of LaneCount lanes. It reads all of
// them, so its memory accesses do not depend on indexes.
//
//go:noescape
func selectLanes(out *affinePoint, table *uint64, indexes *[maxLanes]uint64)

// makeAligned returns count zero values, which must hold no pointer, on a cache-line
// boundary. The stack has no such alignment, and would split each vector access.
func makeAligned[T any](count int) []T {
	const alignment = 64
	var value *T
	buffer := make([]byte, uintptr(count)*unsafe.Sizeof(*value)+alignment)
	return unsafe.Slice((*T)(unsafe.Pointer(&buffer[-uintptr(unsafe.Pointer(&buffer[0]))%alignment])), count)
}

func newAligned[T any]() *T { return &makeAligned[T](1)[0] }

// loadRows is gatherLanes from every stride-th of rows. Lanes beyond the end get the last row.
func loadRows(first *element, rows []row, stride int) {
	var pointers [maxLanes]*row
	for lane := range LaneCount {
		pointers[lane] = &rows[min(lane*stride, len(rows)-1)]
	}
	gatherLanes(first, &pointers)
}

// storeRows is scatterLanes to the first LaneCount of rows.
func storeRows(rows []row, first *element) {
	var pointers [maxLanes]*row
	for lane := range LaneCount {
		pointers[lane] = &rows[lane]
	}
	scatterLanes(&pointers, first)
}
