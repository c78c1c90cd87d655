package simulation

import (
	"io"
	"testing"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// A second client trades for two traders with scoped keys, beside their full ones. The scopes have every account,
// because the checker needs a connection's complete records.
func TestSeedsWithScopedKeys(t *testing.T) {
	t.Parallel()
	const firstTrader, keyLabel, maxOrderValue = 4, "scoped", 400
	runSeeds(t, func(seed uint64, log io.Writer) Result {
		return runScenario(seed, log, func(s *simulation) {
			genesis := protocoltest.NewGenesis()
			genesis.Parameters.RevealMode = []protocol.RevealMode{protocol.RevealTrader, protocol.RevealEscrow}[seed%2]
			genesis.Parameters.SnapshotIntervalBatches = 4
			s.createNetwork(genesis)
			s.startNetwork()
			s.waitForTrading()
			for id := firstTrader; id < firstTrader+tradersPerClient; id++ {
				scope := &protocol.KeyScope{LastAccount: protocol.MaxAccounts - 1, Instruments: []protocol.InstrumentID{0}, MaxOrderValue: maxOrderValue}
				s.waitForStatus(s.submitOperation(protocol.TraderID(id), protocol.Operation{
					Kind: protocol.OperationAddKey, Key: protocoltest.DeriveKey(keyLabel, id).PublicKey(), TradeOnly: true, Scope: scope,
				}))
			}
			s.addClient(firstTrader, keyLabel, new(uint64)) // checkReplay compares the whole history.
			scoped := s.clients[len(s.clients)-1]
			s.waitUntil("the scoped keys are connected", recoveryTimeout, scoped.core.HasConnected)
			s.waitForTrading()

			order := protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
				ClientOrderID: 1000, Account: firstTrader * protocoltest.AccountsPerTrader, Price: 1, Quantity: 1,
			}}
			outside := order
			outside.Order.Instrument = 1
			envelope := scoped.submit(firstTrader, outside, order)
			if s.waitForStatus(envelope) != clientcore.StatusApplied || envelope.Results[0] != protocol.ResultNotAuthorized || envelope.Results[1] != protocol.ResultOK {
				s.reportViolation("the orders outside and inside the scope got %v, expected not_authorized and ok", envelope.Results)
			}

			s.startLoad(100 * time.Millisecond)
			injector := newInjector(s)
			for range faultsPerRun {
				injector.inject(drawElement(s, faults))
				s.runFor(s.drawDuration(maxFaultGap))
				injector.repairRandomly()
			}
			s.finishRun()
		})
	})
}
