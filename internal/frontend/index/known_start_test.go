package index

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const testPassword = "examplesecret"

// tryOpenDatabase returns the error of openDatabase, and closes a database that it has opened.
func tryOpenDatabase(t *testing.T, location string) error {
	opened, err := openDatabase(t.Context(), location, "test")
	if err == nil {
		require.NoError(t, opened.Close())
	}
	return err
}

// runUntilTimeout runs a drop copy for 10 s of virtual time. The database at location must stay unusable, so that it dials no gateway.
func runUntilTimeout(t *testing.T, location string) (err error) {
	options := Options{
		Network: protocoltest.NewFixtureNetwork(), Database: location, Logger: slog.New(slog.DiscardHandler),
		Trader: &client.Trader{ID: 1, Key: protocoltest.DeriveKey("trader", 1)},
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		err = Run(ctx, options)
	})
	return err
}

func TestErrorOfAMalformedURLOmitsThePassword(t *testing.T) {
	t.Chdir(t.TempDir())
	// The driver takes the end of the password for a host name, which must not reach a name server.
	defaultResolver := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = defaultResolver })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("the test has no name server")
	}}
	for name, location := range map[string]string{
		"unescaped at sign": "postgres://broker:a@" + testPassword + "@db.invalid/backoffice",
		"missing slash":     "postgres:/broker:" + testPassword + "@db.invalid/backoffice",
	} {
		t.Run(name, func(t *testing.T) {
			err := tryOpenDatabase(t, location)
			require.Error(t, err)
			// The error, which the process logs, has no part of the password.
			knownissue.ExpectFailure(t, 3405, func(t testing.TB) { require.NotContains(t, err.Error(), testPassword) })
		})
	}
}

func TestKeywordAddressCreatesNoSQLiteFile(t *testing.T) {
	t.Setenv("PGHOST", t.TempDir()) // No server has a socket there.
	t.Chdir(t.TempDir())
	err := tryOpenDatabase(t, "user=broker password="+testPassword+" dbname=backoffice")
	require.NotContains(t, fmt.Sprint(err), testPassword)
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	// The address is refused or passed to PostgreSQL, so its password does not become a file name.
	knownissue.ExpectFailure(t, 3405, func(t testing.TB) {
		for _, entry := range entries {
			require.NotContains(t, entry.Name(), testPassword)
		}
	})
}

func TestStartWaitsForAStoppedServer(t *testing.T) {
	err := runUntilTimeout(t, "postgres:///backoffice?user=broker&host="+t.TempDir())
	// Run retries until its context ends, which is not an error.
	knownissue.ExpectFailure(t, 3404, func(t testing.TB) { require.NoError(t, err) })
}

// Another index holds this lock during its first start. SQLite ignores busy_timeout in the change to WAL mode.
func TestStartWaitsForTheWriteLockOfANewSQLiteFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "index.db")
	lockHolder, err := sql.Open(sqlite.driver, path+"?_txlock=immediate")
	require.NoError(t, err)
	defer lockHolder.Close()
	lock, err := lockHolder.BeginTx(t.Context(), nil)
	require.NoError(t, err)
	err = runUntilTimeout(t, path)
	require.NoError(t, lock.Rollback())
	// Run retries until its context ends, which is not an error.
	knownissue.ExpectFailure(t, 3404, func(t testing.TB) { require.NoError(t, err) })
}
