// Package container has the lists, queues and hash tables of clearing. They are pointer-free and addressed by 32-bit indexes.
package container

import "unsafe"

// Span is the elements [start, end) of a buffer. Unlike a slice, it stays valid when the buffer is reallocated.
type Span struct{ Start, End uint32 }

// NewSpan returns the elements [start, end).
func NewSpan(start, end int) Span { return Span{uint32(start), uint32(end)} }

// GetLength returns the number of elements.
func (s Span) GetLength() int { return int(s.End - s.Start) }

// GetSpan returns the elements s of buffer.
func GetSpan[T any](buffer []T, s Span) []T { return buffer[s.Start:s.End] }

// ResizeZeroed returns length zero values, in the array of buffer if it is large enough.
func ResizeZeroed[T any](buffer []T, length int) []T {
	return append(buffer[:0], make([]T, length)...)
}

// AppendStale appends an element of any value and returns it. The caller must overwrite it, because generic code zeroes
// through a temporary, whose overlapping stores stall the processor. AppendStale doubles a full list: append would grow a
// large one by a quarter, and so touch five times its size in new memory. It avoids the powers of two, at which the hash tables grow.
func AppendStale[T any](list *[]T) *T {
	length := len(*list)
	if length == cap(*list) {
		*list = append(make([]T, 0, max(1, 2*length+length/64)), *list...)
	}
	*list = (*list)[:length+1]
	return &(*list)[length]
}

// Reserve returns list with room for count more elements. Like AppendStale, it at least doubles a list that it must move.
func Reserve[T any](list []T, count int) []T {
	if len(list)+count <= cap(list) {
		return list
	}
	return append(make([]T, 0, max(len(list)+count, 2*cap(list))), list...)
}

// Recycle empties buffer for its next use. It frees a large one that is mostly unused, so that a burst holds no memory.
func Recycle[T any](buffer []T) []T {
	const minFreedBytes, maxUnusedRatio = 2 << 20, 8
	var element T
	if cap(buffer) > maxUnusedRatio*len(buffer) && cap(buffer)*int(unsafe.Sizeof(element)) >= minFreedBytes {
		return nil
	}
	return buffer[:0]
}

// IsSparse reports whether a list of length elements, of which usedCount are in use, is worth compacting.
func IsSparse(usedCount, length int) bool {
	const minLength, maxUnusedRatio = 256, 4
	return length >= minLength && length > maxUnusedRatio*usedCount
}
