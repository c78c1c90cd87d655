// Package indextest gives tests empty databases for an index.
package indextest

import (
	"crypto/rand"
	"database/sql"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	_ "github.com/jackc/pgx/v5/stdlib" // Registers the driver pgx.
	"github.com/stretchr/testify/require"
	_ "modernc.org/sqlite" // Registers the driver sqlite.
)

// CreateDatabase returns the location of an empty database, and a connection to it. It is on the PostgreSQL server
// whose URL is in KIWARA_POSTGRES, as .ci/with-postgres sets it, and otherwise an SQLite file.
func CreateDatabase(t testing.TB) (location string, connection *sql.DB) {
	serverURL := os.Getenv("KIWARA_POSTGRES")
	if serverURL == "" {
		location = filepath.Join(t.TempDir(), "index.db")
		return location, openDatabase(t, "sqlite", location+"?_pragma=busy_timeout(30000)")
	}
	name := "index_" + strings.ToLower(rand.Text())
	_, err := openDatabase(t, "pgx", serverURL).ExecContext(t.Context(), "CREATE DATABASE "+name)
	require.NoError(t, err)
	parsed, err := url.Parse(serverURL)
	require.NoError(t, err)
	parsed.Path = "/" + name
	return parsed.String(), openDatabase(t, "pgx", parsed.String())
}

func openDatabase(t testing.TB, driver, location string) *sql.DB {
	connection, err := sql.Open(driver, location)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection
}

// ReadLines returns each row of query, with its columns joined by commas. NULL is empty.
func ReadLines(t testing.TB, connection *sql.DB, query string) (lines []string) {
	rows, err := connection.QueryContext(t.Context(), query)
	require.NoError(t, err)
	defer rows.Close()
	columns, err := rows.Columns()
	require.NoError(t, err)
	for rows.Next() {
		values, targets, cells := make([]sql.NullString, len(columns)), make([]any, len(columns)), make([]string, len(columns))
		for i := range targets {
			targets[i] = &values[i]
		}
		require.NoError(t, rows.Scan(targets...))
		for i := range cells {
			cells[i] = values[i].String
		}
		lines = append(lines, strings.Join(cells, ","))
	}
	require.NoError(t, rows.Err())
	return lines
}
