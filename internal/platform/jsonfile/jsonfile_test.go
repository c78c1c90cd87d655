package jsonfile_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"kiwara.example/kiwara/internal/platform/jsonfile"
)

type document struct {
	Rate   int                `json:"rate"`
	Assets []*struct{ Asset } `json:"assets"`
	Extra  any                `json:"extra"`
}

type Asset struct {
	Symbol   string `json:"symbol"`
	Decimals int    `json:"decimals" jsonfile:"required"`
}

func TestDecodeAcceptsFilesSavedOnWindows(t *testing.T) {
	const text = "\uFEFF{\r\n \"rate\": 5\r\n}\r\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, input := range []string{text, utf16} {
		var actual document
		require.NoError(t, jsonfile.Decode(strings.NewReader(input), 100, &actual))
		require.Equal(t, 5, actual.Rate)
	}
}

func TestDecodeNamesTheCause(t *testing.T) {
	for input, expected := range map[string]string{
		"{\n \"rate\": \"fast\"}":                      "line 2, at `\"rate\": \"fast\"`: field \"rate\": expected int, got string",
		`{"rate": 5,}`:                                 "line 1, at `{\"rate\": 5,}`: invalid JSON",
		`{"rat": 5}`:                                   `unknown field "rat"`,
		"{\"rate\": 5,\n\"rate\": 6}":                  "line 2, at `\"rate\"`: field \"rate\" is repeated",
		`{"rate": null, "RATE": 6}`:                    `"rate" is repeated`,
		`{"assets": [], "a\u017fsets": []}`:            `"assets" is repeated`,
		`{"assets": [{"decimals": 1, "Decimals": 2}]}`: `"decimals" is repeated`,
		`{"extra": [{"a": 1, "\u0061": 2}]}`:           `"a" is repeated`,
		`{"assets": [{"decimals": 1}, {}]}`:            `"decimals" is required`,
		`{"rate": null}`:                               `"rate" is null, expected a value`,
		`{"assets": [{"decimals": null}]}`:             `"decimals" is required`,
		`{} {}`:                                        "after the JSON value",
		``:                                             "ends before",
		strings.Repeat(" ", 101):                       "limit of 100 bytes",
	} {
		require.ErrorContains(t, jsonfile.Decode(strings.NewReader(input), 100, &document{}), expected)
	}
}

const nestedDocument = `{"assets":[{"symbol":"\"symbol\":}\\","decimals":0},{"decimals":2}],"extra":{"a":[-1e3,true],"A":{"a":null}}}`

func TestDecodeAcceptsEqualKeysInDifferentObjects(t *testing.T) {
	var actual document
	require.NoError(t, jsonfile.Decode(strings.NewReader(nestedDocument), 200, &actual))
	require.Equal(t, Asset{Decimals: 2}, actual.Assets[1].Asset)
}

func FuzzDecodeFindsARepeatedFieldAfterAnyValue(f *testing.F) {
	f.Add(nestedDocument)
	f.Fuzz(func(t *testing.T, value string) {
		if jsonfile.Decode(strings.NewReader(" "+value), 1000, new(any)) == nil {
			input := `{"rate":1,"extra":` + value + `,"rate":2}`
			require.ErrorContains(t, jsonfile.Decode(strings.NewReader(input), 2000, &document{}), `"rate" is repeated`)
		}
	})
}
