package fix

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quickfixgo/enum"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func newPendingOrder(id uint64, clOrdID string) *order {
	return &order{Order: client.Order{ClientOrderID: id}, ClOrdID: clOrdID, OrderID: id, FilledValue: zeroValue, Status: enum.OrdStatus_PENDING_NEW}
}

func newOrderEntry(id uint64, clOrdID string) *entry {
	return &entry{Requests: []*request{{ID: id, ClOrdID: clOrdID, Order: newPendingOrder(id, clOrdID)}}}
}

// loadDamagedJournal stores entries with one sync, damages marker, and returns the ClOrdIDs that a start cancels.
func loadDamagedJournal(t *testing.T, marker string, entries ...*entry) (j *journal, clOrdIDs []string) {
	options := Options{Network: protocoltest.NewFixtureNetwork(), Trader: client.Trader{ID: 1}, Directory: t.TempDir(), CancelOnDisconnect: true}
	j, err := options.loadJournal()
	require.NoError(t, err)
	for _, e := range entries {
		require.NoError(t, j.stageEntry(func(*state) *entry { return e }))
	}
	require.NoError(t, j.flush())
	require.NoError(t, j.commit(&entry{NextTargetSequence: 2}))
	require.NoError(t, j.close())
	paths, err := filepath.Glob(filepath.Join(options.Directory, "*.log"))
	require.NoError(t, err)
	stored, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	stored[bytes.Index(stored, []byte(marker))] ^= 1
	require.NoError(t, os.WriteFile(paths[0], stored, 0o600))

	j, err = options.loadJournal()
	require.NoError(t, err)
	require.ErrorContains(t, j.flush(), "may be open")
	var abandoned abandonedOrders
	abandoned.lastID.Store(j.state.LastID)
	for _, o := range abandoned.listOrders(j.state) {
		clOrdIDs = append(clOrdIDs, o.ClOrdID)
	}
	return j, clOrdIDs
}

func TestDamagedCheckpointHidesNoLaterOrder(t *testing.T) {
	_, clOrdIDs := loadDamagedJournal(t, "Checkpoint", newOrderEntry(1, "A"), newOrderEntry(2, "B"))
	require.Equal(t, []string{"A", "B"}, clOrdIDs)
}

func TestDamagedEntryHidesNoOtherOrderOfItsSync(t *testing.T) {
	_, clOrdIDs := loadDamagedJournal(t, "damaged", newOrderEntry(1, "A"), newOrderEntry(2, "damaged"), newOrderEntry(3, "C"))
	require.Equal(t, []string{"A", "C"}, clOrdIDs)
}

func TestDamagedEntryHidesNoLaterClaim(t *testing.T) {
	claim := &entry{Claimed: newPendingOrder(900, "claimed"), Requests: []*request{{ID: 2, TargetID: 900}}}
	_, clOrdIDs := loadDamagedJournal(t, "damaged", newOrderEntry(1, "damaged"), claim)
	require.Equal(t, []string{"claimed"}, clOrdIDs)
}

func TestDamagedJournalMayHaveRequestsAndNoBatch(t *testing.T) {
	j, clOrdIDs := loadDamagedJournal(t, `"Batch":7`, &entry{Batch: new(uint64(7))}, newOrderEntry(1, "A"))
	require.Equal(t, []string{"A"}, clOrdIDs)
	require.Empty(t, listEarlierRequests(j.state).ids)
}

func TestOrderOfADamagedEntryIsCancelledIfAnIntactReportNamesIt(t *testing.T) {
	const otherClientsID = 900
	catalog := newHarness(t).catalog
	newSettlement := func(batch uint64, records ...protocol.Record) *entry {
		e := &entry{Batch: &batch}
		for _, record := range records {
			e.Records = record.Append(e.Records)
		}
		return e
	}
	newReport := func(id uint64, clOrdID string) *entry {
		return newMessageEntry(int(id), newExecutionReport(newPendingOrder(id, clOrdID), enum.ExecType_NEW, "E", 0).buildMessage(catalog).Encode())
	}
	damaged := &entry{Reason: "damaged", Requests: slices.Concat(newOrderEntry(1, "open").Requests, newOrderEntry(2, "filled").Requests, newOrderEntry(3, "closed").Requests)}
	_, clOrdIDs := loadDamagedJournal(t, "damaged", damaged,
		newSettlement(1, newOpening(1), newOpening(2), newOpening(3), newOpening(otherClientsID), newFill(2, 1, 0)),
		newReport(1, "open"), newReport(2, "filled"), newReport(3, "closed"), newSettlement(2, newClosure(3, protocol.CloseCancelled)))
	require.Equal(t, []string{"open"}, clOrdIDs)
}
