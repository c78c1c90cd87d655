package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// firstFaultyMatcher and the one after it are faulty in every scripted scenario.
const firstFaultyMatcher = 5

var (
	traderOnly = []protocol.RevealMode{protocol.RevealTrader}
	escrowOnly = []protocol.RevealMode{protocol.RevealEscrow}
	bothModes  = []protocol.RevealMode{protocol.RevealTrader, protocol.RevealEscrow}
)

func runScript(t *testing.T, configure func(*protocol.Parameters), script func(*simulation)) {
	runScriptInModes(t, bothModes, configure, script)
}

// runScriptInModes runs script on a started network of each mode, and then requires a recovery and a valid history.
func runScriptInModes(t *testing.T, modes []protocol.RevealMode, configure func(*protocol.Parameters), script func(*simulation)) {
	t.Parallel()
	for _, mode := range modes {
		t.Log("reveal mode:", mode)
		result := runScenario(*firstSeed, getTraceWriter(), func(s *simulation) {
			genesis := protocoltest.NewGenesis()
			if genesis.Parameters.RevealMode = mode; configure != nil {
				configure(&genesis.Parameters)
			}
			s.startScriptedNetwork(genesis)
			script(s)
			s.finishRun()
		})
		require.NoError(t, result.Err)
	}
}

func (s *simulation) startScriptedNetwork(genesis *protocol.Genesis) {
	s.createNetwork(genesis)
	for _, m := range s.listFaultyMatchers() {
		m.faulty = true
	}
	s.startNetwork()
	s.runFor(time.Second) // Matchers lengthen the reveal window after they start.
}

func (s *simulation) listFaultyMatchers() []*machine {
	return s.machines[firstFaultyMatcher:protocoltest.MatcherCount]
}

func (s *simulation) submitOperation(trader protocol.TraderID, operation protocol.Operation) *clientcore.Envelope {
	envelope := s.clients[trader/tradersPerClient].submit(trader, operation)
	s.waitUntil("the envelope is sealed", time.Second, func() bool { return !envelope.SealedAt.IsZero() })
	return envelope
}

func (s *simulation) submitOrder(trader protocol.TraderID, side protocol.Side, quantity int64) *clientcore.Envelope {
	return s.submitOperation(trader, protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
		ClientOrderID: 1, Account: protocol.AccountID(trader * protocoltest.AccountsPerTrader),
		Side: side, TimeInForce: protocol.GoodTillCancelled, Price: 100, Quantity: quantity,
	}})
}

func (s *simulation) waitForStatus(envelope *clientcore.Envelope) clientcore.Status {
	s.waitUntil("the envelope has a final status", recoveryTimeout, func() bool { return envelope.Status != clientcore.StatusPending })
	return envelope.Status
}

// forwardCopy submits envelope past the SDK's bookkeeping and returns its verdict.
func (s *simulation) forwardCopy(envelope protocol.Envelope) protocol.Verdict {
	id := envelope.ID(s.network)
	count := len(s.monitor.verdicts[id])
	s.clients[envelope.Trader/tradersPerClient].link.sendToGateway(traderfault.EncodeSubmit(&envelope))
	s.waitUntil("the copy has a verdict", time.Second, func() bool { return len(s.monitor.verdicts[id]) > count })
	return s.monitor.verdicts[id][count]
}

func (s *simulation) decodeConsensus(message node.Message) consensus.Message {
	if message.Kind != peers.KindConsensus {
		return nil
	}
	decoded, err := consensus.DecodeMessage(s.network.ID, message.Payload)
	s.requireNoError(err)
	return decoded
}

// listRecords returns the records of one kind that clients have received.
func (s *simulation) listRecords(kind protocol.RecordKind) (records []protocol.Record) {
	for _, record := range s.iterateRecords(kind) {
		records = append(records, *record)
	}
	return records
}

// pauseShard pauses two of the three replicas of every shard.
func (s *simulation) pauseShard() {
	s.getMachine(node.Ledger(0)).pause()
	s.getMachine(node.Ledger(1)).pause()
}

// sendCancels submits about countPerBatch operations in each of batchCount batch intervals, evenly over the time and the traders.
func (s *simulation) sendCancels(countPerBatch, batchCount int) {
	roundsPerBatch := countPerBatch / (len(s.clients) * tradersPerClient)
	for range batchCount * roundsPerBatch {
		for _, c := range s.clients {
			for _, trader := range c.traders {
				c.submit(trader.ID, cancelOperation)
			}
		}
		s.runFor(s.network.Parameters.BatchInterval() / time.Duration(roundsPerBatch))
	}
}
