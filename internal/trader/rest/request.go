package rest

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/trader/trading"
)

const (
	maxBodyBytes       = 4096
	maxBundleBodyBytes = 256 << 10
	defaultTimeout     = 30 * time.Second
)

// value is the text of a field. A JSON number keeps its digits.
type value struct {
	name, text string
	// isArray is set for a JSON array, whose text is its encoding.
	isArray bool
}

// commonFields belong to every request that is not a stream.
type commonFields struct {
	Timeout time.Duration `json:"timeout,omitempty"`
}

// readValues merges the fields of the path, the query and the JSON body.
func (r *route) readValues(request *http.Request) (values []value, err error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		for _, text := range query[name] {
			values = append(values, value{name: name, text: text})
		}
	}
	if name := r.getPathParameter(); name != "" {
		values = append(values, value{name: name, text: request.PathValue(name)})
	}
	if request.ContentLength == 0 {
		return values, nil
	}
	var body map[string]json.RawMessage
	if err := jsonfile.Decode(request.Body, r.maxBodyBytes, &body); err != nil {
		return nil, fmt.Errorf("request body: %w", err)
	}
	return appendMembers(values, body)
}

func appendMembers(values []value, members map[string]json.RawMessage) ([]value, error) {
	for _, name := range slices.Sorted(maps.Keys(members)) {
		encoded := members[name]
		member := value{name, string(encoded), encoded[0] == '['}
		if bytes.ContainsAny(encoded[:1], "{n") || encoded[0] == '"' && json.Unmarshal(encoded, &member.text) != nil {
			return nil, fmt.Errorf("field %.64q is %.64s, expected a string, a number or a boolean", name, encoded)
		}
		values = append(values, member)
	}
	return values, nil
}

// decodeValues sets the fields of the struct that target points to.
func decodeValues(values []value, target any) error {
	structure := reflect.ValueOf(target).Elem()
	fields := trading.ListFields(structure.Type())
	isSet := make([]bool, len(fields))
	for _, v := range values {
		index := slices.IndexFunc(fields, func(field trading.Field) bool { return field.Key == v.name })
		switch {
		case index < 0:
			return fmt.Errorf("field %.64q is unknown, expected one of %v", v.name, listKeys(fields))
		case isSet[index]:
			return fmt.Errorf("field %q is repeated", v.name)
		case v.text == "":
			return fmt.Errorf("field %q is empty", v.name)
		}
		isSet[index] = true
		if err := decodeValue(v, structure.FieldByIndex(fields[index].Index)); err != nil {
			return err
		}
	}
	for i := range fields {
		if !isSet[i] && !fields[i].IsOptional {
			return fmt.Errorf("field %q is required", fields[i].Key)
		}
	}
	return nil
}

func listKeys(fields []trading.Field) (keys []string) {
	for _, field := range fields {
		keys = append(keys, field.Key)
	}
	return keys
}

func decodeValue(v value, target reflect.Value) error {
	if target.Kind() == reflect.Pointer {
		target.Set(reflect.New(target.Type().Elem()))
		target = target.Elem()
	}
	if operations, isBundle := reflect.TypeAssert[*bundle](target.Addr()); isBundle {
		return operations.decodeArray(v)
	} else if v.isArray {
		return fmt.Errorf("field %q is %.64s, expected a string, a number or a boolean", v.name, v.text)
	}
	if err := decodeText(v.text, target); err != nil {
		return fmt.Errorf("%s: %w", v.name, err)
	}
	return nil
}

func decodeText(text string, target reflect.Value) (err error) {
	var expected string
	switch pointer := target.Addr().Interface().(type) {
	case encoding.TextUnmarshaler:
		return pointer.UnmarshalText([]byte(text))
	case *time.Duration:
		expected = "a duration such as 30s"
		*pointer, err = time.ParseDuration(text)
	case *bool:
		expected = "true or false"
		*pointer, err = strconv.ParseBool(text)
	default:
		if target.Kind() == reflect.String {
			target.SetString(text)
			return nil
		}
		var number uint64
		expected = "a non-negative decimal integer"
		number, err = strconv.ParseUint(text, 10, target.Type().Bits())
		target.SetUint(number)
	}
	if err != nil {
		return fmt.Errorf("got %.64q, expected %s", text, expected)
	}
	return nil
}

// splitValues separates the values with name from the others.
func splitValues(values []value, name string) (named, others []value) {
	for _, v := range values {
		if v.name == name {
			named = append(named, v)
		}
	}
	return named, slices.DeleteFunc(values, func(v value) bool { return v.name == name })
}

// getPathParameter returns "" if the path has none.
func (r *route) getPathParameter() string {
	_, rest, _ := strings.Cut(r.path, "{")
	name, _, _ := strings.Cut(rest, "}")
	return name
}
