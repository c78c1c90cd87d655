package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// runWithLostNextVoters moves every shard from the ledger nodes 1 and 2 to 3 and 4. It wipes and stops those two as soon as a batch has voters, and then calls script.
func runWithLostNextVoters(t *testing.T, voters protocol.Voters, script func(s *simulation, lost []*machine)) {
	result := runScenario(*firstSeed, getTraceWriter(), func(s *simulation) {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.SnapshotIntervalBatches = 10
		s.startScriptedNetwork(genesis)
		s.startLoad(voterLoadInterval)
		added := []protocol.Member{protocoltest.NewLedgerMember(3), protocoltest.NewLedgerMember(4)}
		s.amendNetwork(s.network.NewPlacementChange(slices.Repeat([][]int{{0, 3, 4}}, s.network.Parameters.ShardCount), added, nil))
		lost := []*machine{s.addLedgerMachine(node.Ledger(3), 0), s.addLedgerMachine(node.Ledger(4), 0)}
		s.waitUntil("a cut has the expected voters", recoveryTimeout, func() bool { return s.monitor.chain.state.Voters.Voters == voters })
		for _, m := range lost {
			m.isDead = true
			m.wipe()
		}
		script(s, lost)
	})
	require.NoError(t, result.Err)
}

func (s *simulation) requireHalt() {
	s.runFor(time.Second)
	watermark := s.monitor.watermark
	s.runFor(resumeTimeout)
	if s.monitor.watermark != watermark {
		s.reportViolation("the watermark rose from %d to %d without a majority of the voters", watermark, s.monitor.watermark)
	}
}

func startMachines(machines []*machine) {
	for _, m := range machines {
		m.isDead = false
		m.start()
	}
}

func TestLossOfTheNextVotersCancelsTheirTransition(t *testing.T) {
	t.Parallel()
	runWithLostNextVoters(t, protocol.Voters{Next: 1}, func(s *simulation, lost []*machine) {
		for range 3 * s.network.Parameters.MaxUnsettledBatches {
			s.waitForNextSettlement()
		}
		// A survey no longer needs the lost replicas.
		for _, m := range s.machines[:len(s.network.Matchers)] {
			m.kill()
			m.start()
		}
		s.runFor(time.Second)
		s.waitForNextSettlement()
		startMachines(lost)
		s.finishRun()
	})
}

func TestVotersThatAreLostAtTheirFirstBatchResumeFromEmptyDisks(t *testing.T) {
	t.Parallel()
	runWithLostNextVoters(t, protocol.Voters{Current: 1, Next: 1}, func(s *simulation, lost []*machine) {
		s.requireHalt()
		startMachines(lost)
		s.finishRun()
	})
}

func TestRecoveryReplacesVotersWhoseKeysAreLost(t *testing.T) {
	t.Parallel()
	for name, replaceVoters := range map[string]func(*simulation) []protocol.Change{
		"previous hosts": func(s *simulation) []protocol.Change {
			return []protocol.Change{
				s.network.NewPlacementChange(s.network.GenesisPlacement().Hosts, nil, nil),
				s.network.NewPlacementChange(s.network.LatestPlacement().Hosts, nil, []int{3, 4}),
			}
		},
		"new keys": func(s *simulation) (changes []protocol.Change) {
			for _, index := range []int{3, 4} {
				successor, member := node.Ledger(index).WithGeneration(1), protocoltest.NewLedgerMember(index)
				s.nodeIDs, member.Key = append(s.nodeIDs, successor), s.addMachine(successor).key.PublicKey()
				changes = append(changes, s.network.ProposeMemberChange(node.Ledger(index), member))
			}
			return changes
		},
	} {
		t.Log(name)
		runWithLostNextVoters(t, protocol.Voters{Current: 1, Next: 1}, func(s *simulation, _ []*machine) {
			s.requireHalt()
			s.cutPowerOfEveryNode()
			var sources []disaster.Source
			for _, m := range slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.isDead }) {
				sources = append(sources, disaster.Source{Node: m.id, FS: m.disk.Root()})
			}
			s.recoverWithPlan(disaster.LostEverything, func(loss disaster.Loss) *disaster.Plan {
				changes := replaceVoters(s)
				for _, change := range changes {
					s.changes = append(s.changes, change)
					s.monitor.voters.addChange(change)
				}
				plan := s.installPlanFrom(loss, sources, changes)
				if plan.LastBatch < s.monitor.watermark {
					s.reportViolation("the plan ends at batch %d, but batch %d has settled", plan.LastBatch, s.monitor.watermark)
				}
				for _, m := range s.machines {
					if m.id.Generation > 0 {
						m.amendments = plan.Amendments
					}
				}
				return plan
			})
		})
	}
}
