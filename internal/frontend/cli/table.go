package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"strconv"
	"strings"
	"text/tabwriter"

	"kiwara.example/kiwara/internal/frontend/trading"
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
	// beforeWrite is nil unless the command has a connection.
	beforeWrite func()
}

// Write writes to stdout. The process may end in it, by SIGPIPE, and a reader may start the next command at once.
func (f *outputFlags) Write(data []byte) (int, error) {
	if f.beforeWrite != nil {
		f.beforeWrite()
	}
	return os.Stdout.Write(data)
}

func reportProgress(format string, arguments ...any) {
	fmt.Fprintf(os.Stderr, format+"\n", arguments...)
}

// reportBatch names the batch of a read, which may have no row to carry it.
func reportBatch(batch uint64) { reportProgress("as of batch %d", batch) }

// printTable prints aligned columns, or a JSON array with one object per row.
func (f *outputFlags) printTable(t *table) error {
	if f.JSON {
		objects := make([]map[string]any, len(t.rows))
		for i, row := range t.rows {
			objects[i] = t.convertToObject(row)
		}
		return json.NewEncoder(f).Encode(objects)
	}
	writer := tabwriter.NewWriter(f, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, strings.Join(t.formatHeadings(), "\t"))
	for _, row := range t.rows {
		fmt.Fprintln(writer, strings.Join(formatCells(row, "-"), "\t"))
	}
	return writer.Flush()
}

// printState prints the result of a read. Each JSON object also names the batch.
func (f *outputFlags) printState(t *table, batch uint64) error {
	reportBatch(batch)
	if f.JSON {
		t.columns = append(t.columns, "batch")
		for i := range t.rows {
			t.rows[i] = append(t.rows[i], batch)
		}
	}
	return f.printTable(t)
}

// printRow prints a table of one row, or one JSON object on one line.
func (f *outputFlags) printRow(columns []string, values ...any) error {
	t := &table{columns, [][]any{values}}
	if f.JSON {
		return json.NewEncoder(f).Encode(t.convertToObject(values))
	}
	return f.printTable(t)
}

// orderID is a string in JSON, because a JavaScript number holds only 53 of its 64 bits.
type orderID uint64

func (id orderID) String() string { return strconv.FormatUint(uint64(id), 10) }

// convertRows returns the table of a reply type of package trading. Optional fields that the first row lacks are left out.
func convertRows[Row any](f *outputFlags, rows ...Row) *table {
	t := &table{rows: make([][]any, len(rows))}
	for _, field := range trading.ListFields(reflect.TypeFor[Row]()) {
		getValue := func(index int) reflect.Value { return reflect.ValueOf(&rows[index]).Elem().FieldByIndex(field.Index) }
		if !f.JSON && field.Tag.Get("table") == "-" || field.IsOptional && (len(rows) == 0 || getValue(0).IsZero()) {
			continue
		}
		t.columns = append(t.columns, field.Key)
		for i := range rows {
			t.rows[i] = append(t.rows[i], convertCell(getValue(i), field.IsQuoted))
		}
	}
	return t
}

func convertCell(value reflect.Value, isQuoted bool) any {
	switch value = reflect.Indirect(value); {
	case !value.IsValid():
		return nil
	case isQuoted:
		return fmt.Sprint(value.Interface())
	default:
		return value.Interface()
	}
}

// printObject is printRow for a reply type of package trading.
func printObject[Row any](f *outputFlags, row Row) error {
	t := convertRows(f, row)
	return f.printRow(t.columns, t.rows[0]...)
}

// printList prints the result of a read, unless it has failed.
func printList[Row any](f *outputFlags, list trading.List[Row], err error) error {
	if err != nil {
		return err
	}
	reportBatch(list.Batch)
	return f.printTable(convertRows(f, list.Rows...))
}
