package simulation

import (
	"io"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	faultyMatcherCount = 2
	// maskedRunShare is the share of runs in which only the faulty matchers fail.
	maskedRunShare   = 0.2
	faultyStartShare = 0.15
	faultsPerRun     = 14
	// A long run has several times the faults, and repairs them more slowly.
	longRunShare  = 0.05
	longRunFactor = 4
	maxFaultGap   = 600 * time.Millisecond
)

// Run simulates the network, the load and the faults that seed selects. If log
// is not nil, it receives the faults, the decisions and the nodes' logs.
func Run(seed uint64, log io.Writer) Result { return runScenario(seed, log, runRandomFaults) }

func runRandomFaults(s *simulation) {
	isMasked := s.drawChance(maskedRunShare)
	s.createNetwork(drawGenesis(s, isMasked))
	injector := newInjector(s)
	if !isMasked && s.drawChance(faultyStartShare) {
		injector.startUnderFaults()
	}
	s.startNetwork()
	s.misbehaviorRate = 0.05
	s.startLoad(150 * time.Millisecond)

	// Each run uses a random subset of the faults, which makes their rare
	// combinations more likely than a uniform choice would.
	var enabled []fault
	for len(enabled) == 0 {
		for _, f := range faults {
			if (f.isMaskable || !isMasked) && s.drawChance(0.5) {
				enabled = append(enabled, f)
			}
		}
	}
	if isMasked {
		injector.targets = injector.faultyMatchers
	}
	faultCount, maxGap := faultsPerRun, maxFaultGap
	if s.drawChance(longRunShare) {
		faultCount, maxGap = longRunFactor*faultCount, longRunFactor*maxGap
	}
	for range faultCount {
		injector.inject(drawElement(s, enabled))
		s.runFor(s.drawDuration(maxGap))
		injector.repairRandomly()
	}
	s.finishRun()
	if isMasked {
		s.checkFaultsWereMasked()
	}
}

// drawGenesis shortens the intervals, so that a short run reaches snapshots,
// pruning, quotas and backpressure.
func drawGenesis(s *simulation, isMasked bool) *protocol.Genesis {
	genesis := protocoltest.NewGenesis()
	parameters := &genesis.Parameters
	parameters.SnapshotIntervalBatches = 2 + s.random.Uint64N(8)
	parameters.TraderQuotaSlots, parameters.FreeWithholdingIncidents = 4<<s.random.IntN(3), s.random.IntN(2)
	if !isMasked {
		parameters.MaxUnsettledBatches = 2 + s.random.Uint64N(6)
		parameters.MaxExpiryBatches = 2*parameters.MaxUnsettledBatches + 4
	}
	if s.drawChance(0.5) {
		genesis.AddMember(node.RoleLedger, protocol.Member{Name: "extra", Key: protocoltest.DeriveKey("ledger", len(genesis.Ledgers)).PublicKey()})
	}
	s.logger.Info("drew the parameters", "masked", isMasked, "ledgers", len(genesis.Ledgers), "parameters", *parameters)
	return genesis
}
