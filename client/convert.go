package client

import "slices"

type integer interface {
	~uint8 | ~int32 | ~uint32 | ~uint64
}

func convertAll[To, From integer](values []From) []To {
	return mapSlice(values, func(value From) To { return To(value) })
}

// mapSlice returns nil for no values.
func mapSlice[To, From any](values []From, convert func(From) To) []To {
	converted := slices.Grow([]To(nil), len(values))
	for _, value := range values {
		converted = append(converted, convert(value))
	}
	return converted
}
