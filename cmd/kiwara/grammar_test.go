package main

import (
	"reflect"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func TestPrunedGrammarDescribesEveryCommandLikeTheWholeOne(t *testing.T) {
	whole := reflect.TypeFor[commandLine]()
	getHelp := func(grammar reflect.Type, arguments []string) (*kong.Application, string) {
		var help strings.Builder
		parser := kong.Must(reflect.New(grammar).Interface(), kong.Writers(&help, &help), kong.Exit(func(int) {}))
		_, _ = parser.Parse(append(arguments, "--help")) // Required flags are missing.
		return parser.Model, help.String()
	}
	application, _ := getHelp(whole, nil)
	for _, command := range application.Leaves(false) {
		arguments := strings.Fields(command.Path())
		_, expected := getHelp(whole, arguments)
		pruned, actual := getHelp(pruneGrammar(whole, arguments), arguments)
		require.Contains(t, actual, command.Help[:10])
		require.Equal(t, expected, actual)
		require.Len(t, pruned.Leaves(false), 1, command.Path())
	}
	for _, argument := range []string{"unknown", "--order"} {
		require.Equal(t, whole, pruneGrammar(whole, []string{argument}))
	}
}
