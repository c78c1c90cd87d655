package jsonfile_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"kiwara.example/kiwara/internal/jsonfile"
)

type document struct {
	Rate int `json:"rate"`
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
		"{\n \"rate\": \"fast\"}": "line 2, at `\"rate\": \"fast\"`: field \"rate\": expected int, got string",
		`{"rate": 5,}`:            "line 1, at `{\"rate\": 5,}`: invalid JSON",
		`{"rat": 5}`:              `unknown field "rat"`,
		`{} {}`:                   "after the JSON value",
		``:                        "ends before",
		strings.Repeat(" ", 101):  "limit of 100 bytes",
	} {
		require.ErrorContains(t, jsonfile.Decode(strings.NewReader(input), 100, &document{}), expected)
	}
}
