package fix

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/lab/modelexchange"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const modelOrder = "35=D 55=AAA-USD 54=1 40=2 38=10 44=0.90 59=1 11="

func runDefaultModel(t *testing.T, run func(*testing.T, *model)) {
	runModel(t, protocoltest.NewGenesis(), 0, run)
}

// prepareOldCopy returns a directory that lacks the order A, its replacement B, a fill and the quote Q. Another client has one order.
func prepareOldCopy(m *model) *memoryfs.Disk {
	p := m.startListening(memoryfs.New())
	copied := p.disk.Clone()
	m.placeOtherOrder(1)
	p.expectReports(modelOrder+"A", "150=0")
	p.expectReports(modelOrder+"B 35=G 41=A 44=0.95", "150=5")
	m.trade(0, client.Sell, 95, 4)
	p.expectReports("", "150=F")
	p.expectReports(formatMassQuote("Q 301=0", "55=AAA-USD 132=0.91 134=1"), "150=0")
	p.kill()
	return copied
}

func TestOldCopyRebuildsTheOrdersThatItLacks(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(prepareOldCopy(m))
		p.expectReports("", "97=Y 150=0 11=A 59=1", "97=Y 150=5 11=B 41=A", "97=Y 150=F 11=B 14=4", "97=Y 150=0 11=Q:AAA-USD:bid 59=0")
		p.expectReports("35=H 11=A", "150=I 11=B 39=1 38=10 151=6")
		p.expectReports(formatMassQuote("Q2 301=0", "55=AAA-USD 132=0.92 134=1"), "150=4 11=Q2 41=Q:AAA-USD:bid", "150=0")
		p.expectReports("35=F 11=C 41=B", "150=4 11=C 41=B 14=4")
		p.expectReports("35=q 11=D 530=7", "35=r 533=1", "150=4 41=Q2:AAA-USD:bid")
		require.Equal(t, []int64{otherBidTicks}, m.listOpenPrices())
	})
}

// The SDK refuses what waits 5 s for the trader's quota, so the operations of a mass cancel bound the orders that it closes.
func TestMassCancelSharesItsSessionRequests(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		const orderCount, expectedRequestCount = 100, 4
		p := m.startListening(memoryfs.New())
		for index := range orderCount {
			require.Nil(t, p.send(fmt.Sprint(modelOrder, index)))
		}
		p.expectReports("", slices.Repeat([]string{"150=0"}, orderCount)...)
		copied := p.disk.Clone()
		answers := slices.Repeat([]string{"150=4 11=all"}, orderCount)
		p.expectReports("35=q 11=all 530=7", append([]string{"35=r"}, answers...)...)
		require.Empty(t, m.listOpenPrices())
		require.EqualValues(t, orderCount+expectedRequestCount, readState(p.bridge.journal, func(s *state) uint64 { return s.Session.RequestCount }))
		p.kill()
		m.startListening(copied).expectReports("", answers...)
	})
}

func TestOldCopyCancelsTheOrdersThatItLacksOnDisconnect(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		copied := prepareOldCopy(m)
		m.options.CancelOnDisconnect = true
		p := m.startProcess(copied)
		p.terminate()
		require.NoError(t, p.waitForExit())
		require.Equal(t, []int64{otherBidTicks}, m.listOpenPrices())
	})
}

func TestOldCopyRefusesTheResendOfAnyEarlierRequest(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		p.expectReports(modelOrder+"reused 59=3", "150=0", "150=4")
		require.NoError(t, p.application.ResetSequences())
		p.takeReports()
		copied, sentTime := p.disk.Clone(), time.Now()
		p.expectReports(modelOrder+"open", "150=0")
		p.expectReports(modelOrder+"reused 38=2000000000", "150=8 58=insufficient_funds")
		p.expectReports(modelOrder+"unrecorded 44=0.001", "150=8")
		p.kill()

		p = m.startListening(copied)
		p.expectReports("", "150=0 11=open", "150=8 11=reused 55=[N/A] 58=insufficient_funds")
		p.expectReports("35=H 11=reused 55=AAA-USD 54=1", "150=I 39=8")
		p.expectReports(markResent(modelOrder+"open", sentTime), "150=8 39=0 103=6")
		for _, clOrdID := range []string{"reused", "unrecorded"} {
			require.ErrorContains(t, p.send(markResent(modelOrder+clOrdID, sentTime)), "may be a duplicate")
		}
	})
}

func TestGenerationOfAnotherProcessShowsAnOldCopy(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		copied := m.startListening(memoryfs.New()).kill()
		m.startListening(copied.Clone()).kill()
		sentTime := time.Now()
		time.Sleep(time.Second)
		require.ErrorContains(t, m.startListening(copied).send(markResent(modelOrder+"A", sentTime)), "may be a duplicate")
	})
}

func TestClOrdIDBeyondTheReferenceIsReplacedByTheOrderID(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		longest := strings.Repeat("x", maxReferencedIDBytes)
		p := m.startListening(memoryfs.New())
		copied := p.disk.Clone()
		p.expectReports(modelOrder+"A", "150=0")
		p.expectReports(modelOrder+longest+" 35=G 41=A", "150=5")
		p.expectReports(modelOrder+longest+"x", "150=0")
		p.kill()
		p = m.startListening(copied)
		reports := p.takeReports()
		require.Equal(t, longest, reports[1].GetValue(tag.ClOrdID))
		orderID := reports[2].GetValue(tag.OrderID)
		require.Equal(t, orderID, reports[2].GetValue(tag.ClOrdID))
		p.expectReports("35=F 11=C 41=unknown 37="+reports[1].GetValue(tag.OrderID), "35=9 102=1")
		p.expectReports("35=F 11=D 41="+longest+"x 37="+orderID, "150=4 37="+orderID)
	})
}

// Only the order with the long ClOrdID can be named by its OrderID alone, after the restore.
func TestWrongOrderIDDoesNotOverrideAKnownClOrdID(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		copied := p.disk.Clone()
		p.expectReports(modelOrder+strings.Repeat("x", maxReferencedIDBytes+1), "150=0")
		p.expectReports(modelOrder+"open", "150=0")
		p.expectReports(modelOrder+"closed 59=3", "150=0", "150=4")
		m.placeOtherOrder(1)
		p.kill()
		p = m.startListening(copied)
		reports := p.takeReports()
		unnamedID, openID, closedID := reports[0].GetValue(tag.OrderID), reports[1].GetValue(tag.OrderID), reports[2].GetValue(tag.OrderID)
		for index, orderID := range []string{unnamedID, openID, "1", "77"} {
			p.expectReports(fmt.Sprintf("35=F 11=C%d 41=closed 37=%s", index, orderID), "35=9 37="+closedID)
		}
		p.expectReports("35=F 11=D 41=open 37="+unnamedID, "35=9 37="+openID)
		p.expectReports("35=F 11=E 41=unknown 37="+openID, "35=9 37=NONE")
		require.Len(t, m.listOpenPrices(), 3)
	})
}

func TestResendFromAfterARestartExecutesAtASlowInterval(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS = 5000
	runModel(t, genesis, 0, func(t *testing.T, m *model) {
		disk := m.startListening(memoryfs.New()).kill()
		m.placeOtherOrder(1)
		earlierTime := time.Now()
		time.Sleep(time.Second)
		p := m.startListening(disk)
		sentTime := time.Now()
		require.ErrorContains(t, p.send(markResent(modelOrder+"B", earlierTime)), "may be a duplicate")
		require.Nil(t, p.send(markResent(modelOrder+"A", sentTime)))
		time.Sleep(genesis.Parameters.BatchInterval())
		p.expectReports(markResent(modelOrder+"A", sentTime), "11=A 150=0", "11=A 150=8 39=0 103=6")
	})
}

func TestRequestInFlightIsRejectedOnceItIsFenced(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		m.exchange.SetFaults(modelexchange.Faults{DelayPercent: 100})
		const orderCount = 10
		for index := range orderCount {
			require.Nil(t, p.send(fmt.Sprint(modelOrder, index)))
			time.Sleep(time.Millisecond)
		}
		m.exchange.SetFaults(modelexchange.Faults{})
		p = m.startListening(p.kill())
		require.Len(t, p.takeReports(), orderCount)
		openCount := len(m.listOpenPrices())
		require.Less(t, openCount, orderCount)
		time.Sleep(time.Minute)
		require.Len(t, m.listOpenPrices(), openCount)
		require.Empty(t, p.takeReports())
	})
}

func TestOmittedRecordCausesNoFalseRejection(t *testing.T) {
	runDefaultModel(t, func(_ *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		p.sdk.Load().OmitRecords()
		p.expectReports(modelOrder + "omitted")
		time.Sleep(time.Minute)
		for range 2 {
			p = m.startListening(p.kill())
			p.expectReports("35=H 11=omitted", "39=A")
		}
		m.exchange.SetFaults(modelexchange.Faults{LossPercent: 100})
		p.expectReports(modelOrder + "lost")
		m.exchange.SetFaults(modelexchange.Faults{})
		m.startListening(p.kill()).expectReports("", "11=lost 150=8")
	})
}

// Each round has a new gap, and the search of a later one must spare the omitted orders of the earlier ones.
func TestLostOrderIsRejectedDespiteAGapInTheRecords(t *testing.T) {
	runDefaultModel(t, func(_ *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		for _, round := range []string{"1", "2"} {
			p.expectReports(modelOrder+"open"+round, "150=0")
			p.sdk.Load().OmitRecords()
			p.expectReports(modelOrder + "omitted" + round)
			m.exchange.SetFaults(modelexchange.Faults{LossPercent: 100})
			p.expectReports(modelOrder + "lost" + round)
			m.exchange.SetFaults(modelexchange.Faults{})
			p = m.startListening(p.kill())
			p.expectReports("", "11=lost"+round+" 150=8")
			p.expectReports("35=H 11=omitted1", "39=A")
		}
	})
}

func TestLostOrderIsRejectedAfterItsSessionIsEvicted(t *testing.T) {
	runDefaultModel(t, func(_ *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		p.expectReports(modelOrder+"open", "150=0")
		m.exchange.SetFaults(modelexchange.Faults{LossPercent: 100})
		p.expectReports(modelOrder + "lost")
		m.exchange.SetFaults(modelexchange.Faults{})
		disk := p.kill()
		m.evictSessions()
		m.startListening(disk).expectReports("", "11=lost 150=8")
	})
}

func (m *model) evictSessions() {
	for id := range uint64(protocol.MaxSessionsPerTrader) {
		_, _, err := m.options.openSession(m.t.Context(), m.other, id, func(uint64) {})
		require.NoError(m.t, err)
	}
}

func TestStartInAStoppedNetworkAcceptsOnlyCancelsAndQueries(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		p.expectReports(modelOrder+"A", "150=0")
		m.exchange.SetStopped(true)
		p = m.startListening(p.kill())
		p.expectReports("35=H 11=A", "39=0")
		p.expectReports(modelOrder+"B", "11=B 150=8")
		p.expectReports(modelOrder+"C 35=G 41=A", "35=9 39=0")
		p.expectReports(formatMassQuote("Q", twoSides), "297=5")
		require.ErrorContains(t, p.send(markResent(modelOrder+"D", time.Now())), "may be a duplicate")

		m.exchange.SetStopped(false)
		require.Nil(t, p.send("35=F 11=E 41=A"))
		require.True(t, readState(p.bridge.journal, func(s *state) bool { return s.Session.isStarting() }))
		p.expectReports("", "11=E 150=4")
		<-p.bridge.opened
		p.expectReports(modelOrder+"F", "150=0")
	})
}

func TestFencedBridgeLeavesTheOrdersToItsSuccessor(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		m.options.CancelOnDisconnect = true
		fenced := m.startListening(memoryfs.New())
		fenced.expectReports(modelOrder+"A", "150=0")
		m.options.CancelOnDisconnect = false
		p := m.startListening(fenced.disk.Clone())
		require.ErrorIs(t, fenced.waitForExit(), errFenced)
		p.expectReports("35=H 11=A", "39=0")
	})
}

func TestBridgesWithTheirOwnDirectoriesAreIndependent(t *testing.T) {
	runDefaultModel(t, func(_ *testing.T, m *model) {
		processes := []*process{m.startProcess(memoryfs.New()), m.startProcess(memoryfs.New())}
		for _, p := range processes {
			<-p.listening
			p.expectReports(modelOrder+"A", "150=0")
		}
		for _, p := range processes {
			p.expectReports("35=q 11=B 530=7", "533=1", "150=4")
		}
	})
}

func TestEvictedSessionStopsTheBridgeAndOpensAgain(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		p.expectReports(modelOrder+"A", "150=0")
		m.evictSessions()
		require.Nil(t, p.send(modelOrder+"B"))
		require.ErrorIs(t, p.waitForExit(), errEvicted)
		p = m.startListening(p.disk)
		p.expectReports("35=F 11=C 41=A", "11=B 150=8", "11=C 150=4")
	})
}

func TestNetworkWithoutSessionsIsRefused(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion = protocol.Rules4
	runModel(t, genesis, 0, func(t *testing.T, m *model) {
		require.ErrorContains(t, m.startProcess(memoryfs.New()).waitForExit(), "rules version 4, expected 5")
	})
}

// writeEarlierJournal records messages as release 0.5.0 did, and returns their operations, which it does not send.
func (m *model) writeEarlierJournal(disk *memoryfs.Disk, messages ...string) (j *journal, operations []client.Operation) {
	id := m.options.buildIdentity()
	id.Version = 1
	j, err := openJournal(disk.Root(), id, &diskWatchdog{})
	require.NoError(m.t, err)
	require.NoError(m.t, j.commit(&entry{Batch: new(uint64(0))}))
	for _, text := range messages {
		old := translator{state: j.state, catalog: newHarness(m.t).catalog, defaultAccount: modelAccount, message: parseRequest(text), nextID: j.state.LastID + 1}
		old.entry.TimeMS = time.Now().UnixMilli()
		require.Nil(m.t, old.translate())
		operations = append(operations, old.listBundles(time.Now())[0].operations...)
		require.NoError(m.t, j.commit(&old.entry))
	}
	return j, operations
}

// The directory has a superseded quote, an order whose envelope arrives after the start, and one whose envelope is lost.
func TestFirstStartAfterAnUpgradeWaitsForTheEarlierEnvelopes(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		disk := memoryfs.New()
		j, operations := m.writeEarlierJournal(disk, formatMassQuote("Q 301=0", "55=AAA-USD 132=0.91 134=1"), modelOrder+"late", modelOrder+"lost")
		require.NoError(t, j.commit(&entry{SupersededIDs: []uint64{1}}))
		_, err := m.other.Execute(t.Context(), modelTrader, operations[0])
		require.NoError(t, err)

		p := m.startProcess(disk)
		time.Sleep(4 * time.Second)
		require.NoError(t, m.other.Enqueue(modelTrader, 0, operations[1]))
		<-p.listening
		p.expectReports("", "150=0 11=Q:AAA-USD:bid", "150=4 11=Q:AAA-USD:bid", "150=0 11=late", "150=8 11=lost")
		p.expectReports("35=F 11=C 41=late", "150=4")
	})
}

func TestCancelOnDisconnectSparesTheNextConnectionsQuote(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		m.options.CancelOnDisconnect = true
		p := m.startListening(memoryfs.New())
		p.expectReports(formatMassQuote("Q1 301=0", "55=AAA-USD 132=0.91 134=1"), "150=0")
		m.exchange.SetFaults(modelexchange.Faults{RefusalPercent: 100})
		p.application.HandleDisconnect()
		m.exchange.SetFaults(modelexchange.Faults{})
		time.Sleep(time.Millisecond)
		require.Nil(t, p.send(formatMassQuote("Q2", "55=AAA-USD 132=0.92 134=1")))
		p.bridge.abandoned.handleEnvelope(&client.Envelope{Status: client.StatusRefused, Tags: []int64{-int64(m.exchange.ListOpenOrders(modelTrader)[0].ClientOrderID)}})
		time.Sleep(time.Minute)
		require.Equal(t, []int64{92}, m.listOpenPrices())
	})
}

func TestStartsFromOneStateUseDifferentIDs(t *testing.T) {
	s := newState(testIdentity)
	s.LastID = s.chooseBarrierID()
	require.NotEqual(t, s.chooseBarrierID(), s.chooseBarrierID())
	for range 5000 {
		s.LastID = s.chooseBarrierID()
	}
	require.Less(t, s.LastID, uint64(1<<53), "an ID is exact as a JavaScript number")
	s.activeIDs = []uint64{1 << 54}
	require.Greater(t, s.chooseBarrierID(), uint64(1<<54))
}

func TestReferenceFormat(t *testing.T) {
	replace := reference{messageType: "G", hasDayOrder: true, firstID: 1<<52 + 2, orderID: 1<<52 + 1, clOrdID: strings.Repeat("x", maxReferencedIDBytes)}
	fixture.CheckBytes(t, "reference", []byte(replace.encode()))
	require.LessOrEqual(t, len(replace.encode()), client.MaxSessionReferenceBytes)
	for _, expected := range []reference{replace, {messageType: "i", firstID: 1, clOrdID: "Q"}} {
		decoded, isValid := decodeReference(expected.encode())
		require.True(t, isValid)
		require.Equal(t, expected, decoded)
	}
	for _, encoded := range []string{"", "D", "G12345678", "Z12345678"} {
		_, isValid := decodeReference(encoded)
		require.False(t, isValid, encoded)
	}
}
