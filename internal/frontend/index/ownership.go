package index

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"
)

// The tables have ordinary names, and may share a database with another application's. The first start therefore creates all of them or
// none. Release 0.6.0 adopted existing ones, so a follower also compares the columns of those that it writes.

func newForeignTableError(foreign *table, reason string) error {
	return fmt.Errorf("the table %s is not the index's, because %s. Use another database, or in PostgreSQL another schema (search_path=NAME in the URL)", foreign.name, reason)
}

// readColumns returns nil if the database has no table or view with the name of target.
func (t *transaction) readColumns(ctx context.Context, target *table) (columns []column, err error) {
	err = t.readRows(ctx, t.columnQuery, []any{target.name}, func(rows *sql.Rows) error {
		var stored column
		var isNotNull bool
		if err := rows.Scan(&stored.name, &stored.definition, &isNotNull); err != nil {
			return err
		}
		stored.definition = strings.ToUpper(stored.definition)
		if isNotNull {
			stored.definition += " NOT NULL"
		}
		columns = append(columns, stored)
		return nil
	})
	return columns, err
}

// createMissingTables fails if one of the tables exists without sourceTable.
func (t *transaction) createMissingTables(ctx context.Context) error {
	sourceColumns, err := t.readColumns(ctx, sourceTable)
	if err != nil {
		return err
	}
	for _, expected := range tables {
		columns, err := t.readColumns(ctx, expected)
		switch {
		case err != nil:
		case columns == nil:
			err = t.createTable(ctx, expected)
		case sourceColumns == nil:
			err = newForeignTableError(expected, "the database has no table "+sourceTable.name)
		}
		if err != nil {
			return err
		}
	}
	return t.checkColumns(ctx, sourceTable, cursorTable)
}

func (t *transaction) createTable(ctx context.Context, created *table) error {
	_, err := t.ExecContext(ctx, created.formatCreation(t.decimalType))
	if err == nil && created == candleTable {
		_, err = t.ExecContext(ctx, candleIndex)
	}
	return err
}

// checkColumns permits columns that a user has appended, except to marketTable, whose own three identify no application.
func (t *transaction) checkColumns(ctx context.Context, checked ...*table) error {
	for _, current := range checked {
		columns, err := t.readColumns(ctx, current)
		if err != nil {
			return err
		}
		expected := current.resolveColumns(t.decimalType)
		if current != marketTable {
			columns = columns[:min(len(columns), len(expected))]
		}
		if !slices.Equal(columns, expected) {
			return newForeignTableError(current, fmt.Sprintf("it has the columns (%s), expected (%s)", joinColumns(columns, formatColumn), joinColumns(expected, formatColumn)))
		}
	}
	return nil
}

func (d *dropCopy) checkOwnership(ctx context.Context, t *transaction) error {
	return t.checkColumns(ctx, fillTable, movementTable)
}

func (m *marketFollower) checkOwnership(ctx context.Context, t *transaction) error {
	if err := t.checkColumns(ctx, marketTable, candleTable, closeTable); err != nil {
		return err
	}
	var hasForeignRows bool
	row := t.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM markets) AND NOT EXISTS (SELECT 1 FROM index_cursors WHERE name = $1)", marketCursorName)
	if err := row.Scan(&hasForeignRows); err != nil || !hasForeignRows {
		return err
	}
	return newForeignTableError(marketTable, fmt.Sprintf("it has rows, and index_cursors has no cursor %q", marketCursorName))
}
