package simulation

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// Each run amends rules 4 to the latest during its faults.
func TestSeedsFromRules4(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64, log io.Writer) Result {
		mode := []protocol.RevealMode{protocol.RevealTrader, protocol.RevealEscrow}[seed%2]
		return runScenario(seed, log, variant{protocol.Rules4, mode, true}.runRandomFaults)
	})
}

// executeOperations returns the results of operations, which the first client sends for trader 1.
func (s *simulation) executeOperations(operations ...protocol.Operation) []protocol.ResultCode {
	envelope := s.clients[0].submit(1, operations...)
	s.waitUntil("the operations are applied", recoveryTimeout, func() bool { return envelope.Status == clientcore.StatusApplied })
	return envelope.Results
}

// No snapshot holds the requests, so the plan rebuilds them from the ledger's records.
func TestRequestsAreRememberedAfterTheMatchersAreLost(t *testing.T) {
	t.Parallel()
	const ok, sessionID = protocol.ResultOK, 9
	unique := protocol.Operation{Kind: protocol.OperationPlaceUniqueOrder, Order: protocol.Order{ClientOrderID: 1000, Account: 2, Price: 1, Quantity: 1}}
	open := func(generation uint64) protocol.Operation {
		return protocol.Operation{Kind: protocol.OperationOpenSession, SessionID: sessionID, Generation: generation}
	}
	guard := func(generation uint64) protocol.Operation {
		return protocol.Operation{Kind: protocol.OperationSessionRequest, Generation: generation, GuardedCount: 1}
	}
	cancelAll := protocol.Operation{Kind: protocol.OperationCancelAll}
	require.NoError(t, runScenario(*firstSeed, getTraceWriter(), func(s *simulation) {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.SnapshotIntervalBatches = 8
		s.createNetwork(genesis)
		s.startNetwork()
		s.waitForTrading()
		s.runFor(time.Second)
		require.Equal(t, []protocol.ResultCode{ok, ok, ok, ok}, s.executeOperations(open(1), open(2), guard(2), unique))
		for _, m := range s.machines {
			m.cutPower()
		}
		s.recoverFromLoss(disaster.LostMatchers)
		require.Equal(t,
			[]protocol.ResultCode{protocol.ResultAlreadyApplied, protocol.ResultInvalidTime, protocol.ResultNotAuthorized, protocol.ResultNotAuthorized, ok, ok},
			s.executeOperations(unique, open(2), guard(1), cancelAll, guard(2), cancelAll))
	}).Err)
}
