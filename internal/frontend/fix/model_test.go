package fix

import (
	crand "crypto/rand"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/lab/modelexchange"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var modelSeedCount = flag.Uint64("model-seeds", 2, "the number of seeds of each model test")

// The trader's other client uses these prices, which the session never does.
const otherBidTicks, otherOfferTicks = 80, 120

var modelFaults = modelexchange.Faults{RefusalPercent: 5, LossPercent: 10, DelayPercent: 10, UnknownPercent: 30, FailoverPercent: 2, RestartPercent: 1}

type sentMessage struct {
	text string
	time time.Time
}

// bookOrder is what the bridge and the exchange must agree on.
type bookOrder struct {
	client.Order
	remaining int64
}

// randomSession is an initiator that sends random messages to one process after another, and checks each.
type randomSession struct {
	*model
	random *rand.Rand
	sent   []sentMessage
	// terms has the fields of each order by ClOrdID, and clOrdIDs its keys, oldest first.
	terms    map[string]map[quickfix.Tag]string
	clOrdIDs []string
	// executions has, by ExecID, the fields that every report of an exchange's record must repeat.
	executions map[string]string
	// books[i] has the session's open orders after settlements[i], by client order ID.
	books       []map[uint64]bookOrder
	settlements []*client.Settlement
}

func newRandomSession(m *model, seed uint64) *randomSession {
	return &randomSession{model: m, random: rand.New(rand.NewPCG(seed, 1)), terms: map[string]map[quickfix.Tag]string{}, executions: map[string]string{}}
}

func (s *randomSession) drawTerms(clOrdID, side string) map[quickfix.Tag]string {
	priceFormat := map[string]string{"1": "0.9%d", "2": "1.0%d"}[side]
	terms := map[quickfix.Tag]string{
		tag.Side: side, tag.Price: fmt.Sprintf(priceFormat, 1+s.random.IntN(9)), tag.OrderQty: fmt.Sprint(10 * (1 + s.random.IntN(2))), tag.TimeInForce: "0",
	}
	s.terms[clOrdID], s.clOrdIDs = terms, append(s.clOrdIDs, clOrdID)
	return terms
}

func (s *randomSession) drawOrderFields(clOrdID, side string) string {
	terms := s.drawTerms(clOrdID, side)
	terms[tag.TimeInForce] = []string{"0", "1", "1", "3"}[s.random.IntN(4)]
	if s.random.IntN(10) == 0 {
		terms[tag.OrderQty] = "2000000000" // The account lacks the funds.
	}
	return fmt.Sprintf(" 11=%s 55=AAA-USD 40=2 54=%s 44=%s 38=%s 59=%s", clOrdID, side, terms[tag.Price], terms[tag.OrderQty], terms[tag.TimeInForce])
}

func (s *randomSession) drawMassQuote(quoteID string) string {
	entry := "55=AAA-USD"
	for index, side := range quoteSides {
		if s.random.IntN(5) > 0 {
			terms := s.drawTerms(quoteID+":AAA-USD:"+side.name, string(fixSides[index]))
			entry += fmt.Sprintf(" %d=%s %d=%s", side.priceTag, terms[tag.Price], side.sizeTag, terms[tag.OrderQty])
		}
	}
	return formatMassQuote(quoteID, entry)
}

func (s *randomSession) drawMessage() string {
	const recentCount = 8
	clOrdID, choice := fmt.Sprint("R", len(s.sent)), s.random.IntN(20)
	if choice < 5 || len(s.clOrdIDs) == 0 {
		return "35=D" + s.drawOrderFields(clOrdID, fmt.Sprint(1+s.random.IntN(2)))
	}
	target := s.clOrdIDs[max(0, len(s.clOrdIDs)-1-s.random.IntN(recentCount))]
	switch {
	case choice < 10:
		return "35=G 41=" + target + s.drawOrderFields(clOrdID, s.terms[target][tag.Side])
	case choice < 13:
		return "35=F 11=" + clOrdID + " 41=" + target
	case choice < 19:
		return s.drawMassQuote(clOrdID)
	}
	return "35=q 530=7 11=" + clOrdID
}

// disturb lets the counterparty trade, or the trader's other client place, cancel or amend an order.
func (s *randomSession) disturb() {
	open := s.exchange.ListOpenOrders(modelTrader)
	switch choice := s.random.IntN(8); {
	case choice < 5:
		side := client.Side(s.random.IntN(2))
		s.trade(0, side, []int64{client.Buy: 110, client.Sell: 90}[side], 1+s.random.Int64N(12))
	case choice == 5 || len(open) == 0:
		s.placeOtherOrder(s.random.Uint64N(5))
	case choice == 6:
		require.NoError(s.t, s.other.Enqueue(modelTrader, 0, client.NewCancelOrder(open[s.random.IntN(len(open))].ClientOrderID)))
	default:
		amended := open[s.random.IntN(len(open))].Order
		amended.Price = []int64{client.Buy: otherBidTicks, client.Sell: otherOfferTicks}[amended.Side]
		require.NoError(s.t, s.other.Enqueue(modelTrader, 0, client.NewReplaceOrder(amended.ClientOrderID, amended)))
	}
}

func (s *randomSession) runSteps(p *process, stepCount int) {
	for range stepCount {
		switch choice := s.random.IntN(40); {
		case choice < 24:
			s.sent = append(s.sent, sentMessage{s.drawMessage(), time.Now()})
			require.Nil(s.t, p.send(s.sent[len(s.sent)-1].text))
		case choice < 32:
			s.disturb()
		case choice < 39:
			s.checkReports(p)
		default:
			require.NoError(s.t, p.application.ResetSequences())
		}
		time.Sleep(time.Duration(s.random.IntN(3)) * 70 * time.Millisecond)
		s.checkOrders(p)
	}
}

// restart starts a process on disk, checks it until it listens, and resends the latest messages.
func (s *randomSession) restart(disk *memoryfs.Disk) *process {
	const resendCount = 6
	p := s.startProcess(disk)
	for isListening := false; !isListening; s.checkOrders(p) {
		select {
		case <-p.listening:
			isListening = true
		case <-time.After(settlementTime):
		}
	}
	for _, message := range s.sent[max(0, len(s.sent)-resendCount):] {
		_ = p.send(markResent(message.text, message.time)) // It is refused if the directory is an old copy.
	}
	return p
}

// getBook returns the session's open orders at the exchange after batch.
func (s *randomSession) getBook(batch uint64) map[uint64]bookOrder {
	if len(s.settlements) == 0 || s.settlements[len(s.settlements)-1].Batch < batch {
		s.settlements = s.exchange.ListSettlements(modelTrader)
	}
	for _, settlement := range s.settlements[len(s.books):] {
		book := map[uint64]bookOrder{}
		if len(s.books) > 0 {
			book = maps.Clone(s.books[len(s.books)-1])
		}
		for record := range settlement.Traders[0].All() {
			switch filled, isFilled := book[record.Fill.ClientOrderID]; {
			case record.Kind == client.RecordOrderOpened && record.Order.Price != otherBidTicks && record.Order.Price != otherOfferTicks:
				book[record.Order.ClientOrderID] = bookOrder{record.Order, record.Order.Quantity}
			case record.Kind == client.RecordOrderClosed:
				delete(book, record.Closure.ClientOrderID)
			case record.Kind == client.RecordFill && isFilled:
				book[filled.ClientOrderID] = bookOrder{filled.Order, record.Fill.Remaining}
			}
		}
		maps.DeleteFunc(book, func(_ uint64, open bookOrder) bool { return open.remaining == 0 })
		s.books = append(s.books, book)
	}
	for index, settlement := range slices.Backward(s.settlements) {
		if settlement.Batch <= batch {
			return s.books[index]
		}
	}
	return map[uint64]bookOrder{}
}

// checkOrders compares the open orders of p with the exchange's at the same batch, and with the initiator's messages.
func (s *randomSession) checkOrders(p *process) {
	synctest.Wait()
	p.bridge.journal.mutex.Lock()
	defer p.bridge.journal.mutex.Unlock()
	current, book, quoteCounts := p.bridge.journal.state, map[uint64]bookOrder{}, map[client.Side]int{}
	for _, o := range current.listActiveOrders(orderScope{}) {
		// An order that another client has replaced awaits the outcome of the session's own replace.
		if o.Status == enum.OrdStatus_PENDING_NEW || o.IsReplaced {
			continue
		}
		require.NotContains(s.t, book, o.ClientOrderID)
		book[o.ClientOrderID] = bookOrder{o.Order, o.TotalLots - o.FilledLots}
		status := newExecutionReport(o, enum.ExecType_ORDER_STATUS, statusExecID, 0).appendFields(nil, p.bridge.catalog.Load())
		require.Contains(s.t, s.terms, o.ClOrdID)
		for field, value := range s.terms[o.ClOrdID] {
			require.Equal(s.t, value, status.GetValue(field), "tag %d of %s", field, o.ClOrdID)
		}
		if o.isQuote() {
			quoteCounts[o.Side]++
		}
	}
	require.Equal(s.t, s.getBook(*current.Batch), book, "batch %d", *current.Batch)
	require.LessOrEqual(s.t, max(quoteCounts[client.Buy], quoteCounts[client.Sell]), 1, "a quote is open beside its successor")
}

// checkReports requires that every process describes an opening or a fill alike, and flags a repetition.
func (s *randomSession) checkReports(p *process) {
	for _, message := range p.takeReports() {
		execType := enum.ExecType(message.GetValue(tag.ExecType))
		if execType != enum.ExecType_NEW && execType != enum.ExecType_REPLACED && execType != enum.ExecType_TRADE {
			continue
		}
		described := fmt.Sprint(slices.DeleteFunc(slices.Clone(message), func(field fixsession.Field) bool {
			return field.Tag == tag.PossResend || field.Tag == tag.SecondaryClOrdID
		}))
		if earlier, isRepeated := s.executions[message.GetValue(tag.ExecID)]; isRepeated {
			require.Equal(s.t, earlier, described)
			require.True(s.t, message.HasFlag(tag.PossResend), described)
		}
		s.executions[message.GetValue(tag.ExecID)] = described
	}
}

// finish lets p resolve every request without faults, and checks the exchange's whole history.
func (s *randomSession) finish(p *process) {
	s.exchange.SetFaults(modelexchange.Faults{})
	time.Sleep(time.Minute)
	s.checkOrders(p)
	s.checkReports(p)
	require.Zero(s.t, readState(p.bridge.journal, func(current *state) int { return len(current.Requests) }))

	generations, generation, isCounted := map[string]uint64{}, uint64(0), map[string]bool{}
	for _, settlement := range s.exchange.ListSettlements(modelTrader) {
		for record := range settlement.Traders[0].All() {
			if record.Kind == client.RecordSessionOpened {
				generation = record.Session.Generation
			}
			recorded, _ := decodeReference(record.Request.Reference)
			if record.Kind != client.RecordSessionRequest || recorded.messageType == enum.MsgType_ORDER_CANCEL_REQUEST { // A cancel may be repeated.
				continue
			}
			// A mass cancel has a record for each bundle.
			isSameMassCancel := recorded.messageType == enum.MsgType_ORDER_MASS_CANCEL_REQUEST && generations[recorded.clOrdID] == generation
			require.True(s.t, !isCounted[recorded.clOrdID] || isSameMassCancel, "%s executed twice", recorded.clOrdID)
			generations[recorded.clOrdID], isCounted[recorded.clOrdID] = generation, true
		}
	}
	require.Greater(s.t, len(isCounted), len(s.sent)/4, "too few requests have a record")
}

// listPrefixes returns a copy of the directory on disk after each entry from its first start on.
func listPrefixes(t *testing.T, disk *memoryfs.Disk) (prefixes []*memoryfs.Disk) {
	sessionID, err := readSessionID(disk.Root())
	require.NoError(t, err)
	copied, hasStarted := memoryfs.New(), false
	require.NoError(t, (&ownership{sessionID: sessionID}).writeFiles(copied.Root()))
	options := storage.LogOptions{SegmentBytes: journalSegmentBytes, FillRandom: func(salt []byte) { crand.Read(salt) }}
	log, err := storage.OpenLog(copied.Root(), options, func(storage.Position, []byte) error { return nil })
	require.NoError(t, err)
	_, err = storage.ScanLog(disk.Root(), storage.LogOptions{}, func(_ storage.Position, record []byte) error {
		log.Append(record)
		require.NoError(t, log.Sync())
		hasStarted = hasStarted || strings.Contains(string(record), "StartedSessionID")
		if hasStarted {
			prefixes = append(prefixes, copied.Clone())
		}
		return nil
	})
	require.NoError(t, err)
	return prefixes
}

func runSeeds(t *testing.T, run func(*testing.T, *randomSession)) {
	t.Parallel()
	for seed := range *modelSeedCount {
		if seed > 0 && testing.Short() {
			return
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runModel(t, protocoltest.NewGenesis(), seed, func(t *testing.T, m *model) {
				m.exchange.SetFaults(modelFaults)
				run(t, newRandomSession(m, seed))
			})
		})
	}
}

// Each copy also lacks what the copies before it have sent, some of which is still in flight.
func TestModelRestoresEveryPrefixOfAJournal(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *randomSession) {
		p := s.restart(memoryfs.New())
		s.runSteps(p, 40)
		p = s.restart(p.kill())
		s.runSteps(p, 40)
		prefixes := listPrefixes(t, p.kill())
		require.Greater(t, len(prefixes), 80)
		s.random.Shuffle(len(prefixes), func(i, j int) { prefixes[i], prefixes[j] = prefixes[j], prefixes[i] })
		for _, prefix := range prefixes {
			p.kill()
			p = s.restart(prefix)
			s.runSteps(p, 3)
			s.checkReports(p)
		}
		s.finish(p)
	})
}

// A process is killed or keeps running beside its successor, which starts from its disk or from any earlier one.
func TestModelSurvivesKillsAndConcurrentProcesses(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *randomSession) {
		p := s.restart(memoryfs.New())
		var copies []*memoryfs.Disk
		for range 25 {
			s.runSteps(p, s.random.IntN(40))
			copies = append(copies, p.disk.Clone())
			switch s.random.IntN(3) {
			case 0:
				p = s.restart(p.kill())
			case 1:
				p.kill()
				p = s.restart(copies[s.random.IntN(len(copies))].Clone())
			default:
				<-p.bridge.opened
				previous := p
				p = s.restart(p.disk.Clone())
				require.ErrorIs(t, previous.waitForExit(), errFenced)
			}
		}
		s.finish(p)
	})
}
