package main

import (
	"reflect"
	"strings"
)

// pruneGrammar returns the struct type grammar without the commands that the leading arguments do not
// select. Building the parser for every command would take longer than connecting and sending an order.
func pruneGrammar(grammar reflect.Type, arguments []string) reflect.Type {
	// A constructed type has no methods.
	if len(arguments) == 0 || reflect.PointerTo(grammar).NumMethod() > 0 {
		return grammar
	}
	var kept []reflect.StructField
	isSelected := false
	for field := range grammar.Fields() {
		if _, isCommand := field.Tag.Lookup("cmd"); !isCommand {
			kept = append(kept, field)
		} else if strings.ToLower(field.Name) == strings.ReplaceAll(arguments[0], "-", "") && !strings.HasPrefix(arguments[0], "-") {
			field.Type, isSelected = pruneGrammar(field.Type, arguments[1:]), true
			kept = append(kept, field)
		}
	}
	if !isSelected {
		return grammar
	}
	return reflect.StructOf(kept)
}
