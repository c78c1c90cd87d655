package trading

import (
	"reflect"
	"slices"
	"strings"
	"sync"
)

// Field describes one field of a request or a reply.
type Field struct {
	reflect.StructField
	// Key is the name in JSON.
	Key string
	// IsOptional is the option omitempty or omitzero, and IsQuoted the option string.
	IsOptional, IsQuoted bool
}

// fieldsByType maps a reflect.Type to its []Field.
var fieldsByType sync.Map

// ListFields returns the fields of a struct type and of the structs that it embeds, in order. They are read-only.
func ListFields(structType reflect.Type) (fields []Field) {
	if cached, isCached := fieldsByType.Load(structType); isCached {
		return cached.([]Field)
	}
	for _, field := range reflect.VisibleFields(structType) {
		if tag, hasTag := field.Tag.Lookup("json"); hasTag {
			options := strings.Split(tag, ",")
			fields = append(fields, Field{field, options[0], strings.Contains(tag, ",omit"), slices.Contains(options[1:], "string")})
		}
	}
	fieldsByType.Store(structType, fields)
	return fields
}
