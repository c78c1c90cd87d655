// Package simulation runs a whole network on one goroutine: the production
// cores of the matchers, ledger nodes, gateways and the SDK, on a simulated
// network, disks and clocks. A seed determines every event of a run.
//
// Safety is checked on every message and, at the end, by package checker on the
// clients' history. Liveness is checked after the faults have been healed.
// docs/testing.md lists the faults and the invariants.
package simulation

import (
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

const (
	// maxEventCount ends a run in which the nodes are busy without making progress.
	maxEventCount = 5_000_000
	// pollInterval separates the evaluations of an awaited condition.
	pollInterval = 10 * time.Millisecond
)

// startTime is the true wall clock at the start of every run.
var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Result describes one run.
type Result struct {
	// Err is the first violation, or nil.
	Err error
	// TraceChecksum covers the content and the time of every message.
	TraceChecksum uint32
	// Counters sums the nodes' metrics, the injected faults and the envelope statuses.
	Counters map[string]uint64
}

type simulation struct {
	scheduler
	source *rand.ChaCha8
	random *rand.Rand
	logger *slog.Logger

	genesis *protocol.Genesis
	// network has the finalized amendments. Each process and client starts from a copy of genesisNetwork.
	network, genesisNetwork *protocol.Network
	// scheduledAmendment is the latest that the operators have left to the nodes to propose, or nil.
	scheduledAmendment *protocol.LiveAmendment
	// changes lists what the operators have decided to amend.
	changes      []protocol.Change
	nodeIDs      []node.ID
	machines     []*machine
	machinesByID map[node.ID][]*machine
	conditions   conditions
	// dropsMessagesOfClosedLinks matches the transport. Without it, a message may outlive its connection.
	dropsMessagesOfClosedLinks bool
	// storesProgress makes every node store its membership.Progress at once. Otherwise none does within a run.
	storesProgress bool
	// getDistance, if not nil, returns the constant part of the delay between two nodes.
	getDistance     func(from, to node.ID) time.Duration
	sampledMessages []sampledMessage
	archive         archiveStores

	clients []*client
	proofs  clientcore.ProofCache
	// loadInterval is the mean time between two requests of one client.
	loadInterval time.Duration
	// misbehaviorRate is the share of envelopes that their traders corrupt, delay or withhold.
	misbehaviorRate float64
	// maxEnvelopeOperations configures the clients that are added later. 0 selects the SDK's default.
	maxEnvelopeOperations int

	monitor       *monitor
	history       history.Segment
	counters      map[string]uint64
	traceChecksum uint32
	traceBuffer   [8]byte
	// quotaRefusalIndexes lists the envelopes of history that an SDK refused because their trader had used its quota.
	quotaRefusalIndexes []int
}

// violation is the panic value that ends a run.
type violation struct{ error }

// runScenario calls scenario, which must begin with createNetwork, and recovers
// its violation or any panic of the production code. log may be nil.
func runScenario(seed uint64, log io.Writer, scenario func(*simulation)) (result Result) {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	s := &simulation{source: rand.NewChaCha8(key), machinesByID: map[node.ID][]*machine{}, counters: map[string]uint64{}}
	s.random, s.logger = rand.New(s.source), s.newLogger(log)
	defer func() {
		s.counters["events"], s.counters["simulated_ms"] = s.eventCount, uint64(s.now.Milliseconds())
		result = Result{TraceChecksum: s.traceChecksum, Counters: s.counters}
		switch failure := recover().(type) {
		case nil:
		case violation:
			result.Err = fmt.Errorf("at %v: %w", s.now, failure)
		default:
			result.Err = fmt.Errorf("at %v: panic: %v\n%s", s.now, failure, debug.Stack())
		}
	}()
	scenario(s)
	return result
}

// newLogger returns a logger that shows the virtual time.
func (s *simulation) newLogger(log io.Writer) *slog.Logger {
	if log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, s.now.Round(time.Microsecond))
			}
			return attribute
		},
	}))
}

// reportViolation ends the run. It does not return.
func (s *simulation) reportViolation(format string, arguments ...any) {
	panic(violation{fmt.Errorf(format, arguments...)})
}

func (s *simulation) requireNoError(err error) {
	if err != nil {
		s.reportViolation("unexpected error: %w", err)
	}
}

// createNetwork adds a machine for each node of genesis.
func (s *simulation) createNetwork(genesis *protocol.Genesis) {
	s.genesis, s.network, s.nodeIDs = genesis, protocoltest.NewNetwork(genesis), genesis.ListNodes()
	s.genesisNetwork, s.monitor = s.network.Clone(), newMonitor(s)
	for _, id := range s.nodeIDs {
		s.addMachine(id)
	}
}

// startNetwork starts every node, and then connects a client for every trader.
func (s *simulation) startNetwork() {
	for _, m := range s.machines {
		m.start()
	}
	s.waitUntil("every node is ready", recoveryTimeout, s.areNodesReady)
	for index := range len(s.genesis.Traders) / tradersPerClient {
		s.addClient(index*tradersPerClient, "trader", nil)
	}
	s.waitUntil("every client is connected", recoveryTimeout, func() bool {
		return !slices.ContainsFunc(s.clients, func(c *client) bool { return !c.core.HasConnected() })
	})
}

func (s *simulation) startLoad(interval time.Duration) {
	s.loadInterval = interval
	for _, c := range s.clients {
		c.generateLoad()
	}
}

// getMachine returns the machine of id, and not its twin.
func (s *simulation) getMachine(id node.ID) *machine { return s.machinesByID[id][0] }

func (s *simulation) runFor(duration time.Duration) {
	for deadline := s.now + duration; s.runNext(deadline); {
		if s.eventCount > maxEventCount {
			s.reportViolation("the run exceeded %d events", maxEventCount)
		}
	}
}

// waitUntil reports a liveness violation unless condition holds within timeout.
func (s *simulation) waitUntil(description string, timeout time.Duration, condition func() bool) {
	for deadline := s.now + timeout; !condition(); s.runFor(pollInterval) {
		if s.now < deadline {
			continue
		}
		var statuses []byte
		for _, m := range s.machines {
			statuses = fmt.Appendf(statuses, "\n%v %s %.700s", m.id.Describe(), m.behavior, fmt.Sprintf("%+v", m.getStatus()))
		}
		s.reportViolation("timeout after %v waiting until %s%s", timeout, description, statuses)
	}
}

func (s *simulation) FillRandom(buffer []byte) { _, _ = s.source.Read(buffer) }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func drawElement[T any](s *simulation, elements []T) T { return elements[s.random.IntN(len(elements))] }
