package consensus

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testVoterCount  = 7
	testQuorum      = 5
	payloadInterval = 100 * time.Millisecond
)

var testNetworkID = [32]byte{1}

// hashSigner is a forgeable stand-in for Ed25519, which would dominate the run time.
type hashSigner int

func (s hashSigner) Sign(digest [32]byte) (signature [64]byte) {
	copy(signature[:], digest[:])
	signature[63] = byte(s)
	return signature
}

func (hashSigner) Verify(voter int, digest [32]byte, signature [64]byte) bool {
	return signature == hashSigner(voter).Sign(digest)
}

func newTestConfig(self int) Config {
	return Config{NetworkID: testNetworkID, VoterCount: testVoterCount, Quorum: testQuorum, Self: self, Signer: hashSigner(self)}
}

type event struct {
	at  time.Duration
	run func()
}

// cluster runs Machines on a simulated network and disk, and checks agreement
// whenever one of them finalizes a block.
type cluster struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	// events is sorted by descending time.
	events []event
	// hosts begins with one host per voter. Later ones are twins.
	hosts []*host
	// Only voters that are byzantine or rolledBack may equivocate.
	byzantine, rolledBack voterSet
	minDelay              time.Duration
	maxDelay              time.Duration
	lossRate              float64
	// isBlocked reports whether messages from one host to another are lost.
	isBlocked func(from, to *host) bool

	chain []*Block
	// payloadCounts holds the number of payloads up to each height.
	payloadCounts []int
	// worstLatency is the longest time from a payload being due to its finalization.
	worstLatency time.Duration
	evidence     []Evidence
}

// host is one process. As an Application it has a payload due every
// payloadInterval, and validates that payloads are numbered consecutively.
type host struct {
	cluster *cluster
	voter   int
	side    int
	machine *Machine
	// proposalDelay postpones this host's proposals.
	proposalDelay  time.Duration
	standbyLeaders uint64
	deadline       time.Duration

	base        BlockID
	records     [][]byte
	syncedCount int
	height      uint64
}

func newCluster(t *testing.T, seed uint64, twinVoters ...int) *cluster {
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), payloadCounts: []int{0},
		maxDelay: 2 * time.Millisecond, isBlocked: func(from, to *host) bool { return from.side != to.side },
	}
	for voter := range testVoterCount {
		c.hosts = append(c.hosts, &host{cluster: c, voter: voter})
	}
	for _, voter := range twinVoters {
		c.hosts = append(c.hosts, &host{cluster: c, voter: voter})
		c.byzantine.add(voter)
	}
	for _, h := range c.hosts {
		h.replaceDisk(BlockID{}, [][]byte{EncodeInitialRecord()})
		h.start()
	}
	return c
}

func (c *cluster) schedule(delay time.Duration, run func()) {
	at := c.now + delay
	index := sort.Search(len(c.events), func(i int) bool { return c.events[i].at <= at })
	c.events = slices.Insert(c.events, index, event{at, run})
}

func (c *cluster) runFor(duration time.Duration) {
	end := c.now + duration
	for len(c.events) > 0 && c.events[len(c.events)-1].at <= end {
		next := c.events[len(c.events)-1]
		c.events, c.now = c.events[:len(c.events)-1], next.at
		next.run()
	}
	c.now = end
}

func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

// requireCaughtUp checks that every running correct host votes and has applied
// all but the last few payloads that are due.
func (c *cluster) requireCaughtUp() {
	c.t.Helper()
	for _, h := range c.hosts {
		if h.machine == nil || c.byzantine.contains(h.voter) {
			continue
		}
		status := h.machine.Status()
		require.GreaterOrEqual(c.t, c.payloadCounts[h.height], int(c.now/payloadInterval)-10, "voter %d: %+v", h.voter, status)
		require.False(c.t, status.Recovering || status.Abstaining, "voter %d: %+v", h.voter, status)
	}
}

func (c *cluster) computeChainDigest() [32]byte {
	return sha256.Sum256(fmt.Append(nil, c.chain[len(c.chain)-1].Digest, c.worstLatency))
}

func (c *cluster) updateConnections() {
	for _, h := range c.hosts {
		if h.machine == nil {
			continue
		}
		for _, peer := range c.hosts[:testVoterCount] {
			h.machine.SetConnected(peer.voter, peer.machine != nil)
		}
		h.step()
	}
}

func (h *host) start() {
	config := newTestConfig(h.voter)
	config.RecoveryNonce = h.cluster.random.Uint64()
	machine, err := New(config, h, h.base, h.cluster.now, h.records)
	require.NoError(h.cluster.t, err)
	h.machine, h.height, h.deadline = machine, h.base.Height, 0
	h.cluster.updateConnections()
}

// crash stops the host and loses a random suffix of its unsynced records.
func (h *host) crash() {
	h.machine = nil
	h.records = h.records[:h.syncedCount+h.cluster.random.IntN(len(h.records)-h.syncedCount+1)]
	h.cluster.updateConnections()
}

func (h *host) replaceDisk(base BlockID, records [][]byte) {
	h.base, h.records, h.syncedCount = base, records, len(records)
}

// compactLog stores a snapshot at the tip and prunes everything below it.
func (h *host) compactLog() {
	tip := h.machine.Status().Tip
	h.replaceDisk(tip, h.machine.CompactRecords(tip.Height))
	h.machine.Prune(tip.Height)
}

// scheduleStep calls input and then Step, unless the host restarts first.
func (h *host) scheduleStep(delay time.Duration, input func()) {
	machine := h.machine
	h.cluster.schedule(delay, func() {
		if machine != nil && h.machine == machine {
			input()
			h.step()
		}
	})
}

func (h *host) step() {
	c := h.cluster
	if c.byzantine.contains(h.voter) {
		h.machine.recovery.logState = logTrusted // Twins would detect each other and abstain.
	}
	if h.machine.Status().NeedsSnapshot {
		h.installSnapshot()
	}
	h.machine.SetStandbyLeaders(h.standbyLeaders)
	output := h.machine.Step(c.now)
	if output.Err != nil {
		c.t.Fatal(output.Err)
	}
	for _, evidence := range output.Evidence {
		require.True(c.t, (c.byzantine | c.rolledBack).contains(evidence.First.Voter), "correct voter equivocated: %+v", evidence)
		c.evidence = append(c.evidence, evidence)
	}
	h.records = append(h.records, output.Records...)
	if base, count := h.base, len(h.records); output.SyncID != 0 {
		h.scheduleStep(c.drawDuration(c.maxDelay), func() {
			if h.base == base {
				h.syncedCount = min(max(h.syncedCount, count), len(h.records))
			}
			h.machine.ConfirmSync(output.SyncID)
		})
	}
	for _, message := range output.Messages {
		h.sendMessage(message)
	}
	if h.deadline <= c.now || output.Deadline < h.deadline {
		h.deadline = output.Deadline
		h.scheduleStep(output.Deadline-c.now, func() {})
	}
}

func (h *host) installSnapshot() {
	for _, peer := range h.cluster.hosts {
		h.machine.Install(peer.base)
	}
	h.height = h.machine.Status().Tip.Height
	h.compactLog()
}

func (h *host) sendMessage(message Outgoing) {
	c := h.cluster
	for _, to := range c.hosts {
		addressed := to.voter == message.To || message.To == Broadcast && to.voter != h.voter
		if !addressed || c.isBlocked(h, to) || c.random.Float64() < c.lossRate {
			continue
		}
		to.scheduleStep(c.minDelay+c.drawDuration(c.maxDelay), func() {
			if err := to.machine.HandleMessage(h.voter, message.Data); err != nil {
				c.t.Fatal(err)
			}
		})
	}
}

// countPayloads returns the number of the last payload in the chain that ends with ancestors.
func (h *host) countPayloads(ancestors []*Block) int {
	count := h.cluster.payloadCounts[h.height]
	for _, block := range ancestors {
		if len(block.Payload) > 0 {
			count += int(block.Payload[1])
		}
	}
	return count
}

func (*host) IsChainCurrent([]*Block) bool { return true }

func (h *host) IsPayloadDue(ancestors []*Block) bool {
	return h.machine.hasReached(time.Duration(h.countPayloads(ancestors)+1) * payloadInterval)
}

// BuildPayload encodes the low byte of the first number, a count and a random byte.
func (h *host) BuildPayload(ancestors []*Block) []byte {
	first := h.countPayloads(ancestors)
	dueCount := int((h.cluster.now-h.proposalDelay)/payloadInterval) - first
	if dueCount <= 0 {
		h.machine.hasReached(time.Duration(first+1)*payloadInterval + h.proposalDelay)
		return nil
	}
	return []byte{byte(first), byte(min(dueCount, 255)), byte(h.cluster.random.Uint32())}
}

func (h *host) ValidatePayload(ancestors []*Block, block *Block) Validity {
	require.Equal(h.cluster.t, byte(h.countPayloads(ancestors)), block.Payload[0], "ancestors differ from the leader's")
	return Valid
}

func (h *host) ApplyFinalized(block *Block) {
	c := h.cluster
	if block.Height != h.height+1 {
		c.t.Fatalf("voter %d applied height %d after height %d", h.voter, block.Height, h.height)
	}
	if int(block.Height) > len(c.chain) {
		c.chain = append(c.chain, block)
		c.worstLatency = max(c.worstLatency, c.now-time.Duration(h.countPayloads(nil)+1)*payloadInterval)
		c.payloadCounts = append(c.payloadCounts, h.countPayloads([]*Block{block}))
	}
	if expected := c.chain[h.height]; expected.BlockID != block.BlockID {
		c.t.Fatalf("voter %d finalized %v, another voter finalized %v", h.voter, block.BlockID, expected.BlockID)
	}
	h.height++
}
