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
func Run(seed uint64, log io.Writer) Result {
	return runScenario(seed, log, selectVariant(seed).runRandomFaults)
}

// RunWithArchive is Run on a network that archives to two faulty stores and prunes its ledger.
func RunWithArchive(seed uint64, log io.Writer) Result {
	return runScenario(seed, log, func(s *simulation) {
		s.enableArchive()
		selectVariant(seed).runRandomFaults(s)
		s.checkArchive()
	})
}

// variant is the rules and the reveal mode with which a run starts.
type variant struct {
	rules protocol.RulesVersion
	mode  protocol.RevealMode
	// isAmended makes the operators change them during the faults.
	isAmended bool
}

var (
	traderVariant = variant{protocol.LatestRules, protocol.RevealTrader, false}
	escrowVariant = variant{protocol.LatestRules, protocol.RevealEscrow, false}
	// The length of variants is coprime to repeatInterval.
	variants = []variant{
		traderVariant, escrowVariant, {protocol.Rules1, protocol.RevealTrader, true}, {protocol.LatestRules, protocol.RevealEscrow, true},
		traderVariant, escrowVariant, {protocol.LatestRules, protocol.RevealTrader, true},
	}
)

// selectVariant starts half of the amended runs of the latest rules at rules 2, so that an amendment changes the rules.
func selectVariant(seed uint64) variant {
	count := uint64(len(variants))
	selected := variants[seed%count]
	if selected.isAmended && seed/count%2 == 1 {
		selected.rules = min(selected.rules, protocol.Rules2)
	}
	return selected
}

func (v variant) runRandomFaults(s *simulation) {
	isMasked := s.drawChance(maskedRunShare)
	s.createNetwork(v.drawGenesis(s, isMasked))
	injector := newInjector(s)
	if !isMasked && s.drawChance(faultyStartShare) {
		injector.startUnderFaults()
	}
	s.startNetwork()
	s.misbehaviorRate = 0.05
	s.startLoad(150 * time.Millisecond)
	if v.isAmended {
		s.amendNetwork(drawChanges(s)...)
		if s.drawChance(0.5) {
			s.replaceLedgerNode(s.random.IntN(len(s.network.Ledgers)))
		}
	}
	if s.archive.stores != nil {
		// The other faults then meet a history that is partly pruned.
		s.injectStoreFaults()
		s.runFor(s.drawDuration(maxArchiveWarmup))
	}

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
	if v.isAmended {
		s.heal()
		s.waitUntil("every amendment is in force under load", recoveryTimeout, s.areChangesInForce)
	}
	s.finishRun()
	s.checkCharges()
	if isMasked {
		s.checkFaultsWereMasked()
	}
	lastBatch := s.monitor.watermark
	s.waitUntil("every ledger node has verified its state", recoveryTimeout, func() bool { return s.areStatesVerified(lastBatch) })
}

// drawGenesis shortens the intervals, so that a short run reaches snapshots,
// pruning, quotas and backpressure.
func (v variant) drawGenesis(s *simulation, isMasked bool) *protocol.Genesis {
	genesis := protocoltest.NewGenesis()
	parameters := &genesis.Parameters
	parameters.RulesVersion, parameters.RevealMode = v.rules, v.mode
	parameters.SnapshotIntervalBatches = 2 + s.random.Uint64N(8)
	parameters.AmendmentWindowMS = int64(amendmentWindowBatches * parameters.BatchIntervalMS)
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
