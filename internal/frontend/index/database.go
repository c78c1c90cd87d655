package index

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib" // Registers the driver pgx.
	_ "modernc.org/sqlite"             // Registers the driver sqlite.
)

// dialect holds all that differs between the databases.
type dialect struct {
	driver string
	// decimalType holds exact decimals, and unsigned 64-bit IDs. SQLite would round a NUMERIC.
	decimalType string
	// statementRows is the number of rows in one INSERT.
	statementRows int
	// readIsolation gives all reads of a transaction one snapshot.
	readIsolation sql.IsolationLevel
	// columnQuery lists the name, the type and the NOT NULL constraint of each column of the table $1, in the schema where CREATE TABLE would put it.
	columnQuery string
	// schemaLock makes concurrent starts inspect and create the tables in turn. It is empty if every write transaction is exclusive.
	schemaLock string
}

var (
	postgres = dialect{
		driver: "pgx", decimalType: "NUMERIC", statementRows: 512, readIsolation: sql.LevelRepeatableRead,
		columnQuery: `SELECT attname, format_type(atttypid, atttypmod), attnotnull FROM pg_attribute
			JOIN pg_class ON pg_class.oid = attrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
			WHERE nspname = current_schema() AND relname = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum`,
		schemaLock: "SELECT pg_advisory_xact_lock(hashtext('kiwara index schema'))",
	}
	sqlite = dialect{
		driver: "sqlite", decimalType: "TEXT", statementRows: 8,
		columnQuery: `SELECT name, type, "notnull" FROM pragma_table_info($1) ORDER BY cid`,
	}
)

// transactionTimeout ends the wait for a database that has become silent.
const transactionTimeout = 5 * time.Minute

// sqliteOptions lets a power loss undo the last transactions, which the cursor is part of.
const sqliteOptions = "_txlock=immediate&_pragma=busy_timeout(30000)&_pragma=journal_mode(WAL)&_pragma=synchronous(NORMAL)&_pragma=cache_size(-65536)"

// database is safe for concurrent use.
type database struct {
	*sql.DB
	dialect
}

// openDatabase takes a PostgreSQL URL or the path of an SQLite file, and creates the missing tables. Its errors omit the URL's password.
func openDatabase(ctx context.Context, location, networkID string) (*database, error) {
	d := &database{dialect: postgres}
	scheme, _, isURL := strings.Cut(location, "://")
	var err error
	switch {
	case !isURL:
		d.dialect = sqlite
		location, err = createSQLiteFile(location)
	case scheme != "postgres" && scheme != "postgresql":
		err = fmt.Errorf("its URL has the scheme %.32q, expected postgres, or the path of an SQLite file", scheme)
	}
	if err == nil {
		d.DB, err = sql.Open(d.driver, location)
	}
	if err != nil {
		return nil, fmt.Errorf("open the database: %w", err)
	}
	d.SetMaxIdleConns(maxConcurrentReads + maxFollowerCount)
	if err := d.createSchema(ctx, networkID); err != nil {
		return nil, errors.Join(fmt.Errorf("open the database: %w", err), d.Close())
	}
	return d, nil
}

// createSQLiteFile returns the driver's URI. Only its owner can read a new file, because it may hold a drop copy.
func createSQLiteFile(path string) (uri string, err error) {
	path, err = filepath.Abs(path)
	if err != nil {
		return "", err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	switch {
	case err == nil:
		err = file.Close()
	case errors.Is(err, os.ErrExist):
		err = nil
	}
	return (&url.URL{Scheme: "file", Path: filepath.ToSlash(path), RawQuery: sqliteOptions}).String(), err
}

// runTransaction commits if work succeeds.
func (d *database) runTransaction(ctx context.Context, options *sql.TxOptions, work func(*transaction) error) error {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	begun, err := d.BeginTx(ctx, options)
	if err != nil {
		return err
	}
	defer func() { _ = begun.Rollback() }() // It fails after a commit.
	if err := work(&transaction{begun, d.dialect}); err != nil {
		return err
	}
	return begun.Commit()
}

func (d *database) runWrite(ctx context.Context, work func(*transaction) error) error {
	return d.runTransaction(ctx, nil, work)
}

func (d *database) runRead(ctx context.Context, work func(*transaction) error) error {
	return d.runTransaction(ctx, &sql.TxOptions{ReadOnly: true, Isolation: d.readIsolation}, work)
}

type transaction struct {
	*sql.Tx
	dialect
}

// rowSet holds rows to insert.
type rowSet struct {
	table *table
	// values has the columns of each row in turn.
	values []any
}

func (r *rowSet) addRow(values ...any) { r.values = append(r.values, values...) }

// insertRows inserts statementRows rows at a time, and then the rest.
func (t *transaction) insertRows(ctx context.Context, rows rowSet) error {
	columnCount := len(rows.table.columns)
	remainderIndex := len(rows.values) - len(rows.values)%(t.statementRows*columnCount)
	if err := t.insertGroups(ctx, rows.table, t.statementRows, rows.values[:remainderIndex]); err != nil {
		return err
	}
	return t.insertGroups(ctx, rows.table, (len(rows.values)-remainderIndex)/columnCount, rows.values[remainderIndex:])
}

// insertGroups inserts groupRows rows at a time.
func (t *transaction) insertGroups(ctx context.Context, target *table, groupRows int, values []any) error {
	if len(values) == 0 {
		return nil
	}
	statement, err := t.PrepareContext(ctx, formatInsert(target, groupRows))
	if err != nil {
		return fmt.Errorf("insert into %s: %w", target.name, err)
	}
	defer statement.Close()
	for group := range slices.Chunk(values, groupRows*len(target.columns)) {
		if _, err := statement.ExecContext(ctx, group...); err != nil {
			return fmt.Errorf("insert into %s: %w", target.name, err)
		}
	}
	return nil
}

func formatInsert(target *table, rowCount int) string {
	rows, parameters := make([]string, rowCount), make([]string, len(target.columns))
	for row := range rows {
		for column := range parameters {
			parameters[column] = "$" + strconv.Itoa(row*len(parameters)+column+1)
		}
		rows[row] = "(" + strings.Join(parameters, ",") + ")"
	}
	return fmt.Sprintf("INSERT INTO %s (%s) VALUES %s %s", target.name, target.listColumns(), strings.Join(rows, ","), target.formatConflictClause())
}

// readRows calls scanRow for each row of query.
func (t *transaction) readRows(ctx context.Context, query string, arguments []any, scanRow func(*sql.Rows) error) error {
	rows, err := t.QueryContext(ctx, query, arguments...)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		if err := scanRow(rows); err != nil {
			return err
		}
	}
	return rows.Err()
}
