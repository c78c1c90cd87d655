package consensus

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 100, "number of seeds of TestRandomFaults")
)

func TestCorrectClusterNeverTimesOut(t *testing.T) {
	c := newCluster(t, 1)
	c.runFor(5 * time.Second)
	c.requireCaughtUp()
	require.Less(t, c.worstLatency, 15*time.Millisecond)
	require.Len(t, c.chain, 49, "one block per payload and no empty block")
	require.Zero(t, c.hosts[0].machine.Status().TimeoutCount)
}

func TestFailedLeadersAddNoSteadyStateLatency(t *testing.T) {
	faults := map[string]func(*host){
		"crashed":     (*host).crash,
		"partitioned": func(h *host) { h.side = 1 },
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2)
			c.runFor(time.Second)
			inject(c.hosts[2])
			inject(c.hosts[3])
			c.runFor(2 * time.Second)
			require.Less(t, c.worstLatency, 250*time.Millisecond)
			c.worstLatency = 0
			c.runFor(60 * time.Second)
			require.Positive(t, c.worstLatency)
			require.Less(t, c.worstLatency, 15*time.Millisecond)
		})
	}
}

func TestTwoLeadersThatFailInTheirTurnsCostLessThanAViewTimeout(t *testing.T) {
	c := newCluster(t, 2)
	c.runFor(1050 * time.Millisecond)
	leader := c.hosts[0].machine.Status().Leader
	c.hosts[leader].side, c.hosts[(leader+1)%testVoterCount].side = 1, 1
	c.runFor(time.Second)
	require.Greater(t, c.worstLatency, 2*DefaultTiming().MinTimeout/proposalTimeoutDivisor)
	require.Less(t, c.worstLatency, DefaultTiming().MinTimeout)
}

func TestLeadersJustUnderTheTimeoutAreSkipped(t *testing.T) {
	// The delays are just under the proposal timeout and the view timeout.
	for _, delay := range []time.Duration{25 * time.Millisecond, 110 * time.Millisecond} {
		c := newCluster(t, 3)
		c.hosts[2].proposalDelay, c.hosts[3].proposalDelay = delay, delay
		c.runFor(60 * time.Second)
		c.requireCaughtUp()
		slowBlocks := slices.DeleteFunc(slices.Clone(c.chain), func(block *Block) bool {
			return c.hosts[block.View%testVoterCount].proposalDelay == 0
		})
		require.Less(t, len(slowBlocks), len(c.chain)/25)
	}
}

func (c *cluster) countBlocksByLeader(firstHeight int) (counts [testVoterCount]int) {
	for _, block := range c.chain[firstHeight:] {
		counts[block.View%testVoterCount]++
	}
	return counts
}

func newClusterWithStandbyLeaders(t *testing.T) *cluster {
	c := newCluster(t, 5)
	for _, h := range c.hosts {
		h.standbyLeaders = 1<<2 | 1<<5
	}
	return c
}

func TestStandbyLeadersAreSkippedWithoutDelay(t *testing.T) {
	c := newClusterWithStandbyLeaders(t)
	c.runFor(5050 * time.Millisecond)
	require.Equal(t, [testVoterCount]int{10, 10, 0, 10, 10, 0, 10}, c.countBlocksByLeader(0))
	require.Less(t, c.worstLatency, 15*time.Millisecond)
	require.Zero(t, c.hosts[2].machine.Status().TimeoutCount)
}

func TestLeaderThatAloneCountsItselfAsStandbyCausesNoTimeout(t *testing.T) {
	c := newCluster(t, 5)
	c.hosts[2].standbyLeaders = 1 << 2
	c.runFor(5050 * time.Millisecond)
	require.Zero(t, c.countBlocksByLeader(0)[2])
	require.Less(t, c.worstLatency, 15*time.Millisecond)
	require.Zero(t, c.hosts[0].machine.Status().TimeoutCount)
}

func TestStandbyLeadersTakeOverWhenNoOtherProposes(t *testing.T) {
	c := newClusterWithStandbyLeaders(t)
	c.runFor(time.Second)
	for _, voter := range []int{0, 1, 3, 4, 6} {
		c.hosts[voter].proposalDelay = time.Hour
	}
	height := len(c.chain)
	c.runFor(30 * time.Second)
	counts := c.countBlocksByLeader(height)
	require.Positive(t, counts[2]+counts[5])
	require.Greater(t, c.payloadCounts[len(c.chain)], 200)
}

func TestLeaderThatFailsAfterACongestionIsReplacedWithinASecond(t *testing.T) {
	c := newCluster(t, 4)
	minDelay := c.minDelay
	c.minDelay = 180 * time.Millisecond
	c.runFor(20 * time.Second)
	c.minDelay = minDelay
	c.runFor(450 * time.Millisecond)
	status := c.hosts[0].machine.Status()
	require.Greater(t, status.Timeout, time.Second, "the median latency must still be that of the congestion")
	c.hosts[status.Leader].side = 1
	height := len(c.chain)
	c.runFor(900 * time.Millisecond)
	require.Greater(t, len(c.chain), height)
}

func TestTimeoutFollowsTheMeasuredLatency(t *testing.T) {
	c := newCluster(t, 4)
	c.minDelay = 200 * time.Millisecond
	c.runFor(10 * time.Second)
	timeoutCount := c.hosts[0].machine.Status().TimeoutCount
	c.runFor(20 * time.Second)
	require.Equal(t, timeoutCount, c.hosts[0].machine.Status().TimeoutCount)
	require.Greater(t, len(c.chain), 50)
}

func TestFullRestartWithTwoDeadVoters(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, seed)
		c.runFor(time.Second + c.drawDuration(8*time.Millisecond))
		for _, h := range c.hosts {
			h.crash()
		}
		for _, h := range c.hosts[2:] {
			h.start()
		}
		c.runFor(2 * time.Second)
		c.requireCaughtUp()
	}
}

func TestWipedVoterInstallsSnapshotAndVotesAgain(t *testing.T) {
	c := newCluster(t, 5)
	c.runFor(2 * time.Second)
	wiped := c.hosts[0]
	wiped.crash()
	wiped.replaceDisk(BlockID{}, nil)
	for _, h := range c.hosts[1:] {
		h.compactLog()
	}
	wiped.start()
	c.runFor(20 * time.Millisecond)
	require.True(t, wiped.machine.Status().Abstaining)
	c.runFor(time.Second)
	require.NotZero(t, wiped.base.Height)
	c.hosts[1].crash()
	c.hosts[2].crash()
	c.runFor(3 * time.Second)
	c.requireCaughtUp()
}

func TestTwinsProduceVerifiableEvidence(t *testing.T) {
	c := newCluster(t, 6, 0, 1)
	c.runFor(5 * time.Second)
	c.requireCaughtUp()
	require.NotEmpty(t, c.evidence)
	for _, evidence := range c.evidence {
		require.NoError(t, evidence.Verify(testNetworkID, hashSigner(0).Verify))
	}
}

func TestEqualSeedsGiveEqualRuns(t *testing.T) {
	require.Equal(t, runRandomFaults(t, 7).computeChainDigest(), runRandomFaults(t, 7).computeChainDigest())
	require.NotEqual(t, runRandomFaults(t, 7).computeChainDigest(), runRandomFaults(t, 8).computeChainDigest())
}

func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRandomFaults(t, seed) })
	}
}

// runRandomFaults makes two voters faulty, each as a twin or by losing its
// disk. Any voter may crash. It then heals everything and requires progress.
func runRandomFaults(t *testing.T, seed uint64) *cluster {
	random := rand.New(rand.NewPCG(seed, 1))
	faulty := random.Perm(testVoterCount)[:2]
	twinCount := random.IntN(3)
	c := newCluster(t, seed, faulty[:twinCount]...)
	c.runFor(300 * time.Millisecond)
	for range 25 {
		if seed%2 == 0 {
			// Some of the hosts adopt other standby leaders, so they keep disagreeing.
			standbyLeaders := uint64(1)<<random.IntN(testVoterCount) | 1<<random.IntN(testVoterCount)
			for _, h := range c.hosts[random.IntN(len(c.hosts)):] {
				h.standbyLeaders = standbyLeaders
			}
		}
		c.injectRandomFault(faulty[twinCount:])
		c.runFor(c.drawDuration(400 * time.Millisecond))
	}
	c.lossRate, c.maxDelay = 0, 2*time.Millisecond
	c.isBlocked = func(_, _ *host) bool { return false }
	c.startCrashedHosts()
	c.runFor(5 * time.Second)
	c.requireCaughtUp()
	return c
}

func (c *cluster) startCrashedHosts() {
	for _, h := range c.hosts {
		if h.machine == nil {
			h.start()
		}
	}
}

func (c *cluster) injectRandomFault(diskLossVoters []int) {
	h := c.hosts[c.random.IntN(len(c.hosts))]
	switch c.random.IntN(8) {
	case 0, 1:
		c.partitionRandomly()
	case 2:
		c.isBlocked = func(_, _ *host) bool { return false }
		c.startCrashedHosts()
	case 3:
		c.lossRate, c.maxDelay = c.random.Float64()*0.3, time.Millisecond+c.drawDuration(100*time.Millisecond)
	case 4:
		h.crash()
	case 5:
		for _, index := range c.random.Perm(len(c.hosts))[c.random.IntN(len(c.hosts)):] {
			c.hosts[index].crash()
		}
		c.startCrashedHosts()
	case 6:
		for _, other := range c.hosts {
			if other.machine != nil && c.random.IntN(4) > 0 {
				other.compactLog()
			}
		}
	case 7:
		for _, voter := range diskLossVoters {
			c.hosts[voter].rollBackDisk()
		}
	}
}

// partitionRandomly splits the hosts in two, with the twins of a voter on
// different sides. Half of the partitions block one direction only.
func (c *cluster) partitionRandomly() {
	for index, h := range c.hosts {
		h.side = c.random.IntN(2)
		if index >= testVoterCount {
			h.side = 1 - c.hosts[h.voter].side
		}
	}
	oneWay := c.random.IntN(2) == 0
	c.isBlocked = func(from, to *host) bool { return from.side < to.side || !oneWay && from.side > to.side }
}

func (h *host) rollBackDisk() {
	h.crash()
	h.cluster.rolledBack.add(h.voter)
	if h.cluster.random.IntN(2) == 0 {
		h.replaceDisk(BlockID{}, nil)
	} else {
		h.replaceDisk(h.base, h.records[:h.cluster.random.IntN(len(h.records)+1)])
	}
	h.start()
}
