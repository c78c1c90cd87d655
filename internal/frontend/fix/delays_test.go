package fix

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

const modelMarketOrder = "35=D 55=AAA-USD 54=1 40=1 38=1 11="

type pipeSocket struct{ net.Conn }

func (pipeSocket) CloseWrite() error { return nil }

// pipeListener accepts one connection.
type pipeListener struct {
	net.Listener
	sockets chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.sockets; isOpen {
		return pipeSocket{accepted}, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.sockets)
	return nil
}

// startSession logs on to a new bridge through the FIX session protocol, with HeartBtInt 1. The counterparty has an offer.
func (m *model) startSession() (*process, *fixtest.RawInitiator) {
	offer := client.Order{Account: counterpartyAccount, Side: client.Sell, TimeInForce: client.GoodTillCancelled, Price: 100, Quantity: 10_000}
	require.NoError(m.t, m.other.Enqueue(counterparty, 0, client.NewPlaceOrder(offer)))
	m.options.SenderCompID, m.options.TargetCompID, m.options.Password = "KIWARA", "BROKER", fixtest.Password
	p, listener := m.startListening(memoryfs.New()), pipeListener{sockets: make(chan net.Conn, 1)}
	local, remote := net.Pipe()
	listener.sockets <- remote
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() { fixsession.Serve(ctx, listener, p.application.buildSessionConfig()) })
	m.t.Cleanup(func() {
		local.Close()
		cancel()
		server.Wait()
	})
	initiator := fixtest.NewRawInitiator(m.t, local, "BROKER")
	initiator.RunScript("> 35=A 98=0 108=1 554=" + fixtest.Password + "; < 35=A")
	return p, initiator
}

func TestUnansweredReadDelaysTheSessionOnce(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		const orderCount = 1200
		_, initiator := m.startSession()
		m.limits.readDelay.Store(int64(time.Hour))
		startTime := time.Now()
		for index := range orderCount {
			initiator.SendMessage(fmt.Sprint(modelMarketOrder, index))
		}
		initiator.RunScript("< 35=0")
		for rejectedCount := 0; rejectedCount < orderCount; {
			if message := initiator.ReceiveMessage(); message[35] == "8" {
				require.Equal(t, errLookupTimeout.Error(), message[58])
				rejectedCount++
			}
		}
		require.LessOrEqual(t, time.Since(startTime), queryTimeout+retryInterval)
	})
}

func TestReadDelaysNoUrgentMessageForItsWholeTimeout(t *testing.T) {
	for _, script := range []string{"> 35=F 11=C 41=A; < 11=B 150=8; < 11=C 150=4", "> 35=1 112=X; < 11=B 150=8; < 35=0 112=X", "> 35=5; < 11=B 150=8; < 35=1; < 35=5"} {
		t.Run(script, func(t *testing.T) {
			runDefaultModel(t, func(t *testing.T, m *model) {
				_, initiator := m.startSession()
				m.limits.readDelay.Store(int64(300 * time.Millisecond))
				initiator.RunScript("> " + modelMarketOrder + "M; > 35=1 112=M; < 35=0 112=M; < 11=M 150=0; < 11=M 150=F; > " + modelOrder + "A; < 11=A 150=0")
				m.limits.readDelay.Store(int64(time.Hour))
				startTime := time.Now()
				initiator.RunScript("> " + modelMarketOrder + "B; " + script)
				require.Less(t, time.Since(startTime), time.Second)
			})
		})
	}
}

func TestUnknownSymbolsDelayNeitherACancelNorADisconnect(t *testing.T) {
	for name, closeOrder := range map[string]func(*fixtest.RawInitiator){
		"a cancel":     func(initiator *fixtest.RawInitiator) { initiator.SendMessage("35=F 11=C 41=A") },
		"a disconnect": func(initiator *fixtest.RawInitiator) { initiator.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			runDefaultModel(t, func(t *testing.T, m *model) {
				const orderCount, catalogLatency, maxDelay = 300, 80 * time.Millisecond, 500 * time.Millisecond
				m.options.CancelOnDisconnect = true
				_, initiator := m.startSession()
				initiator.RunScript("> " + modelOrder + "A; < 11=A 150=0")
				m.limits.readDelay.Store(int64(catalogLatency))
				deadline := time.Now().Add(maxDelay + settlementTime)
				for index := range orderCount {
					initiator.SendMessage(fmt.Sprint("35=D 55=AAA/USD 54=1 40=2 38=1 44=0.9 11=", index))
				}
				closeOrder(initiator)
				require.Positive(t, time.Until(deadline))
				time.Sleep(time.Until(deadline))
				require.Empty(t, m.listOpenPrices())
			})
		})
	}
}

func TestDeadlineOfAnOrderCountsFromItsArrival(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		p.sdk.Load().SuspendConnection(requestTimeout - time.Second)
		for clOrdID, age := range map[string]time.Duration{"A": 1900 * time.Millisecond, "B": requestTimeout} {
			_, err := p.application.HandleRequest(parseRequest(modelOrder+clOrdID), time.Now().Add(-age))
			require.NoError(t, err)
			require.NoError(t, p.application.PrepareFlush()())
		}
		time.Sleep(time.Millisecond)
		require.Nil(t, p.send(modelOrder+"C 44=0.91"))
		time.Sleep(requestTimeout)
		require.Equal(t, []int64{91}, m.listOpenPrices())
	})
}

func TestUnsentOrderDoesNotLeaveAfterADisconnect(t *testing.T) {
	for _, script := range []string{"", "> 35=5"} {
		t.Run(script, func(t *testing.T) {
			runDefaultModel(t, func(t *testing.T, m *model) {
				m.options.CancelOnDisconnect = true
				p, initiator := m.startSession()
				p.sdk.Load().SuspendConnection(time.Second)
				initiator.SendMessage(modelOrder + "A")
				time.Sleep(time.Millisecond)
				if script == "" {
					initiator.Close()
				} else {
					initiator.RunScript(script + "; > " + modelOrder + "B")
				}
				time.Sleep(requestTimeout)
				for _, settlement := range m.exchange.ListSettlements(modelTrader) {
					for record := range settlement.Traders[0].All() {
						require.NotEqual(t, client.RecordOrderOpened, record.Kind)
					}
				}
				require.Nil(t, p.send(modelOrder+"C"))
				time.Sleep(settlementTime)
				require.Len(t, m.listOpenPrices(), 1, "the next connection trades")
			})
		})
	}
}

func TestMassCancelFitsAReducedQuota(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		const orderCount = 100
		p := m.startListening(memoryfs.New())
		for index := range orderCount {
			require.Nil(t, p.send(fmt.Sprint(modelOrder, index)))
		}
		p.expectReports("", slices.Repeat([]string{"150=0"}, orderCount)...)
		copied := p.disk.Clone()
		m.limits.quotaSlots.Store(2)
		answers := slices.Repeat([]string{"150=4 11=all"}, orderCount)
		p.expectReports("35=q 11=all 530=7", append([]string{"35=r"}, answers...)...)
		require.Empty(t, m.listOpenPrices())
		p.kill()
		m.startListening(copied).expectReports("", answers...)
	})
}

func TestRetriedCancelSparesALaterQuoteWithItsID(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		p.expectReports(formatMassQuote("Q1 301=0", "55=AAA-USD 132=0.91 134=1"), "150=0")
		p.sdk.Load().SuspendConnection(settlementTime / 2) // Q2 is still pending at the retry.
		m.limits.quotaSlots.Store(1)
		require.Nil(t, p.send("35=F 11=C 41=Q1:AAA-USD:bid"))
		m.limits.quotaSlots.Store(0)
		require.Nil(t, p.send(formatMassQuote("Q2", "55=AAA-USD 132=0.92 134=1")))
		time.Sleep(settlementTime)
		require.Equal(t, []int64{92}, m.listOpenPrices())
	})
}
