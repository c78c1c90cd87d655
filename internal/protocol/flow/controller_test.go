package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

const testInterval = 200 * time.Millisecond

// testGateway drives a Controller whose items are the charges themselves.
type testGateway struct {
	*Controller[Charge]
	parameters protocol.Parameters
	now        time.Duration
	uncut      Cut
	forwarded  map[*Account]int
}

func newTestGateway(ceilingUnits int) *testGateway {
	g := &testGateway{parameters: protocol.DefaultParameters(), forwarded: map[*Account]int{}}
	g.parameters.RevealMode, g.parameters.TraderQuotaSlots = protocol.RevealEscrow, 1<<24
	g.Controller = NewController[Charge](0, &g.parameters, ceilingUnits)
	return g
}

func (g *testGateway) trySubmit(account *Account, envelope *protocol.Envelope) bool {
	if !g.TryCharge(g.now, account, envelope) {
		return false
	}
	if charge := NewCharge(account, envelope); g.TryForward(g.now, charge) {
		g.forwardCharge(charge)
	} else {
		g.Enqueue(charge, charge)
	}
	return true
}

func (g *testGateway) countAccepted(account *Account, envelope *protocol.Envelope) (count int) {
	for g.trySubmit(account, envelope) {
		count++
	}
	return count
}

func (g *testGateway) forwardCharge(charge Charge) {
	if g.uncut.Units == 0 {
		g.uncut.FirstSentAt = g.now
	}
	g.forwarded[charge.Account] += charge.Units
	g.uncut.EnvelopeCount, g.uncut.Units = g.uncut.EnvelopeCount+1, g.uncut.Units+charge.Units
}

func (g *testGateway) advanceTime(duration time.Duration) {
	g.now += duration
	g.ForwardQueued(g.now, g.forwardCharge)
	g.UpdateGrant(g.now)
}

func (g *testGateway) cutBatch() {
	g.uncut.Batch = g.Controller.cutBatch + 1
	g.RecordCut(g.now, g.uncut, &g.parameters)
	g.uncut = Cut{}
}

func (g *testGateway) settleBatches() { g.RecordSettlement(g.now, g.Controller.cutBatch) }

// The traders ignore their credit, and cuts, settlements, losses and expiries come at random.
func TestInvariantsHoldUnderRandomEvents(t *testing.T) {
	t.Parallel()
	const ceilingUnits = 20_000
	for seed := range uint64(100) {
		g, random, accounts := newTestGateway(ceilingUnits), rand.New(rand.NewPCG(seed, 0)), make([]Account, 50)
		for range 2000 {
			rate, unsettledUnits, limit := g.window.rate, g.window.unsettledUnits, g.window.getLimit()
			switch event := random.IntN(100); {
			case event < 60:
				envelope := &protocol.Envelope{SizeClass: uint8(random.IntN(protocol.MaxSizeClass + 1)), CancelOnly: random.IntN(4) == 0}
				g.trySubmit(&accounts[random.IntN(1+random.IntN(len(accounts)))], envelope)
			case event < 88:
				g.advanceTime(time.Duration(random.IntN(60)) * time.Millisecond)
			case event < 94:
				g.cutBatch()
			case event < 98:
				g.settleBatches()
			case event < 99:
				g.RecordLoss(g.uncut.EnvelopeCount, g.uncut.Units)
				g.uncut = Cut{}
			default:
				g.DropQueued(func(Charge) bool { return random.IntN(2) == 0 })
			}
			if g.window.unsettledUnits > unsettledUnits && (float64(unsettledUnits) >= limit || g.window.rate != rate) || g.window.uncutUnits > ceilingUnits {
				t.Fatalf("seed %d: %d units are unsettled after %d, at a limit of %.0f", seed, g.window.unsettledUnits, unsettledUnits, limit)
			}
			if grant := g.GetGrant(); !(grant.Share > 0) || g.window.rate < minRate || grant.BundlePeriod > maxBundlePeriod || int(g.waitingUnits.Load()) != g.queue.units {
				t.Fatalf("seed %d: %+v at a rate of %.0f, with %d queued units", seed, grant, g.window.rate, g.queue.units)
			}
		}
		for end := g.now + 10*time.Minute; g.CountPendingEnvelopes() > 0 || g.GetGrant().IsLimited; g.settleBatches() {
			require.Less(t, g.now, end, "seed %d", seed)
			g.advanceTime(testInterval)
			g.cutBatch()
		}
		g.cutBatch()
		g.settleBatches()
		require.Zero(t, g.window.unsettledUnits+g.queue.units+len(g.queue.byAccount), "seed %d", seed)
	}
}

func TestBackloggedTradersGetEqualUnitsWhateverTheirEnvelopes(t *testing.T) {
	g, accounts := newTestGateway(modelCeilingUnits), make([]Account, protocol.MaxSizeClass+1)
	for step := range 500 {
		for index := range accounts {
			for accounts[index].waitingUnits.Load() < 4096 {
				require.True(t, g.trySubmit(&accounts[index], &protocol.Envelope{SizeClass: uint8(index)}))
			}
		}
		g.advanceTime(testInterval / 10)
		if step%10 == 0 {
			g.settleBatches()
			g.cutBatch()
		}
	}
	for index := range accounts {
		require.InEpsilon(t, g.forwarded[&accounts[5]], g.forwarded[&accounts[index]], 0.15, "size class %d", index)
	}
}

func TestCancelsDoNotDelayTheTradersLaterOrder(t *testing.T) {
	g, account := newTestGateway(modelCeilingUnits), &Account{}
	g.countAccepted(&Account{}, &protocol.Envelope{SizeClass: 7})
	cancels, order := &protocol.Envelope{SizeClass: protocol.MaxSizeClass, CancelOnly: true}, &protocol.Envelope{}
	require.True(t, g.trySubmit(account, cancels) && g.trySubmit(account, order))
	g.advanceTime(50 * time.Millisecond)
	require.Equal(t, cancels.CreditUnits()+order.CreditUnits(), g.forwarded[account])
}

func TestLongestQueuesReachTheMemoryLimitFirstAndCancelsLast(t *testing.T) {
	g, large := newTestGateway(modelCeilingUnits), &protocol.Envelope{SizeClass: protocol.MaxSizeClass}
	flooders := make([]Account, 200)
	for isAccepted := true; isAccepted; {
		isAccepted = false
		for index := range flooders {
			isAccepted = g.trySubmit(&flooders[index], large) || isAccepted
		}
	}
	require.InEpsilon(t, maxWaitingUnits, g.waitingUnits.Load(), 0.01)
	require.Less(t, g.waitingUnits.Load(), int64(maxWaitingUnits))
	require.True(t, g.trySubmit(&Account{}, &protocol.Envelope{}))
	require.True(t, g.trySubmit(&flooders[len(flooders)-1], &protocol.Envelope{CancelOnly: true}))
}

func TestOutageLowersTheRateAtMostByHalf(t *testing.T) {
	g := newTestGateway(modelCeilingUnits)
	for range 5 {
		g.trySubmit(&Account{}, &protocol.Envelope{})
		g.advanceTime(testInterval)
		g.cutBatch()
	}
	g.advanceTime(time.Minute)
	require.True(t, g.GetGrant().RefusesCancels)
	for batch := range uint64(5) {
		g.advanceTime(testInterval)
		g.RecordSettlement(g.now, batch+1)
	}
	require.EqualValues(t, initialRate/2, g.GetRate())
	require.False(t, g.GetGrant().RefusesOrders)
}

func countAcceptedSlots(g *testGateway, batch int, account *Account, envelope *protocol.Envelope) (slotCount int) {
	for g.TryCharge(time.Duration(batch)*testInterval, account, envelope) {
		g.releaseWaiting(NewCharge(account, envelope))
		slotCount += envelope.Slots()
	}
	return slotCount
}

func TestFloodBeyondTheQuotaIsLimitedUntilTheQuotaRises(t *testing.T) {
	g, account := newTestGateway(modelCeilingUnits), &Account{}
	// The second interval passes 1.2 times the quota, rounded up to whole envelopes.
	for batch, step := range []struct{ quotaSlots, expectedSlots int }{{1024, 3 * 1024}, {1024, 1280}, {8192, 2*8192 + 1024}} {
		account.QuotaSlots.Store(int64(step.quotaSlots))
		require.Equal(t, step.expectedSlots, countAcceptedSlots(g, batch, account, &protocol.Envelope{SizeClass: 6}))
	}
}

func TestFloodBeyondTheQuotaPassesLittleMoreThanTheQuota(t *testing.T) {
	const quotaSlots, batchCount = 2000, 50
	g, account, slotCount := newTestGateway(modelCeilingUnits), &Account{}, 0
	account.QuotaSlots.Store(quotaSlots)
	for batch := range batchCount {
		slotCount += countAcceptedSlots(g, batch, account, &protocol.Envelope{SizeClass: 6})
	}
	require.GreaterOrEqual(t, slotCount, batchCount*quotaSlots)
	require.InEpsilon(t, batchCount*quotaSlots*6/5, slotCount, 0.15)
}

func TestTraderAtItsQuotaIsNotRefusedWhenTwoCutsShareAnInterval(t *testing.T) {
	const quotaSlots = 1 << 15
	g, account, order := newTestGateway(modelCeilingUnits), &Account{}, &protocol.Envelope{SizeClass: protocol.MaxSizeClass}
	account.QuotaSlots.Store(quotaSlots)
	for batch := range 50 {
		for range quotaSlots / order.Slots() {
			require.True(t, g.TryCharge(time.Duration(batch/2*2)*testInterval, account, order), "batch %d", batch)
			g.releaseWaiting(NewCharge(account, order))
		}
	}
}
