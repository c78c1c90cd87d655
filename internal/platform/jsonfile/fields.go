package jsonfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// field is a struct field as encoding/json sees it.
type field struct {
	name       string
	valueType  reflect.Type
	isRequired bool
}

func listFields(structType reflect.Type) (fields []field) {
	for _, f := range reflect.VisibleFields(structType) {
		name, _, _ := strings.Cut(f.Tag.Get("json"), ",")
		if f.IsExported() && (!f.Anonymous || name != "") {
			fields = append(fields, field{cmp.Or(name, f.Name), f.Type, f.Tag.Get("jsonfile") == "required"})
		}
	}
	return fields
}

// fieldChecker walks valid JSON. It does not use json.Decoder.Token, which allocates for every token.
type fieldChecker struct {
	text         []byte
	offset       int
	fieldsByType map[reflect.Type][]field
}

// checkFields reports what encoding/json accepts silently: a repeated field, a null number or
// boolean, and a missing required field. text must have been decoded into targetType without an error.
func checkFields(text []byte, targetType reflect.Type) error {
	checker := &fieldChecker{text: text, fieldsByType: map[reflect.Type][]field{}}
	return checker.checkValue(checker.readToken(), targetType)
}

func isSeparator(character byte) bool {
	return character <= ' ' || character == ',' || character == ':'
}

// readToken returns the next bracket, brace, quoted string or literal.
func (c *fieldChecker) readToken() []byte {
	for isSeparator(c.text[c.offset]) {
		c.offset++
	}
	rest, length := c.text[c.offset:], 1
	switch rest[0] {
	case '{', '}', '[', ']':
	case '"':
		for ; rest[length] != '"'; length++ {
			if rest[length] == '\\' {
				length++
			}
		}
		length++
	default:
		for length < len(rest) && !isSeparator(rest[length]) && rest[length] != '}' && rest[length] != ']' {
			length++
		}
	}
	c.offset += length
	return rest[:length]
}

// checkValue consumes the value that starts with firstToken.
func (c *fieldChecker) checkValue(firstToken []byte, valueType reflect.Type) error {
	for valueType.Kind() == reflect.Pointer {
		valueType = valueType.Elem()
	}
	switch {
	case firstToken[0] == '[':
		return c.checkArray(getElementType(valueType))
	case firstToken[0] != '{':
		return nil
	case valueType.Kind() == reflect.Struct:
		return c.checkStruct(valueType)
	default:
		return c.checkMap(getElementType(valueType))
	}
}

func getElementType(containerType reflect.Type) reflect.Type {
	if kind := containerType.Kind(); kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map {
		return containerType.Elem()
	}
	return reflect.TypeFor[any]()
}

func (c *fieldChecker) checkArray(elementType reflect.Type) error {
	for token := c.readToken(); token[0] != ']'; token = c.readToken() {
		if err := c.checkValue(token, elementType); err != nil {
			return err
		}
	}
	return nil
}

// visitMembers passes each key of an object to checkMember, which consumes its value.
func (c *fieldChecker) visitMembers(checkMember func(key string) error) error {
	for token := c.readToken(); token[0] != '}'; token = c.readToken() {
		key, err := unquoteKey(token)
		if err == nil {
			err = checkMember(key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func unquoteKey(token []byte) (string, error) {
	if !bytes.ContainsRune(token, '\\') {
		return string(token[1 : len(token)-1]), nil
	}
	var key string
	err := json.Unmarshal(token, &key)
	return key, err
}

func (c *fieldChecker) checkMap(elementType reflect.Type) error {
	isPresent := map[string]bool{}
	return c.visitMembers(func(key string) error {
		if isPresent[key] {
			return c.newError(key, "is repeated")
		}
		isPresent[key] = true
		return c.checkValue(c.readToken(), elementType)
	})
}

func (c *fieldChecker) checkStruct(structType reflect.Type) error {
	fields, isListed := c.fieldsByType[structType]
	if !isListed {
		fields = listFields(structType)
		c.fieldsByType[structType] = fields
	}
	firstTokens := make([][]byte, len(fields))
	if err := c.visitMembers(func(key string) error {
		index := slices.IndexFunc(fields, func(f field) bool { return strings.EqualFold(f.name, key) })
		if index < 0 {
			return c.checkValue(c.readToken(), reflect.TypeFor[any]()) // An UnmarshalJSON method accepted the key.
		}
		if firstTokens[index] != nil {
			return c.newError(fields[index].name, "is repeated")
		}
		firstTokens[index] = c.readToken()
		return c.checkValue(firstTokens[index], fields[index].valueType)
	}); err != nil {
		return err
	}
	for index, token := range firstTokens {
		if fields[index].isRequired && (token == nil || string(token) == "null") {
			return c.newError(fields[index].name, "is required")
		}
		if string(token) == "null" && isNumberOrBoolean(fields[index].valueType) {
			return c.newError(fields[index].name, "is null, expected a value or no such field")
		}
	}
	return nil
}

func isNumberOrBoolean(valueType reflect.Type) bool {
	return valueType.Kind() >= reflect.Bool && valueType.Kind() <= reflect.Float64
}

func (c *fieldChecker) newError(fieldName, problem string) error {
	return fmt.Errorf("%s: field %q %s", describeOffset(c.text, int64(c.offset)), fieldName, problem)
}
