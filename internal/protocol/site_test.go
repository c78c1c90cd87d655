package protocol_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestDescriptorSignatureCoversItsSite(t *testing.T) {
	descriptor, err := protocol.NewDescriptor(internode.RoleMatcher, replacementMember, "fra", replacementKey)
	require.NoError(t, err)
	text, err := json.MarshalIndent(descriptor, "", "  ")
	require.NoError(t, err)
	fixture.CheckText(t, "descriptor_with_site.json", string(text)+"\n")
	for _, site := range []string{"", "ams"} {
		changed := *descriptor
		changed.Site = site
		require.ErrorContains(t, changed.Verify(), "signature is invalid")
	}
}

func TestNetworkIDCoversSitesAndShardHosts(t *testing.T) {
	ids := map[protocol.Hash]bool{}
	for _, edit := range []func(*protocol.Genesis){
		func(*protocol.Genesis) {},
		func(g *protocol.Genesis) { g.Sites = map[internode.ID]string{internode.Matcher(0): "fra"} },
		func(g *protocol.Genesis) { g.Sites = map[internode.ID]string{internode.Matcher(1): "fra"} },
		func(g *protocol.Genesis) { g.ShardHosts = g.GenesisPlacement().Hosts },
	} {
		genesis := protocoltest.NewGenesis()
		edit(genesis)
		id := protocoltest.NewNetwork(genesis).ID
		require.False(t, ids[id])
		ids[id] = true
	}
}

func TestInvalidSitesAndHostsAreRefused(t *testing.T) {
	setHosts := func(hosts ...int) func(*protocol.Genesis) {
		return func(g *protocol.Genesis) {
			g.ShardHosts = g.GenesisPlacement().Hosts
			g.ShardHosts[1] = hosts
		}
	}
	for expected, edit := range map[string]func(*protocol.Genesis){
		"sites names matcher:7":           func(g *protocol.Genesis) { g.Sites = map[internode.ID]string{internode.Matcher(7): "fra"} },
		`sites[ledger:0]: site is ""`:     func(g *protocol.Genesis) { g.Sites = map[internode.ID]string{internode.Ledger(0): ""} },
		"the length of shard_hosts is 1":  func(g *protocol.Genesis) { g.ShardHosts = [][]int{{0, 1, 2}} },
		"shard_hosts[1]: hosts are [0 1]": setHosts(0, 1),
		"hosts are [0 1 1]":               setHosts(0, 1, 1),
		"hosts are [0 1 99]":              setHosts(0, 1, 99),
	} {
		genesis := protocoltest.NewGenesis()
		edit(genesis)
		_, err := genesis.NewNetwork()
		require.ErrorContains(t, err, expected)
	}
}
