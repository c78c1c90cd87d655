package rest

import (
	"encoding/json"
	"reflect"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

// Any body is refused or read as encoding/json reads it, and no route panics on it.
func FuzzBodyHasTheMembersOfEncodingJSON(f *testing.F) {
	for _, seed := range []string{
		` { "s\u0079mbol" : "A\"\\\u00e9\ud83d\ude00" , "id" : 18446744073709551615, "one_batch": true } `, "\ufeff{}", `[]`, `"{"`, `{"a":"\ud83d"}`, `{"":""}`, ` `,
		`{"operations":[ {"operation":"cancel_order","id":"1"} , {} ]}`, `{"operations":["{}",null,[]]}`, `{"operations":[ ]}`, `{"a":1}{}`,
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		body, err := validateBody([]byte(text), maxBodyBytes)
		if err != nil {
			return
		}
		values, err := appendMembers(nil, body)
		if err != nil || !utf8.Valid(body) {
			return
		}
		var members map[string]json.RawMessage
		require.NoError(t, json.Unmarshal(body, &members))
		expected, actual := map[string]string{}, map[string]string{}
		for name, encoded := range members {
			member := string(encoded)
			_ = json.Unmarshal(encoded, &member) // Only a string is decoded.
			expected[name] = member
		}
		for _, v := range values {
			actual[v.name] = v.text
		}
		require.Equal(t, expected, actual)
		for _, r := range routes {
			_ = decodeValues(values, reflect.New(r.requestType).Interface())
		}
	})
}
