package audit

import (
	"bytes"
	"context"
	"encoding/csv"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// The random orders reuse a few IDs, and every fifth batch has a trader whose events are divided into parts.
func TestOrderRowsFollowEachOrderFromItsOpeningToItsEnd(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	generator, builder := ledgertest.NewGenerator(t, genesis, 1), newCatalogBuilder(genesis)
	formatter, source := newOrderFormatter(genesis.Parameters.ShardCount), protocoltest.OperationSource{Random: rand.New(rand.NewPCG(1, 1))}
	events := map[protocol.RecordKind]string{
		protocol.RecordOrderOpened: "opening", protocol.RecordOrderRejected: "rejection", protocol.RecordOrderClosed: "closure", protocol.RecordFill: "fill",
	}
	expectedCounts, rowCounts, hasParts := map[string]int{}, map[string]int{}, false
	open := map[[2]string]map[string]string{}
	for batch := range int64(20) {
		operations := map[protocol.TraderID][]protocol.Operation{}
		for index := range []int{200, 200, 200, 200, 30_000}[batch%5] {
			trader := protocol.TraderID(1 + min(index, 200)%7)
			if operation := source.DrawOperation(trader, 200*batch); operation.Kind.IsTrading() {
				operations[trader] = append(operations[trader], operation)
			}
		}
		entry := generator.ClearOperations(operations)
		for _, slice := range entry.Slices {
			require.NoError(t, protocol.VisitRecords(slice.Data, func(section *protocol.Section, record *protocol.Record) {
				expectedCounts[events[record.Kind]]++
				hasParts = hasParts || section.Kind == protocol.SectionTraderPart
			}))
		}
		catalog, err := builder.getCatalog()
		require.NoError(t, err)
		texts, err := formatter.formatBatch(entry, catalog)
		require.NoError(t, err)
		for _, row := range parseOrderRows(t, bytes.Join(texts, nil)) {
			rowCounts[row["event"]]++
			followOrder(t, open, row)
		}
	}
	delete(expectedCounts, "")
	require.Equal(t, expectedCounts, rowCounts)
	require.Len(t, rowCounts, len(events))
	require.True(t, hasParts)
}

func parseOrderRows(t *testing.T, text []byte) (rows []map[string]string) {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.FieldsPerRecord = len(tableColumns[Orders])
	lines, err := reader.ReadAll()
	require.NoError(t, err)
	for _, line := range lines {
		row := map[string]string{}
		for index, column := range tableColumns[Orders] {
			row[column] = line[index]
		}
		rows = append(rows, row)
	}
	return rows
}

// followOrder checks row against the opening of its order, which open holds by trader and ID.
func followOrder(t *testing.T, open map[[2]string]map[string]string, row map[string]string) {
	key := [2]string{row["trader"], row["order"]}
	opening := open[key]
	switch row["event"] {
	case "rejection":
		require.NotEmpty(t, row["reason"])
		return
	case "opening":
		require.Nil(t, opening, row)
		require.Equal(t, row["time_in_force"] == "good_till_time", row["expiry"] != "", row)
		open[key] = row
		return
	case "closure":
		require.Equal(t, []string{opening["price"], opening["remaining"]}, []string{row["price"], row["quantity"]}, row)
	}
	for _, column := range []string{"account", "instrument", "side"} {
		require.Equal(t, opening[column], row[column], row)
	}
	opening["remaining"] = row["remaining"]
	if row["remaining"] == "0" {
		delete(open, key)
	}
}

// followFiles runs a Follower until it has written fileCount files, which it deletes. It returns their names and rows.
func (c *archivingCluster) followFiles(outputDirectory string, from Bound, fileCount int) (names []string, rows string, err error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	follower := &Follower{Archive: &c.archive, Table: Orders, OutputDirectory: outputDirectory, From: from, PollInterval: time.Millisecond, OnRetry: func(error) {}}
	follower.OnFile = func(path string) {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		require.NoError(c.t, os.Remove(path))
		_, fileRows, _ := strings.Cut(string(content), "\n")
		names, rows = append(names, filepath.Base(path)), rows+fileRows
		if len(names) == fileCount {
			cancel()
		} else {
			c.runUntilBatch(c.Gateways[0].Status().Batch + 40)
		}
	}
	err = follower.Run(ctx)
	return names, rows, err
}

func TestFollowerWritesEachRowOnceAcrossRestarts(t *testing.T) {
	t.Parallel()
	c, directory := startArchivingCluster(t, 0), filepath.Join(t.TempDir(), "export")
	c.runUntilBatch(70)
	firstNames, firstRows, err := c.followFiles(directory, Bound{Batch: 25}, 2)
	require.NoError(t, err)
	c.runUntilBatch(150)
	laterNames, laterRows, err := c.followFiles(directory, Bound{Batch: 25}, 1)
	require.NoError(t, err)
	require.Equal(t, []string{"orders-000000000025-000000000040.csv", "orders-000000000041-000000000080.csv", "orders-000000000081-000000000120.csv"}, append(firstNames, laterNames...))

	var whole strings.Builder
	require.NoError(t, c.archive.Export(t.Context(), Orders, Range{FirstBatch: 25, LastBatch: 120}, &whole))
	require.Contains(t, laterRows, ",opening,")
	require.Equal(t, whole.String(), strings.Join(tableColumns[Orders], ",")+"\n"+firstRows+laterRows)

	// A damaged segment leaves no file, and a cursor of another chain is refused.
	c.runUntilBatch(190)
	c.store.Corrupt("results/0000/000000000121.segment", 2000)
	_, _, err = c.followFiles(directory, Bound{}, 1)
	require.ErrorContains(t, err, "000000000121.segment")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.NoError(t, jsonfile.Write(filepath.Join(directory, entries[0].Name()), exportCursor{Network: c.Network.ID, Batch: 40}))
	_, _, err = c.followFiles(directory, Bound{}, 1)
	require.ErrorContains(t, err, "the exported result of batch 40 is not the archive's")
}

// The placeholders of a recovery look like damage until the matchers have uploaded its snapshot.
func TestFollowerFailsOnlyOnceASnapshotCoversTheSegment(t *testing.T) {
	t.Parallel()
	c := startArchivingCluster(t, 0)
	c.runUntilBatch(110)
	c.store.Corrupt("results/0000/000000000041.segment", 2000)
	c.store.Remove("snapshots/000000000080")
	c.store.Remove("snapshots/000000000100")
	var retries []error
	follower := &Follower{Archive: &c.archive, Table: Orders, OutputDirectory: t.TempDir(), PollInterval: time.Millisecond, OnFile: func(string) {}}
	follower.OnRetry = func(err error) {
		retries = append(retries, err)
		c.runUntilBatch(150)
	}
	require.ErrorContains(t, follower.Run(t.Context()), "000000000041.segment")
	require.Len(t, retries, 1)
	require.ErrorContains(t, retries[0], "waiting for an archived snapshot of batch 80 or later")
}
