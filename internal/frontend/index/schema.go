package index

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

const schemaVersion = 1

// The column types. decimalColumn stands for dialect.decimalType.
const (
	integerColumn = "BIGINT NOT NULL"
	textColumn    = "TEXT NOT NULL"
	decimalColumn = "DECIMAL NOT NULL"
)

type column struct{ name, definition string }

// conflictPolicy says what an insertion does to a row with the same key.
type conflictPolicy int

const (
	failOnConflict conflictPolicy = iota
	keepOnConflict
	replaceOnConflict
)

type table struct {
	name string
	// The first keyCount columns are the primary key.
	keyCount   int
	onConflict conflictPolicy
	columns    []column
}

// docs/database.md describes the tables.
var (
	sourceTable = &table{"index_source", 1, keepOnConflict, []column{{"id", integerColumn}, {"schema_version", integerColumn}, {"network_id", textColumn}}}
	cursorTable = &table{"index_cursors", 1, keepOnConflict, []column{
		{"name", textColumn}, {"batch", integerColumn}, {"time_ms", integerColumn}, {"seen_batch", integerColumn}, {"seen_time_ms", integerColumn},
	}}
	fillTable = &table{"fills", 3, failOnConflict, []column{
		{"trader", integerColumn}, {"batch", integerColumn}, {"sequence", integerColumn}, {"time_ms", integerColumn}, {"id", textColumn}, {"account", integerColumn},
		{"client_order_id", decimalColumn}, {"symbol", textColumn}, {"side", textColumn}, {"quantity", decimalColumn}, {"price", decimalColumn}, {"fee", decimalColumn},
	}}
	movementTable = &table{"movements", 3, failOnConflict, []column{
		{"trader", integerColumn}, {"batch", integerColumn}, {"sequence", integerColumn}, {"time_ms", integerColumn}, {"id", "TEXT"}, {"account", integerColumn},
		{"type", textColumn}, {"asset", textColumn}, {"amount", decimalColumn}, {"counterparty", "BIGINT"}, {"reference", "TEXT"},
	}}
	marketTable = &table{"markets", 1, replaceOnConflict, []column{{"symbol", textColumn}, {"base", textColumn}, {"quote", textColumn}}}
	// The key of candleTable keeps the rows that change together on the same pages.
	candleTable = &table{"candles", 3, replaceOnConflict, []column{
		{"minutes", integerColumn}, {"start_ms", integerColumn}, {"symbol", textColumn},
		{"open", decimalColumn}, {"high", decimalColumn}, {"low", decimalColumn}, {"close", decimalColumn}, {"volume", decimalColumn}, {"turnover", decimalColumn},
		{"auction_count", integerColumn}, {"first_batch", integerColumn}, {"last_batch", integerColumn},
	}}
	closeTable = &table{"closes", 2, failOnConflict, []column{
		{"symbol", textColumn}, {"batch", integerColumn}, {"time_ms", integerColumn}, {"price", decimalColumn}, {"volume", decimalColumn},
	}}

	tables = []*table{sourceTable, cursorTable, fillTable, movementTable, marketTable, candleTable, closeTable}
)

const candleIndex = "CREATE INDEX IF NOT EXISTS candles_by_symbol ON candles (symbol, minutes, start_ms)"

func joinColumns(columns []column, format func(column) string) string {
	parts := make([]string, len(columns))
	for i, current := range columns {
		parts[i] = format(current)
	}
	return strings.Join(parts, ", ")
}

func getName(named column) string { return named.name }

func formatColumn(defined column) string { return defined.name + " " + defined.definition }

func (t *table) listColumns() string { return joinColumns(t.columns, getName) }

func (t *table) formatConflictClause() string {
	switch t.onConflict {
	case keepOnConflict:
		return "ON CONFLICT DO NOTHING"
	case replaceOnConflict:
		assignments := joinColumns(t.columns[t.keyCount:], func(set column) string { return set.name + " = excluded." + set.name })
		return fmt.Sprintf("ON CONFLICT (%s) DO UPDATE SET %s", joinColumns(t.columns[:t.keyCount], getName), assignments)
	default:
		return ""
	}
}

// resolveColumns returns the columns with decimalType in the definition of each decimalColumn.
func (t *table) resolveColumns(decimalType string) []column {
	columns := slices.Clone(t.columns)
	for i := range columns {
		columns[i].definition = strings.Replace(columns[i].definition, "DECIMAL", decimalType, 1)
	}
	return columns
}

func (t *table) formatCreation(decimalType string) string {
	definitions := joinColumns(t.resolveColumns(decimalType), formatColumn)
	return fmt.Sprintf("CREATE TABLE %s (%s, PRIMARY KEY (%s))", t.name, definitions, joinColumns(t.columns[:t.keyCount], getName))
}

// createSchema fails, and changes nothing, if the tables belong to another application, network or release.
func (d *database) createSchema(ctx context.Context, networkID string) error {
	return d.runWrite(ctx, func(t *transaction) error {
		if t.schemaLock != "" {
			if _, err := t.ExecContext(ctx, t.schemaLock); err != nil {
				return err
			}
		}
		if err := t.createMissingTables(ctx); err != nil {
			return err
		}
		if err := t.insertRows(ctx, rowSet{sourceTable, []any{0, schemaVersion, networkID}}); err != nil {
			return err
		}
		var storedVersion int
		var storedID string
		if err := t.QueryRowContext(ctx, "SELECT schema_version, network_id FROM index_source").Scan(&storedVersion, &storedID); err != nil {
			return err
		}
		if storedVersion != schemaVersion || storedID != networkID {
			return fmt.Errorf("it has schema version %d of network %s, expected version %d of network %s", storedVersion, storedID, schemaVersion, networkID)
		}
		return nil
	})
}
