package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
)

// table holds rows of strings, numbers, booleans, fmt.Stringers and nils. Column names are its JSON keys.
type table struct {
	columns []string
	rows    [][]any
}

func newTable(columns ...string) *table { return &table{columns: columns} }

func (t *table) addRow(values ...any) { t.rows = append(t.rows, values) }

func (t *table) formatHeadings() []string {
	headings := make([]string, len(t.columns))
	for i, column := range t.columns {
		headings[i] = strings.ToUpper(column)
	}
	return headings
}

// formatCells writes nil as placeholder.
func formatCells(values []any, placeholder string) []string {
	cells := make([]string, len(values))
	for i, value := range values {
		if cells[i] = placeholder; value != nil {
			cells[i] = fmt.Sprint(value)
		}
	}
	return cells
}

func (t *table) convertToObject(values []any) map[string]any {
	object := map[string]any{}
	for i, value := range values {
		if stringer, isStringer := value.(fmt.Stringer); isStringer {
			value = stringer.String()
		}
		object[t.columns[i]] = value
	}
	return object
}

type outputFlags struct {
	JSON bool `help:"Print JSON."`
	// output, if set, replaces stdout and stderr.
	output Output
}

func (f *outputFlags) getStdout() io.Writer {
	if f.output != nil {
		return f.output
	}
	return os.Stdout
}

func (f *outputFlags) reportProgress(format string, arguments ...any) {
	if f.output == nil {
		fmt.Fprintf(os.Stderr, format+"\n", arguments...)
	}
}

// printTable prints aligned columns, or a JSON array with one object per row.
func (f *outputFlags) printTable(t *table) error {
	if f.JSON {
		objects := make([]map[string]any, len(t.rows))
		for i, row := range t.rows {
			objects[i] = t.convertToObject(row)
		}
		return json.NewEncoder(f.getStdout()).Encode(objects)
	}
	writer := tabwriter.NewWriter(f.getStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, strings.Join(t.formatHeadings(), "\t"))
	for _, row := range t.rows {
		fmt.Fprintln(writer, strings.Join(formatCells(row, "-"), "\t"))
	}
	return writer.Flush()
}

// printState prints the result of a read. Each JSON object also names the batch.
func (f *outputFlags) printState(t *table, batch uint64) error {
	if f.reportBatch(batch); f.JSON {
		t.columns = append(t.columns, "batch")
		for i := range t.rows {
			t.rows[i] = append(t.rows[i], batch)
		}
	}
	return f.printTable(t)
}

// reportBatch names the batch of a read, which may have no row to carry it.
func (f *outputFlags) reportBatch(batch uint64) {
	if f.reportProgress("as of batch %d", batch); f.output != nil {
		f.output.ReportBatch(batch)
	}
}

// printRow prints a table of one row, or one JSON object on one line.
func (f *outputFlags) printRow(columns []string, values ...any) error {
	t := &table{columns, [][]any{values}}
	if f.JSON {
		return json.NewEncoder(f.getStdout()).Encode(t.convertToObject(values))
	}
	return f.printTable(t)
}

// orderID is a string in JSON, because a JavaScript number holds only 53 of its 64 bits.
type orderID uint64

func (id orderID) String() string { return strconv.FormatUint(uint64(id), 10) }
