package epoch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// testMatcher is a node.Core with only the components of this package.
type testMatcher struct {
	*Manager
	subkeys *SubkeyService
	disk    *memoryfs.Disk
	// rejections holds the errors of the messages that it rejected.
	rejections []error
}

func (*testMatcher) Start()                         {}
func (*testMatcher) HandleConnection(node.ID, bool) {}
func (*testMatcher) Status() node.Status            { return node.Status{} }

func (m *testMatcher) HandleMessage(from node.ID, message node.Message) {
	var err error
	if from.Role == node.RoleGateway {
		err = m.subkeys.HandleRequests(from.Index, message.Payload)
	} else {
		err = m.Manager.HandleMessage(from.Index, message)
	}
	if err != nil {
		m.rejections = append(m.rejections, err)
	}
}

// testCluster replaces consensus: it finalizes a marker of the running matchers' reports.
type testCluster struct {
	*nodetest.Cluster
	t        *testing.T
	network  *protocol.Network
	matchers []*testMatcher
	state    sequencer.State
	random   *rand.Rand
	// filter, if set, may change each packet between matchers, and drops it by returning false.
	filter func(*nodetest.Packet) bool
	// responses holds what each gateway received.
	responses map[int][]escrow.SubkeyResponse
}

func newNetwork(matcherCount int) *protocol.Network {
	return protocoltest.NewNetwork(escrowtest.NewGenesis(matcherCount))
}

// replaceKey returns network with the key DeriveKey("replacement", matcher) from effectiveBatch.
func replaceKey(t *testing.T, network *protocol.Network, matcher int, effectiveBatch uint64) *protocol.Network {
	replacement := network.Matchers[matcher]
	replacement.Key = protocoltest.DeriveKey("replacement", matcher).PublicKey()
	amended, err := network.Amend(protocoltest.SignAmendment(network, node.Matcher(matcher), replacement, effectiveBatch))
	require.NoError(t, err)
	return amended
}

func newTestCluster(t *testing.T, network *protocol.Network, absent ...int) *testCluster {
	c := &testCluster{
		Cluster: nodetest.NewCluster(t), t: t, network: network, matchers: make([]*testMatcher, len(network.Matchers)),
		random: rand.New(rand.NewPCG(1, 2)), responses: map[int][]escrow.SubkeyResponse{},
	}
	c.Intercept = func(packet *nodetest.Packet) bool {
		if packet.To.Role == node.RoleGateway {
			responses, err := escrow.DecodeSubkeyResponses(packet.Payload)
			require.NoError(t, err)
			c.responses[packet.To.Index] = append(c.responses[packet.To.Index], responses...)
		}
		return c.filter == nil || packet.From.Role != packet.To.Role || c.filter(packet)
	}
	for index := range c.matchers {
		if !slices.Contains(absent, index) {
			c.startMatcher(index, memoryfs.New(), c.state)
		}
	}
	return c
}

func (c *testCluster) getNodeKey(matcher int) *signature.PrivateKey {
	if key := protocoltest.DeriveKey("matcher", matcher); key.PublicKey() == c.network.MatcherAt(matcher, c.state.CutBatch+1).Key {
		return key
	}
	return protocoltest.DeriveKey("replacement", matcher)
}

// Every trader but unregisteredTrader has registered every key.
const unregisteredTrader = 999_999

func (c *testCluster) startMatcher(index int, disk *memoryfs.Disk, state sequencer.State) {
	c.StartNode(node.Matcher(index), func(environment *nodetest.Environment) node.Core {
		manager, err := Open(Config{environment, c.network, peers.NewGroup(environment, index, len(c.matchers)), c.getNodeKey(index)}, disk.Root())
		require.NoError(c.t, err)
		isRegistered := func(trader protocol.TraderID, _ protocol.PublicKey) bool { return trader != unregisteredTrader }
		c.matchers[index] = &testMatcher{Manager: manager, subkeys: NewSubkeyService(manager, isRegistered), disk: disk}
		return c.matchers[index]
	})
	c.matchers[index].Advance(state.CutBatch, state.Epochs)
}

func (c *testCluster) listRunning() (indexes []int) {
	for index := range c.matchers {
		if c.GetEnvironment(node.Matcher(index)) != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// cutUntil finalizes the cuts up to batch. The leader prefers reports without a definition,
// and each absent matcher supplies one.
func (c *testCluster) cutUntil(batch uint64) {
	for c.state.CutBatch < batch {
		c.RunFor(200 * time.Millisecond)
		var marker sequencer.Marker
		for index := range c.matchers {
			var definition escrow.Definition
			if slices.Contains(c.listRunning(), index) {
				definition = c.matchers[index].GetDefinition()
			}
			marker = append(marker, sequencer.NewReport(c.network, c.getNodeKey(index), index, sequencer.CutOf(c.state.CutBatch+1), 0, nil, definition...))
		}
		slices.SortStableFunc(marker, func(a, b *sequencer.Report) int { return len(a.Definition) - len(b.Definition) })
		marker = marker[:c.network.Quorum()]
		slices.SortFunc(marker, func(a, b *sequencer.Report) int { return int(a.Signer) - int(b.Signer) })
		c.finalizeMarker(marker)
	}
}

func (c *testCluster) finalizeMarker(marker sequencer.Marker) {
	markers, err := sequencer.DecodePayload(c.network, sequencer.EncodePayload([]sequencer.Marker{marker}))
	require.NoError(c.t, err)
	require.NoError(c.t, sequencer.NewReportSet(c.network).VerifyMarkers(markers))
	c.state, _, err = c.state.Apply(c.network, markers)
	require.NoError(c.t, err)
	require.Equal(c.t, c.state.Epochs, sequencer.ReadState(codec.NewDecoder(c.state.Append(nil))).Epochs)
	for _, index := range c.listRunning() {
		c.matchers[index].Advance(c.state.CutBatch, c.state.Epochs)
	}
}

func (c *testCluster) newCollector(epoch uint32, trader int) *escrow.Collector {
	var secret [32]byte
	c.GetEnvironment(node.Matcher(c.listRunning()[0])).FillRandom(secret[:])
	return escrow.NewCollector(c.network, epoch, protocol.TraderID(trader), protocoltest.DeriveKey("trader", trader), secret)
}

func (c *testCluster) sendRequests(gateway, matcher int, requests ...escrow.SubkeyRequest) {
	for part := range slices.Chunk(requests, escrow.MaxSubkeyRequests) {
		var payload []byte
		for i := range part {
			payload = part[i].Append(payload)
		}
		c.SendMessage(node.Gateway(gateway), node.Matcher(matcher), node.Message{Kind: node.KindSubkeyRequests, Payload: payload})
	}
}

// requireEpochOpens checks that a trader obtains subkeys of epoch, and that
// the share of every running matcher is one of its envelope's key.
func (c *testCluster) requireEpochOpens(epoch uint32) {
	c.t.Helper()
	collector, running := c.newCollector(epoch, 1), c.listRunning()
	c.responses[0] = nil
	for _, index := range running {
		require.Empty(c.t, c.matchers[index].FindUnreadyReason(), "matcher %d", index)
		c.sendRequests(0, index, collector.Request)
	}
	c.RunFor(10 * time.Millisecond)
	for _, response := range c.responses[0] {
		require.NoError(c.t, collector.Add(c.network, c.state.CutBatch, &response))
	}
	require.NotNil(c.t, collector.GetSubkeys())
	envelopes := []protocol.Envelope{{Trader: 1, Key: collector.Request.Key, Epoch: epoch, Commitment: protocol.Hash{1}}}
	for first := range len(running) - 2*c.network.MaxFaulty() {
		matchers, vectors, key := running[first:][:2*c.network.MaxFaulty()+1], []escrow.Vector{}, escrow.Key{}
		for i, index := range matchers {
			vectors = append(vectors, make(escrow.Vector, escrow.KeyBytes))
			c.matchers[index].GetKeyring(epoch).ComputeShares(c.network, envelopes, vectors[i])
		}
		require.True(c.t, escrow.Combine(matchers, vectors, key[:]))
		require.Equal(c.t, collector.GetSubkeys().DeriveEnvelopeKey(envelopes[0].Commitment), key)
	}
}

// requestMasterKeys reports whether server answers a request of matcher from that nodeKey signed.
func (c *testCluster) requestMasterKeys(from, server int, nodeKey *signature.PrivateKey, references []escrow.KeyReference) (isAnswered bool) {
	request := KeyRequest{Recipient: escrow.NewRecipient([32]byte{9}).PublicKey()}
	for _, reference := range selectHeld(references, server) {
		request.Hashes = append(request.Hashes, reference.Hash)
	}
	request.Signature = nodeKey.Sign(request.Digest(c.network))
	c.filter = func(packet *nodetest.Packet) bool {
		if response, err := decodeKeyResponse(c.network, packet.Payload); err == nil && response.RequestDigest == request.Digest(c.network) {
			isAnswered = true
		}
		return true
	}
	c.SendMessage(node.Matcher(from), node.Matcher(server), node.Message{Kind: peers.KindMasterKeyRequest, Payload: request.Append(nil)})
	c.RunFor(10 * time.Millisecond)
	return isAnswered
}
