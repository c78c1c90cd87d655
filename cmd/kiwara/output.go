package main

import (
	"encoding/json"
	"os"
	"text/tabwriter"
)

// printJSON writes value to stdout as indented JSON.
func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// newTableWriter returns a writer that aligns tab-separated columns on stdout when it is flushed.
func newTableWriter() *tabwriter.Writer {
	return tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
}
