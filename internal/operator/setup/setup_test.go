package setup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/node/datadir"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestCreateNodeWritesConsistentFilesOnce(t *testing.T) {
	directory, options := t.TempDir(), NodeOptions{Role: node.RoleGateway, Name: "east", Address: "east.example:443"}
	descriptor, err := CreateNode(directory, options)
	require.NoError(t, err)
	_, err = CreateNode(directory, options)
	require.ErrorIs(t, err, os.ErrExist)

	configuration, err := config.ReadNode(filepath.Join(directory, ConfigFileName))
	require.NoError(t, err)
	key, err := keyfile.Read(configuration.KeyFile)
	require.NoError(t, err)
	require.Equal(t, protocol.Member{Name: "east", Key: key.PublicKey(), ClientAddress: options.Address}, descriptor.Member)
	stored, err := config.ReadDescriptors(filepath.Join(directory, DescriptorFileName))
	require.NoError(t, err)
	require.Equal(t, *descriptor, stored[0])
}

func TestCreateNodeRecordsThatALedgerKeyIsUnused(t *testing.T) {
	directory := t.TempDir()
	descriptor, err := CreateNode(directory, NodeOptions{Role: node.RoleLedger, Name: "east", Address: "east.example:7000"})
	require.NoError(t, err)
	files, lock, err := datadir.Open(filepath.Join(directory, DataDirectoryName), protocol.Hash{1}, node.Ledger(3), descriptor.Key)
	require.NoError(t, err)
	defer lock.Close()
	require.True(t, witnessfile.HasUnusedKey(files, descriptor.Key))
}

func listDescriptors(topology protocol.Topology) (descriptors []protocol.Descriptor) {
	for _, id := range topology.ListNodes() {
		descriptors = append(descriptors, protocol.Descriptor{Role: id.Role, Member: topology.GetMember(id)})
	}
	return descriptors
}

func TestGenesisDoesNotDependOnDescriptorOrder(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	descriptors := listDescriptors(genesis.Topology)
	slices.Reverse(descriptors)
	require.NoError(t, SetMembers(genesis, descriptors))
	require.Equal(t, protocoltest.NewGenesis(), genesis)
	require.ErrorContains(t, SetMembers(genesis, append(descriptors, descriptors[0])), fmt.Sprintf("the name %q", descriptors[0].Name))
}

func TestCheckMembershipDetectsSubstitutions(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	descriptor := listDescriptors(network.Topology)[0]
	require.NoError(t, CheckMembership(network, descriptor))
	descriptor.Address = "other.example:7000"
	require.ErrorContains(t, CheckMembership(network, descriptor), "other.example:7000")
	descriptor.Key = protocoltest.DeriveKey("trader", 0).PublicKey()
	require.ErrorContains(t, CheckMembership(network, descriptor), "no node with the key")
}

func TestPresetsAreValid(t *testing.T) {
	for _, preset := range []protocol.Preset{protocol.PresetSingleSite, protocol.PresetMultiSite, protocol.PresetLowLatency} {
		genesis, err := NewGenesis(preset)
		require.NoError(t, err)
		require.NoError(t, genesis.Parameters.Validate())
	}
}
