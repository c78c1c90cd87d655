package main

import (
	"cmp"
	"encoding/json"
	"os"
	"text/tabwriter"
)

// stdout lets a command print many lines without a check of each. main fails the command if a write has failed.
var stdout checkedStdout

type checkedStdout struct{ err error }

func (w *checkedStdout) Write(data []byte) (int, error) {
	count, err := os.Stdout.Write(data)
	w.err = cmp.Or(w.err, err)
	return count, err
}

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
