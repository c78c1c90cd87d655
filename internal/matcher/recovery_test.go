package matcher

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func (c *testCluster) tradeForBatches(count uint64) {
	for target := c.settledBatch + count; c.settledBatch < target; {
		c.requireTrading()
	}
}

func TestPowerLossKeepsAcknowledgmentsAndResults(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	// The delays put the power loss in each stage from the acknowledgment to the result.
	for delay := time.Duration(0); delay < 20*time.Millisecond; delay += 3 * time.Millisecond {
		order := c.gateways[0].placeOrder()
		c.waitUntilAcknowledged(order)
		c.RunFor(delay)
		c.restartMatchers(0, 1, 2, 3, 4, 5, 6)
		c.gateways[0].revealOrder(order)
		require.True(t, c.waitUntilSettled(order), "power loss %s after the acknowledgment", delay)
	}
	require.NotZero(t, c.matchers[0].collectDetails().SnapshotBatch)
}

func TestMatcherReturnsToServiceFromAnyDisk(t *testing.T) {
	t.Parallel()
	for name, selectDisk := range map[string]func(old, current *memoryfs.Disk) *memoryfs.Disk{
		"current": func(_, current *memoryfs.Disk) *memoryfs.Disk { return current },
		"old":     func(old, _ *memoryfs.Disk) *memoryfs.Disk { return old },
		"empty":   func(_, _ *memoryfs.Disk) *memoryfs.Disk { return memoryfs.New() },
		"corrupt": func(_, current *memoryfs.Disk) *memoryfs.Disk {
			random := rand.New(rand.NewPCG(1, 1))
			for range 100 {
				current.FlipBit(random)
			}
			return current
		},
	} {
		for _, missedBatches := range []uint64{1, 2*testSnapshotInterval + 1} {
			t.Run(fmt.Sprintf("%s disk after %d batches", name, missedBatches), func(t *testing.T) {
				t.Parallel()
				c := newTestCluster(t)
				old := c.disks[3].Clone()
				c.tradeForBatches(testSnapshotInterval)
				c.stopMatchers(3)
				c.tradeForBatches(missedBatches)
				c.startMatcher(3, selectDisk(old, c.disks[3].Crash(nil)))
				c.requireInService(3)
			})
		}
	}
}

// Half of the seeds flip the same offset on every disk, which can hit every copy of one record.
func TestOneFlippedBitOnEveryMatcherLosesNothing(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"votes", "chunks", "snapshots"} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprintf("%s with seed %d", directory, seed), func(t *testing.T) {
				t.Parallel()
				c := newTestCluster(t)
				if directory == "snapshots" {
					c.waitUntilStable(2 * testSnapshotInterval)
				}
				order := c.gateways[0].placeOrder()
				c.waitUntilAcknowledged(order)
				for index, disk := range c.disks {
					require.NotEmpty(t, disk.FlipBitIn(rand.New(rand.NewPCG(seed, seed%2*uint64(index))), directory))
				}
				c.restartMatchers(0, 1, 2, 3, 4, 5, 6)
				c.gateways[0].revealOrder(order)
				require.True(t, c.waitUntilSettled(order))
				c.requireInService(0)
			})
		}
	}
}

func TestDownloadedSnapshotRemembersEarlierEnvelopes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	original := c.gateways[0].placeOrder()
	c.settleBatches(2 * testSnapshotInterval)
	c.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == peers.KindSnapshotPart && isMatcherIn(packet.From, 0, 1) {
			packet.Payload[len(packet.Payload)-1] ^= 1
		}
		return true
	}
	c.startMatcher(6, memoryfs.New())
	c.requireInService(6)
	require.NotZero(t, c.getCounter(6, "installed_snapshots"))
	require.NotZero(t, c.getCounter(6, "invalid_messages"))

	duplicate := c.gateways[1].commitEnvelope(original.envelope, original.reveal)
	c.waitUntilAcknowledged(duplicate)
	require.Equal(t, original.verdict, duplicate.verdict)
}

func TestSnapshotIsDownloadedOnlyIfCertifiedAndSettled(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	certificate := &certify.Attestation{Subject: certify.SubjectSnapshot}
	c.dropPackets(func(packet *nodetest.Packet) bool {
		if signed, err := certify.DecodeAttestation(packet.Payload); err == nil && packet.Kind == peers.KindAttestation &&
			signed.Subject == certify.SubjectSnapshot && signed.Batch() == testSnapshotInterval && packet.From.Index == len(certificate.Signatures) && packet.From.Index < c.network.Quorum() {
			certificate.Header, certificate.Signatures = signed.Header, append(certificate.Signatures, signed.Signatures[0])
		}
		isShardStalled := packet.From.Role == node.RoleLedger && c.settledBatch >= testSnapshotInterval
		return isShardStalled || (packet.Kind == peers.KindConsensus && packet.To == node.Matcher(6))
	})
	c.RunFor(3 * time.Second)
	require.NoError(t, certificate.VerifyQuorum(c.network))
	settledHeader := slices.Clone(certificate.Header)
	binary.BigEndian.PutUint64(settledHeader[1:], testSnapshotInterval-1)
	uncertified := certify.NewAttestation(c.network, c.matchers[0].config.Key, 0, certify.SubjectSnapshot, settledHeader)
	for _, offer := range [][]byte{certificate.Append(nil), uncertified.Append(nil)} {
		c.SendMessage(node.Matcher(0), node.Matcher(6), node.Message{Kind: peers.KindSnapshotOffer, Payload: offer})
	}
	c.RunFor(2 * nodetest.MessageDelay)
	require.Zero(t, c.matchers[6].downloader.ActiveBatch())
	require.EqualValues(t, 1, c.getCounter(6, "invalid_messages"))
}

func TestPartitionWithoutAQuorumDecidesNothingAndHeals(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.dropPackets(func(packet *nodetest.Packet) bool {
		return isMatcherIn(packet.From, 0, 1, 2) != isMatcherIn(packet.To, 0, 1, 2)
	})
	order, settledBatch := c.gateways[0].placeOrder(), c.settledBatch
	c.RunFor(10 * time.Second)
	require.Zero(t, order.verdict)
	require.Equal(t, settledBatch, c.settledBatch)
	c.Intercept = nil
	require.Less(t, c.settleBatches(1), time.Second)
	require.True(t, c.waitUntilSettled(order))
}

func TestThreeLostVoteLogsHaltTheNetworkUntilOneIsTrusted(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.requireTrading()
	for index := range 3 {
		c.startMatcher(index, memoryfs.New())
	}
	settledBatch := c.settledBatch
	c.RunFor(2 * time.Second)
	require.Equal(t, settledBatch, c.settledBatch)
	require.Contains(t, c.matchers[0].Status().Reason, "abstaining")

	c.startMatcher(0, c.disks[0], func(config *Config) { config.TrustVoteLog = true })
	c.requireInService(2)
}

func TestCopiedVoteLogsCountAsLost(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.requireTrading()
	markAsCopy := func(config *Config) { config.IsCopy = true }
	c.startMatcher(6, c.disks[6], markAsCopy)
	c.requireInService(6)
	for index := range 3 {
		c.startMatcher(index, c.disks[index], markAsCopy)
	}
	c.RunFor(time.Second)
	settledBatch := c.settledBatch
	c.RunFor(2 * time.Second)
	require.Equal(t, settledBatch, c.settledBatch)
	require.Contains(t, c.matchers[0].Status().Reason, "abstaining")

	c.startMatcher(0, c.disks[0], markAsCopy, func(config *Config) { config.TrustVoteLog = true })
	c.requireInService(2)
}

func TestFullDiskRefusesWorkUntilSpaceReturns(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.disks[3].SetCapacity(c.disks[3].UsedBytes())
	c.tradeForBatches(3)
	require.Contains(t, c.matchers[3].Status().Reason, "no space left on device")
	c.disks[3].SetCapacity(math.MaxInt)
	c.requireInService(3)
}

func TestStoredChunksAndSnapshotsAreBounded(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.tradeForBatches(4 * testSnapshotInterval)
	c.waitUntilStable(4 * testSnapshotInterval)
	matcher := c.matchers[0]
	const chunksPerBatch = 2
	require.LessOrEqual(t, len(matcher.store.Chunks.List()), 2*testSnapshotInterval*chunksPerBatch)
	require.Zero(t, matcher.chunks.Len())
	batches, err := matcher.store.Snapshots.ListStable()
	require.NoError(t, err)
	require.Equal(t, []uint64{4 * testSnapshotInterval, 3 * testSnapshotInterval}, batches)
}

func TestMatchersWriteASnapshotAtDifferentTimes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	for index, matcher := range c.matchers {
		c.waitUntil("a snapshot write", func() bool { return matcher.snapshots.IsWriting() })
		for otherIndex, other := range c.matchers {
			require.Equal(t, otherIndex == index, other.snapshots.IsWriting())
		}
	}
}

// Each matcher handles its peers' messages in order, at a rate that suffices only without retries.
func TestRetriesAfterAStallDoNotSaturateSlowMatchers(t *testing.T) {
	t.Parallel()
	const handlingTime = 3 * time.Millisecond
	c := newTestCluster(t)
	idleAt, stallEnd := make([]time.Duration, len(c.matchers)), c.Now()+3*time.Second
	c.Intercept = func(packet *nodetest.Packet) bool {
		if receiver := packet.To.Index; packet.From.Role == node.RoleMatcher && packet.To.Role == node.RoleMatcher {
			if report, err := sequencer.DecodeReport(c.network, packet.Payload); c.Now() < stallEnd && packet.Kind == peers.KindReport && err == nil && report.Phase == sequencer.PhaseClose {
				return false
			}
			idleAt[receiver] = max(idleAt[receiver], c.Now()) + handlingTime
			packet.Delay = idleAt[receiver] - c.Now()
		}
		return true
	}
	c.RunFor(stallEnd - c.Now())
	require.Less(t, c.settleBatches(15), 5*time.Second)
}

func TestReplayContinuesAfterALackOfFileDescriptors(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.requireTrading()
	c.restartMatchers(6)
	c.disks[6].OpenError = syscall.EMFILE
	c.settleBatches(2)
	c.disks[6].OpenError = nil
	c.settleBatches(3)
	require.GreaterOrEqual(t, c.matchers[6].pipeline.ClearedBatch()+1, c.matchers[0].pipeline.ClearedBatch())
}
