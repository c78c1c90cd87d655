package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// diskBackups holds an earlier state of every machine's disk.
type diskBackups map[*machine]*memoryfs.Disk

func (s *simulation) listMatchers() []*machine { return s.machines[:len(s.network.Matchers)] }

// tradePastBackups copies every disk, and then settles several batches.
func (s *simulation) tradePastBackups() diskBackups {
	backups := diskBackups{}
	for _, m := range s.machines {
		backups[m] = m.disk.Clone()
	}
	s.startLoad(100 * time.Millisecond)
	s.runFor(time.Second + s.drawDuration(s.network.Parameters.BatchInterval()))
	s.loadInterval = 0
	return backups
}

// restartMatchers restarts all matchers together, random ones with an old or an empty disk.
func (s *simulation) restartMatchers(backups diskBackups, oldCount, emptyCount int) {
	for rank, index := range s.random.Perm(len(s.network.Matchers)) {
		m := s.getMachine(node.Matcher(index))
		if m.kill(); rank < oldCount {
			m.disk = backups[m].Clone()
		} else if rank < oldCount+emptyCount {
			m.disk = memoryfs.New()
		}
	}
	for _, m := range s.listMatchers() {
		m.start()
	}
}

// ledgerConditions each leave the latest certificate on a reachable ledger node.
var ledgerConditions = []struct {
	name  string
	apply func(*simulation, diskBackups)
}{
	{"healthy", func(*simulation, diskBackups) {}},
	{"one_dead", func(s *simulation, _ diskBackups) { s.getMachine(node.Ledger(0)).kill() }},
	{"one_empty_one_old_others_slow", func(s *simulation, backups diskBackups) {
		for index := 2; index < len(s.network.Ledgers); index++ {
			slow := s.getMachine(node.Ledger(index))
			slow.pause()
			s.schedule(1500*time.Millisecond, slow.repair)
		}
		for index, disk := range []*memoryfs.Disk{memoryfs.New(), backups[s.getMachine(node.Ledger(1))]} {
			m := s.getMachine(node.Ledger(index))
			m.kill()
			m.faulty, m.disk = true, disk
			m.start()
		}
	}},
}

// The monitor ends a run in which a matcher signs a second header for a batch, or a node exits.
func TestNoMixOfMatcherDisksForks(t *testing.T) {
	seed := *firstSeed
	for oldCount := range protocoltest.MatcherCount + 1 {
		for emptyCount := range protocoltest.MatcherCount + 1 - oldCount {
			for _, condition := range ledgerConditions {
				seed++
				seed := seed
				t.Run(fmt.Sprintf("%d_old_%d_empty_ledger_%s", oldCount, emptyCount, condition.name), func(t *testing.T) {
					t.Parallel()
					require.NoError(t, runScenario(seed, getTraceWriter(), func(s *simulation) {
						s.createNetwork(protocoltest.NewGenesis())
						s.startNetwork()
						backups := s.tradePastBackups()
						condition.apply(s, backups)
						s.restartMatchers(backups, oldCount, emptyCount)
						requireOutcomeOfDiskLoss(t, s, oldCount+emptyCount)
					}).Err)
				})
			}
		}
	}
}

func requireOutcomeOfDiskLoss(t *testing.T, s *simulation, lostCount int) {
	if lostCount <= faultyMatcherCount {
		lastCut := s.monitor.chain.finalizedCut
		s.waitUntil("a new batch settles", resumeTimeout, func() bool { return s.monitor.watermark > lastCut })
		s.finishRun()
		return
	}
	s.runFor(resumeTimeout)
	if lostCount == protocoltest.MatcherCount {
		for _, m := range s.listMatchers() {
			require.False(t, m.getStatus().Ready)
			require.Contains(t, m.getStatus().Reason, "the ledger has certified batch")
		}
	}
}

func TestNetworkResumesWhenTheCurrentDisksReturn(t *testing.T) {
	runScript(t, nil, func(s *simulation) {
		backups, current := s.tradePastBackups(), diskBackups{}
		for _, m := range s.listMatchers() {
			current[m] = m.disk
		}
		s.restartMatchers(backups, protocoltest.MatcherCount, 0)
		s.runFor(3 * time.Second)
		s.restartMatchers(current, matcherQuorum, 0)
	})
}

func TestMatcherWaitsForAMajorityOfEveryShard(t *testing.T) {
	runScript(t, nil, func(s *simulation) {
		s.pauseShard()
		s.restartMatchers(nil, 0, 0)
		voteCount, lastCut := len(s.monitor.chain.votes), s.monitor.chain.finalizedCut
		s.runFor(resumeTimeout)
		require.Len(t, s.monitor.chain.votes, voteCount)
		require.Equal(t, lastCut, s.monitor.chain.finalizedCut)
		require.Contains(t, s.machines[0].getStatus().Reason, "ledger:0, ledger:1")
	})
}
