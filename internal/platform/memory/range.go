package memory

import "reflect"

// Range is a hint for prefetching. It does not keep its memory allocated, and is harmless afterwards. The zero value is empty.
type Range struct{ start, end uintptr }

// GetRange returns at most maxBytes of what a pointer, or a slice up to its capacity, refers to. value may be an unexported field.
func GetRange(value reflect.Value, maxBytes uintptr) Range {
	switch value.Kind() {
	case reflect.Interface:
		return GetRange(value.Elem(), maxBytes)
	case reflect.Pointer:
		return Range{value.Pointer(), value.Pointer() + min(value.Type().Elem().Size(), maxBytes)}
	case reflect.Slice:
		return Range{value.Pointer(), value.Pointer() + min(uintptr(value.Cap())*value.Type().Elem().Size(), maxBytes)}
	default:
		return Range{}
	}
}

// IsEmpty reports whether r has no byte.
func (r Range) IsEmpty() bool { return r.start == 0 || r.start == r.end }

// Prefetch is PrefetchSlice for the bytes of r.
func (r Range) Prefetch() {
	if !r.IsEmpty() {
		prefetchRange(r.start, r.end)
	}
}
