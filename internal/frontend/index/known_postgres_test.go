package index

import (
	"crypto/rand"
	"database/sql"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/frontend/index/indextest"
	"kiwara.example/kiwara/internal/lab/knownissue"
)

func skipWithoutPostgres(t *testing.T) {
	if os.Getenv("KIWARA_POSTGRES") == "" {
		t.Skip("KIWARA_POSTGRES is not set; run this test through .ci/with-postgres")
	}
}

func parseURL(t *testing.T, location string) *url.URL {
	parsed, err := url.Parse(location)
	require.NoError(t, err)
	return parsed
}

func setURLParameter(t *testing.T, location, name, value string) string {
	parsed := parseURL(t, location)
	parameters := parsed.Query()
	parameters.Set(name, value)
	parsed.RawQuery = parameters.Encode()
	return parsed.String()
}

func TestServerEndsTheWriteTransactionOfADeadHost(t *testing.T) {
	skipWithoutPostgres(t)
	var timeout string
	require.NoError(t, newTestIndex(t).database.runWrite(t.Context(), func(write *transaction) error {
		return write.QueryRowContext(t.Context(), "SHOW idle_in_transaction_session_timeout").Scan(&timeout)
	}))
	// The server has a timeout, after which it releases the lock on the cursor for a standby.
	knownissue.ExpectFailure(t, 3401, func(t testing.TB) { require.NotEqual(t, "0", timeout, "idle_in_transaction_session_timeout") })
}

// A session keeps the default_transaction_read_only of its start, as a connection to a standby stays there.
func TestWritesResumeAfterAConnectionToAReadOnlyServer(t *testing.T) {
	skipWithoutPostgres(t)
	i := newTestIndex(t)
	alterDatabase := "ALTER DATABASE " + indextest.ReadLines(t, i.connection, "SELECT current_database()")[0]
	advanceCursor := func() error { return i.database.commitRows(t.Context(), 0, cursor{name: marketCursorName, batch: 1}) }
	i.executeSQL(alterDatabase + " SET default_transaction_read_only = on")
	i.database.SetMaxIdleConns(0) // The failover closes the connections to the primary.
	i.database.SetMaxIdleConns(maxConcurrentReads + maxFollowerCount)
	require.Error(t, advanceCursor())

	i.executeSQL(alterDatabase + " RESET default_transaction_read_only")
	err := advanceCursor()
	// The retry uses a new connection, which is writable.
	knownissue.ExpectFailure(t, 3402, func(t testing.TB) { require.NoError(t, err) })
}

func TestReferenceIsStoredIntactOrTheEncodingIsRefused(t *testing.T) {
	skipWithoutPostgres(t)
	server, err := sql.Open(postgres.driver, os.Getenv("KIWARA_POSTGRES"))
	require.NoError(t, err)
	defer server.Close()
	// Each encoding has the characters of its reference.
	for encoding, reference := range map[string]string{"LATIN1": "Müller", "EUC_JP": "日本"} {
		t.Run(encoding, func(t *testing.T) {
			name, location := "index_"+strings.ToLower(rand.Text()), parseURL(t, os.Getenv("KIWARA_POSTGRES"))
			_, err := server.ExecContext(t.Context(), "CREATE DATABASE "+name+" TEMPLATE template0 LOCALE 'C' ENCODING "+encoding)
			require.NoError(t, err)
			location.Path = "/" + name
			opened, openErr := openDatabase(t.Context(), location.String(), "test")
			// Either the start fails and names the encoding that it needs, or other clients read the sender's text.
			knownissue.ExpectFailure(t, 3403, func(t testing.TB) {
				if openErr != nil {
					require.ErrorContains(t, openErr, "UTF8")
					return
				}
				defer opened.Close()
				row := rowSet{movementTable, []any{1, 1, 0, 0, nil, 2, "transfer", "USD", "0.01", 4, replaceUnstorableBytes(&reference)}}
				require.NoError(t, opened.runWrite(t.Context(), func(write *transaction) error { return write.insertRows(t.Context(), row) }))
				require.Equal(t, []string{reference}, indextest.ReadLines(t, opened.DB, "SELECT convert_to(reference, 'UTF8') FROM movements"))
			})
		})
	}
}

// PgBouncer in transaction mode gives the session to the next process, whose statements have the same names.
func TestNoPreparedStatementOutlivesItsTransaction(t *testing.T) {
	skipWithoutPostgres(t)
	i := newTestIndex(t)
	require.Equal(t, 1, i.database.Stats().OpenConnections)
	statements := indextest.ReadLines(t, i.database.DB, "SELECT left(statement, 40) FROM pg_prepared_statements WHERE statement NOT LIKE '%pg_prepared_statements%'")
	// The start leaves no named statement in its session.
	knownissue.ExpectFailure(t, 3406, func(t testing.TB) { require.Empty(t, statements) })
}

func TestRoleThatOwnsNoTableCanStart(t *testing.T) {
	skipWithoutPostgres(t)
	i, role := newTestIndex(t), "role_"+strings.ToLower(rand.Text())
	i.executeSQL("CREATE ROLE " + role + " LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO " + role)
	i.location = setURLParameter(t, i.location, "user", role)
	require.NoError(t, i.startFollowers(&marketFollower{}, &dropCopy{trader: 2}))
}

// A start that waited for a lock on candles would also block the running index, which queues behind it.
func TestStartDoesNotWaitForADeletionOfCandles(t *testing.T) {
	skipWithoutPostgres(t)
	i := newTestIndex(t)
	deletion, err := i.connection.BeginTx(t.Context(), nil)
	require.NoError(t, err)
	_, err = deletion.ExecContext(t.Context(), "DELETE FROM candles")
	require.NoError(t, err)
	i.location = setURLParameter(t, i.location, "lock_timeout", "1s")
	require.NoError(t, i.startFollowers(&marketFollower{}, &dropCopy{trader: 2}))
	require.NoError(t, deletion.Rollback())
}
