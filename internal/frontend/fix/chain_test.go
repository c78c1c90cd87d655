package fix

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// chainModel is the exchange's view of one order chain.
type chainModel struct {
	// openID is the client order ID of the open version, or 0.
	openID               uint64
	openLots, filledLots int64
	status               enum.OrdStatus
}

func (m *chainModel) applyOperation(operation client.Operation, hasFunds bool) []protocol.Record {
	id, isTargetOpen := operation.Order.ClientOrderID, m.openID != 0 && operation.TargetOrderID == m.openID
	switch {
	case operation.Kind == protocol.OperationCancelOrder && isTargetOpen:
		m.openID, m.openLots, m.status = 0, 0, enum.OrdStatus_CANCELED
		return []protocol.Record{newClosure(operation.TargetOrderID, protocol.CloseCancelled)}
	case operation.Kind == protocol.OperationCancelOrder:
		id = operation.TargetOrderID
	case operation.Kind == protocol.OperationPlaceOrder && hasFunds:
		m.openID, m.openLots, m.status = id, operation.Order.Quantity, enum.OrdStatus_NEW
		return []protocol.Record{newOpening(id)}
	case operation.Kind == protocol.OperationPlaceOrder:
		m.status = enum.OrdStatus_REJECTED
	case isTargetOpen && hasFunds && operation.TargetQuantity == m.openLots:
		m.openID, m.openLots = id, operation.Order.Quantity
		return []protocol.Record{newClosure(operation.TargetOrderID, protocol.CloseReplaced), newOpening(id)}
	}
	return []protocol.Record{newRejection(id, operation.Kind, client.ResultUnknownOrder)}
}

func (m *chainModel) fillLots(lots int64) protocol.Record {
	m.openLots, m.filledLots, m.status = m.openLots-lots, m.filledLots+lots, enum.OrdStatus_PARTIALLY_FILLED
	record := newFill(m.openID, lots, m.openLots)
	if m.openLots == 0 {
		m.openID, m.status = 0, enum.OrdStatus_FILLED
	}
	return record
}

// chainSimulation sends requests for one chain without waiting for their answers.
type chainSimulation struct {
	t        *testing.T
	random   *rand.Rand
	catalog  *client.Catalog
	state    *state
	model    chainModel
	inFlight []bundle
	// isReordering lets envelopes settle in any order.
	isReordering bool
	// versions lists the ClOrdIDs of the order and its replacements, and answerCounts has an entry for each request.
	versions     []string
	answerCounts map[string]int
}

func (s *chainSimulation) sendRequest(messageType string) {
	clOrdID := fmt.Sprint("R", len(s.answerCounts))
	s.answerCounts[clOrdID] = 0
	text := fmt.Sprintf("35=%s 11=%s 55=AAA-USD 54=1", messageType, clOrdID)
	if messageType == "q" {
		text += " 530=1"
	} else if messageType != "D" {
		text += " 41=" + s.versions[max(0, len(s.versions)-1-s.random.IntN(2)*s.random.IntN(3))]
	}
	if messageType == "D" || messageType == "G" {
		text += fmt.Sprint(" 40=2 44=1 38=", 5+s.random.IntN(10))
		s.versions = append(s.versions, clOrdID)
	}
	t := translator{state: s.state, catalog: s.catalog, message: parseRequest(text), nextID: s.state.LastID + 1}
	t.entry.TimeMS = testTime.UnixMilli()
	require.NoError(s.t, t.translate())
	if messageType == "q" {
		require.LessOrEqual(s.t, len(t.entry.Requests), 1)
		s.answerCounts[clOrdID] -= len(t.entry.Requests)
	}
	s.inFlight = append(s.inFlight, t.listBundles(time.Now())...)
	s.applyEntry(&t.entry)
}

func (s *chainSimulation) settleEnvelope() {
	index := 0
	if s.isReordering {
		index = s.random.IntN(len(s.inFlight))
	}
	envelope := s.inFlight[index]
	s.inFlight = slices.Delete(s.inFlight, index, index+1)
	guard, operations := envelope.operations[0], envelope.operations[1:]
	if s.random.IntN(8) == 0 {
		if operations[0].Kind == protocol.OperationPlaceOrder {
			s.model.status = enum.OrdStatus_REJECTED
		}
		s.applyEntry(&entry{FailedIDs: []uint64{envelope.firstID}, Reason: "expired"})
		return
	}
	request := protocol.SessionRequest{RequestCount: s.state.Session.RequestCount + 1, OperationCount: guard.GuardedCount, Reference: guard.Reference}
	records := []protocol.Record{{Kind: client.RecordSessionRequest, Request: request}}
	for _, operation := range operations {
		records = append(records, s.model.applyOperation(operation, s.random.IntN(4) > 0)...)
	}
	s.settleRecords(records...)
	if operations[0].Kind == protocol.OperationCancelOrder && !s.isReordering {
		require.Zero(s.t, s.model.openID, "the chain is open after cancel %d", envelope.firstID)
	}
}

func (s *chainSimulation) settleRecords(records ...protocol.Record) {
	s.applyEntry(&entry{Batch: new(uint64(1)), Records: encodeRecords(records...)})
}

// applyEntry compares each report that e causes with the model.
func (s *chainSimulation) applyEntry(e *entry) {
	s.state.apply(e)
	for _, r := range s.state.Outbox {
		message := r.appendFields(nil, s.catalog)
		listed := validateReport(s.t, message)
		if r.Fill == nil {
			s.answerCounts[message.GetValue(tag.ClOrdID)]++
		}
		if r.Type != enum.MsgType_ORDER_MASS_CANCEL_REPORT {
			require.Subset(s.t, listed, []string{"37=1", "39=" + string(s.model.status)})
		}
		if r.Type == enum.MsgType_EXECUTION_REPORT {
			require.Subset(s.t, listed, []string{fmt.Sprint("14=", s.model.filledLots), fmt.Sprint("151=", s.model.openLots)})
		}
	}
	s.state.Outbox = nil
}

func (s *chainSimulation) resetAndRestore() {
	s.state.resetSession(testTime)
	checkpoint, err := json.Marshal(s.state)
	require.NoError(s.t, err)
	s.state = &state{}
	require.NoError(s.t, json.Unmarshal(checkpoint, s.state))
	s.state.restoreIndexes()
}

func (s *chainSimulation) runStep() {
	switch choice := s.random.IntN(20); {
	case choice < 9:
		s.sendRequest("GGGGGGFFq"[choice : choice+1])
	case choice < 16 && len(s.inFlight) > 0:
		s.settleEnvelope()
	case choice < 19 && s.model.openID != 0:
		s.settleRecords(s.model.fillLots(1 + s.random.Int64N(min(4, s.model.openLots))))
	case choice == 19:
		s.resetAndRestore()
	}
}

// Every report has the chain's status and quantities, and every request gets exactly one answer.
func TestPipelinedChainsReportTheirTrueStatus(t *testing.T) {
	catalog := newHarness(t).catalog
	for seed := range uint64(1000) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := chainSimulation{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), catalog: catalog, state: newState(testIdentity),
				model: chainModel{status: enum.OrdStatus_PENDING_NEW}, isReordering: seed%2 == 1, answerCounts: map[string]int{},
			}
			s.state.Session.Generation, s.state.Session.OwnGeneration = 1, 1
			s.sendRequest("D")
			for range 30 {
				s.runStep()
			}
			for len(s.inFlight) > 0 {
				s.settleEnvelope()
			}
			require.Empty(t, s.state.Requests)
			for clOrdID, count := range s.answerCounts {
				require.Equal(t, 1, count, "answers to %s", clOrdID)
			}
		})
	}
}

func TestAnotherClientReplacesTheOrderDuringAReplace(t *testing.T) {
	replaced := newClosure(1, protocol.CloseReplaced)
	startReplaces := func() *harness {
		h := newHarness(t)
		h.receiveMessage(newOrderA)
		h.settleRecords(newOpening(1))
		h.receiveMessage(newOrderA + "35=G 11=B 41=A 38=8")
		h.settleExactly(replaced, newOpening(1), newFill(1, 20, 10))
		return h
	}
	h := startReplaces()
	h.settleRecords(newRejection(2, protocol.OperationReplaceOrder, client.ResultReplaceMismatch))
	h.expectReports("150=0", "11=A 150=4 39=4 14=0 58=replaced", "35=9 11=B 41=A 39=4")

	h = startReplaces()
	h.settleRecords(replaced, newOpening(2))
	h.expectReports("150=0", "11=B 41=A 150=5 39=0 14=0")
}
