package rest

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"kiwara.example/kiwara/internal/platform/jsonfile"
)

const maxBodyBytes = 4096

func (r *route) listRequiredFields() []string {
	if r.command == sideCommand {
		return strings.Fields("side " + r.arguments)
	}
	return strings.Fields(strings.ReplaceAll(r.arguments, "--", ""))
}

func (r *route) listFlags() []string { return strings.Fields(r.flags + " timeout") }

// readFields merges the fields of the path, the query and the JSON body.
func (r *route) readFields(request *http.Request) (url.Values, error) {
	fields, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, err
	}
	var body map[string]json.RawMessage
	if request.ContentLength != 0 {
		if err := jsonfile.Decode(request.Body, maxBodyBytes, &body); err != nil {
			return nil, fmt.Errorf("request body: %w", err)
		}
	}
	for name, value := range body {
		// A number keeps its digits.
		text := string(value)
		if strings.ContainsAny(text[:1], "{[n") || text[0] == '"' && json.Unmarshal(value, &text) != nil {
			return nil, fmt.Errorf("field %.64q is %.64s, expected a string, a number or a boolean", name, text)
		}
		fields.Add(name, text)
	}
	for _, name := range r.listRequiredFields() {
		if value := request.PathValue(name); value != "" {
			fields.Add(name, value)
		} else if !fields.Has(name) {
			return nil, fmt.Errorf("field %q is required", name)
		}
	}
	return fields, checkFields(fields, slices.Concat(r.listRequiredFields(), r.listFlags()))
}

func checkFields(fields url.Values, known []string) error {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if !slices.Contains(known, name) {
			return fmt.Errorf("field %.64q is unknown, expected one of %v", name, known)
		} else if len(fields[name]) > 1 {
			return fmt.Errorf("field %q is repeated", name)
		} else if fields.Get(name) == "" {
			return fmt.Errorf("field %q is empty", name)
		}
	}
	return nil
}

// buildArguments returns the command line of fields. No value can be taken for a flag or another command.
func (r *route) buildArguments(fields url.Values) ([]string, error) {
	arguments := strings.Fields(r.command)
	if side := fields.Get("side"); side == "buy" || side == "sell" {
		arguments = []string{side}
	} else if r.command == sideCommand {
		return nil, fmt.Errorf("side is %.64q, expected buy or sell", side)
	}
	for _, name := range r.listFlags() {
		if fields.Has(name) && (getFieldType(name) != "boolean" || fields.Get(name) != "false") {
			arguments = append(arguments, "--"+strings.ReplaceAll(name, "_", "-")+"="+fields.Get(name))
		}
	}
	positional := []string{"--"}
	for argument := range strings.FieldsSeq(r.arguments) {
		if name, isFlag := strings.CutPrefix(argument, "--"); isFlag {
			arguments = append(arguments, argument+"="+fields.Get(name))
		} else {
			positional = append(positional, fields.Get(name))
		}
	}
	return append(arguments, positional...), nil
}
