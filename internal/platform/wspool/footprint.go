package wspool

import (
	"reflect"

	"kiwara.example/kiwara/internal/platform/memory"
)

const (
	maxObjectBytes = 1 << 10
	// typicalRecordBytes is the part of the buffer of crypto/tls that a small message uses.
	typicalRecordBytes = 256
)

// footprint lists the objects that a turn uses. Among thousands of connections none is cached, and each leads to the
// next, so a turn would wait for their cache misses one after another (journal/message-cost.md). It is immutable after Start.
type footprint struct {
	common [3]memory.Range
	input  [4]memory.Range
	output [2]memory.Range
}

func newFootprint(c *Connection) footprint {
	getRange := func(value reflect.Value) memory.Range { return memory.GetRange(value, maxObjectBytes) }
	transport := reflect.ValueOf(c.transport)
	return footprint{
		common: [...]memory.Range{getRange(reflect.ValueOf(c.stream)), getRange(reflect.ValueOf(c.stream.socket)), getRange(transport)},
		input: [...]memory.Range{
			getRange(findField(transport, "in", "cipher")), getRange(findField(transport, "in", "cipher", "aead")),
			memory.GetRange(findField(transport, "rawInput", "buf"), typicalRecordBytes), getRange(reflect.ValueOf(c.receiver)),
		},
		output: [...]memory.Range{getRange(findField(transport, "out", "cipher")), getRange(findField(transport, "out", "cipher", "aead"))},
	}
}

// findField follows pointers and interfaces. It returns the zero Value if a field is missing, as it is without TLS.
func findField(value reflect.Value, path ...string) reflect.Value {
	for _, name := range path {
		for value.Kind() == reflect.Pointer || value.Kind() == reflect.Interface {
			value = value.Elem()
		}
		if value.Kind() != reflect.Struct {
			return reflect.Value{}
		}
		value = value.FieldByName(name)
	}
	return value
}

func (f *footprint) prefetch(events uint32) {
	prefetchRanges(f.common[:])
	if events&eventReadable != 0 {
		prefetchRanges(f.input[:])
	}
	if events&eventOutput != 0 {
		prefetchRanges(f.output[:])
	}
}

func prefetchRanges(ranges []memory.Range) {
	for _, hint := range ranges {
		hint.Prefetch()
	}
}
