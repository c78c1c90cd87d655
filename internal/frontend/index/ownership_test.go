package index

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/frontend/index/indextest"
)

const foreignMarkets = `DROP TABLE markets;
	CREATE TABLE Markets (symbol TEXT NOT NULL PRIMARY KEY, base TEXT NOT NULL, quote TEXT NOT NULL, venue TEXT);
	INSERT INTO markets VALUES ('BTC-EUR', 'BTC', 'EUR', 'A')`

func (i *testIndex) executeSQL(statements string) {
	_, err := i.connection.ExecContext(i.t.Context(), statements)
	require.NoError(i.t, err)
}

// startFollowers does what a process does to the database before it connects to a gateway.
func (i *testIndex) startFollowers(followers ...follower) error {
	opened, err := openDatabase(i.t.Context(), i.location, "test")
	if err != nil {
		return err
	}
	defer opened.Close()
	return (&indexer{database: opened, followers: followers}).createCursors(i.t.Context())
}

func TestFirstStartRefusesEachExistingTable(t *testing.T) {
	for _, existing := range tables[1:] {
		location, connection := indextest.CreateDatabase(t)
		i := &testIndex{t: t, location: location, connection: connection}
		i.executeSQL(strings.Replace(existing.formatCreation("NUMERIC"), existing.name, strings.ToUpper(existing.name), 1))
		require.ErrorContains(t, i.startFollowers(&marketFollower{}), "the table "+existing.name+" ")
		_, err := connection.ExecContext(t.Context(), "SELECT * FROM index_source")
		require.Error(t, err, "the refused start has created a table")
	}
}

// Release 0.6.0 created index_source beside any existing table.
func TestFollowerRefusesATableThatAnEarlierStartAdopted(t *testing.T) {
	for name, test := range map[string]struct {
		statements, table string
		refused, accepted follower
	}{
		"another column": {foreignMarkets, "markets", &marketFollower{}, &dropCopy{}},
		"rows before the cursor": {
			"DELETE FROM index_cursors; INSERT INTO markets VALUES ('BTC-EUR', 'BTC', 'EUR')", "markets", &marketFollower{}, &dropCopy{},
		},
		"another type": {"DROP TABLE fills; " + fillTable.formatCreation("REAL"), "fills", &dropCopy{}, &marketFollower{}},
	} {
		t.Run(name, func(t *testing.T) {
			i := newTestIndex(t)
			i.executeSQL(test.statements)
			for range 2 {
				require.ErrorContains(t, i.startFollowers(test.refused), "the table "+test.table+" ")
				require.NoError(t, i.startFollowers(test.accepted))
			}
		})
	}
}

func TestRestartAcceptsAnAddedColumnAndCreatesADroppedTable(t *testing.T) {
	i := newTestIndex(t)
	i.executeSQL("ALTER TABLE fills ADD COLUMN is_reconciled BOOLEAN; DROP TABLE candles")
	require.NoError(t, i.startFollowers(&marketFollower{}, &dropCopy{}))
	require.Empty(t, indextest.ReadLines(t, i.connection, "SELECT * FROM candles"))
}

func TestRestartDeletesOnlyUnlistedMarkets(t *testing.T) {
	i, exchange := newTestIndex(t), generateAuctions(rand.New(rand.NewPCG(1, 2)), 10, 2, 1000)
	exchange.listedCount = 2
	i.buildCandles(exchange, 0)
	i.executeSQL(`INSERT INTO markets VALUES ('LOST-USD', 'LOST', 'USD'); UPDATE markets SET base = 'OLD';
		CREATE TABLE positions (symbol TEXT REFERENCES markets ON DELETE CASCADE); INSERT INTO positions VALUES ('M1-USD')`)
	if i.database.dialect == sqlite {
		i.executeSQL("CREATE TRIGGER cascade_deletion AFTER DELETE ON markets BEGIN DELETE FROM positions WHERE symbol = old.symbol; END")
	}
	i.buildCandles(exchange, 0)
	require.Equal(t, []string{"M1-USD"}, indextest.ReadLines(t, i.connection, "SELECT * FROM positions"))
	require.Equal(t, []string{"M0-USD,AAA,USD", "M1-USD,AAA,USD"}, indextest.ReadLines(t, i.connection, "SELECT * FROM markets ORDER BY symbol"))

	// This catalog is older than the cursor, as that of a lagging gateway.
	exchange.listedCount = 1
	require.NoError(t, (&candleBuilder{database: i.database, exchange: exchange, position: cursor{batch: 5}}).loadCatalog(t.Context()))
	require.Equal(t, []string{"M1-USD"}, indextest.ReadLines(t, i.connection, "SELECT * FROM positions"))
}

func TestConcurrentFirstStartsDoNotRefuseEachOthersTables(t *testing.T) {
	location, connection := indextest.CreateDatabase(t)
	i := &testIndex{t: t, location: location, connection: connection}
	if !strings.Contains(location, "://") {
		i.executeSQL("PRAGMA journal_mode = WAL")
	}
	var starts errgroup.Group
	for range 4 {
		starts.Go(func() error { return i.startFollowers(&marketFollower{}) })
	}
	require.NoError(t, starts.Wait())
}
