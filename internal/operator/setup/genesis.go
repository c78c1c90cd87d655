package setup

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/operator/rebalance"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

// NewGenesis returns a genesis that has only the parameters of preset.
func NewGenesis(preset protocol.Preset) (*protocol.Genesis, error) {
	parameters, err := preset.BuildParameters()
	if err != nil {
		return nil, err
	}
	parameters.RevealMode = protocol.RevealEscrow
	return &protocol.Genesis{Version: protocol.GenesisVersion, Topology: protocol.Topology{Parameters: parameters}}, nil
}

// SetMembers replaces genesis's members with descriptors. Each role's nodes are numbered in the
// order of their names, so that every operator derives the same genesis from the same set.
func SetMembers(genesis *protocol.Genesis, descriptors []protocol.Descriptor) error {
	sorted := slices.SortedFunc(slices.Values(descriptors), func(left, right protocol.Descriptor) int {
		return strings.Compare(left.Name, right.Name)
	})
	for i, descriptor := range sorted {
		if i > 0 && descriptor.Name == sorted[i-1].Name {
			return fmt.Errorf("two descriptors have the name %q", descriptor.Name)
		}
	}
	return SetOrderedMembers(genesis, sorted)
}

// SetOrderedMembers is SetMembers in the order of descriptors. It also spreads each shard's replicas over the sites.
func SetOrderedMembers(genesis *protocol.Genesis, descriptors []protocol.Descriptor) error {
	genesis.Topology = protocol.Topology{Name: genesis.Name, Parameters: genesis.Parameters}
	sites, nodeCounts := map[node.ID]string{}, map[node.Role]int{}
	for _, descriptor := range descriptors {
		genesis.AddMember(descriptor.Role, descriptor.Member)
		if descriptor.Site != "" {
			sites[node.ID{Role: descriptor.Role, Index: nodeCounts[descriptor.Role]}] = descriptor.Site
			genesis.Sites = sites
		}
		nodeCounts[descriptor.Role]++
	}
	if _, err := protocol.NewNetwork(protocol.NetworkFile{Version: genesis.Version, Topology: genesis.Topology}); err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	var ledgerSites []string
	for ledger := range genesis.Ledgers {
		ledgerSites = append(ledgerSites, genesis.GetSite(node.Ledger(ledger)))
	}
	hosts, err := rebalance.PlanInitial(genesis.Parameters.ShardCount, genesis.Parameters.ReplicaCount, ledgerSites)
	if !slices.EqualFunc(hosts, genesis.GenesisPlacement().Hosts, slices.Equal) {
		genesis.ShardHosts = hosts
	}
	return err
}

// WriteGenesis validates genesis, and writes it and its network file to directory. It replaces no file.
func WriteGenesis(directory string, genesis *protocol.Genesis) (*protocol.Network, error) {
	network, err := genesis.NewNetwork()
	if err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	if err := prepareDirectory(directory, GenesisFileName, NetworkFileName); err != nil {
		return nil, err
	}
	return network, errors.Join(
		jsonfile.Create(filepath.Join(directory, GenesisFileName), genesis),
		jsonfile.Create(filepath.Join(directory, NetworkFileName), network.NetworkFile),
	)
}

// CheckMembership returns an error unless descriptor describes a node of network exactly.
func CheckMembership(network *protocol.Network, descriptor protocol.Descriptor) error {
	for _, id := range network.ListNodes() {
		member := network.GetMember(id)
		if member.Key != descriptor.Key {
			continue
		}
		if id.Role != descriptor.Role || member != descriptor.Member {
			return fmt.Errorf("the network has %s as %+v, expected a %s as %+v", id, member, descriptor.Role, descriptor.Member)
		}
		if site := network.Sites[id]; site != descriptor.Site {
			return fmt.Errorf("the network has %s at site %q, expected %q", id, site, descriptor.Site)
		}
		return nil
	}
	return fmt.Errorf("the network has no node with the key of %q (%s)", descriptor.Name, descriptor.Key)
}
