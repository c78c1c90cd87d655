package epoch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func newFixtureNetwork(t *testing.T) *protocol.Network {
	file := newNetwork(4).NetworkFile
	file.ID = protocoltest.NewFixtureNetwork().ID
	network, err := protocol.NewNetwork(file)
	require.NoError(t, err)
	return network
}

func TestDealerContinuesTheSetupOfRelease030(t *testing.T) {
	c := newTestCluster(t, newFixtureNetwork(t))
	c.RunFor(10 * time.Millisecond)
	keyFile := fixture.ReadBytes(t, "key_file_0.3.0", nil)
	require.NoError(t, storage.WriteFile(c.matchers[0].store.directory, keyFileName, keyFile))
	c.startMatcher(0, c.matchers[0].disk, c.state)
	require.Zero(t, c.matchers[0].store.countUnsynced(c.matchers[0].setup.own.ListKeys(c.network)))
}

func TestFormatsMatchFixtures(t *testing.T) {
	network := newFixtureNetwork(t)
	c, first := newTestCluster(t, network), map[node.Kind][]byte{}
	fixture.CheckBytes(t, "key_file", c.matchers[0].store.encodeFile())
	c.filter = func(packet *nodetest.Packet) bool {
		if first[packet.Kind] == nil {
			first[packet.Kind] = packet.Payload
		}
		return true
	}
	c.RunFor(time.Second)
	fixture.CheckBytes(t, "definition_report", sequencer.NewReport(network, c.getNodeKey(0), 0, sequencer.CutOf(1), 5, nil, c.matchers[0].GetDefinition()...).Encoded)
	released, err := sequencer.DecodeReport(network, fixture.ReadBytes(t, "definition_report_0.5.0", nil))
	require.NoError(t, err)
	require.NoError(t, released.Verify(network))
	require.Equal(t, c.matchers[0].GetDefinition(), released.Definition)
	c.cutUntil(2)
	fixture.CheckBytes(t, "schedule", c.state.Epochs.Append(nil))
	fixture.CheckBytes(t, "dealing", first[peers.KindDealing])
	fixture.CheckBytes(t, "dealing_signature", first[peers.KindDealingSignature])
	fixture.CheckBytes(t, "key_request", first[peers.KindMasterKeyRequest])
}

func TestCorruptedCopiesOfMessagesHaveNoEffect(t *testing.T) {
	c := newTestCluster(t, newNetwork(7))
	c.filter = func(packet *nodetest.Packet) bool {
		changed := slices.Clone(packet.Payload)
		changed[c.random.IntN(len(changed))] ^= 1 << c.random.IntN(8)
		c.GetEnvironment(packet.To).After(0, func() {
			for _, payload := range [][]byte{changed, changed[:c.random.IntN(len(changed))]} {
				c.matchers[packet.To.Index].HandleMessage(packet.From, node.Message{Kind: packet.Kind, Payload: payload})
			}
		})
		return true
	}
	c.cutUntil(2)
	require.NotEmpty(t, c.matchers[0].rejections)
	c.requireEpochOpens(1)
}

func TestReportWithAnInvalidDefinitionIsRejected(t *testing.T) {
	c := newTestCluster(t, newNetwork(7))
	c.RunFor(time.Second)
	for expected, change := range map[string]func(escrow.Definition){
		"signature count is 4": func(d escrow.Definition) { d[1].Signatures = d[1].Signatures[:4] },
		"is invalid":           func(d escrow.Definition) { d[1].Hashes = d[0].Hashes },
		"a higher dealer":      func(d escrow.Definition) { d[1] = d[0] },
		"the same setup":       func(d escrow.Definition) { d[2].Epoch++ },
		"has 14 hashes":        func(d escrow.Definition) { d[0].Hashes = d[0].Hashes[1:] },
	} {
		definition := c.matchers[0].GetDefinition()
		change(definition)
		report, err := sequencer.DecodeReport(c.network, sequencer.NewReport(c.network, c.getNodeKey(0), 0, sequencer.CutOf(1), 0, nil, definition...).Encoded)
		if err == nil {
			err = report.Verify(c.network)
		}
		require.ErrorContains(t, err, expected)
	}
}
