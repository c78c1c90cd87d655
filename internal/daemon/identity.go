package daemon

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/platform/pinnedtls"
	"kiwara.example/kiwara/internal/protocol"
)

const otherProcessTimeout = 3 * time.Second

// identity is a node's network and its position in it.
type identity struct {
	genesis *protocol.Genesis
	network *protocol.Network
	key     *signature.PrivateKey
	id      node.ID
	member  protocol.Member
	// writeGenesisCache needs the data directory to be locked.
	writeGenesisCache func() error
}

// Identify returns the network of a configuration, and the node that has its key.
func Identify(configuration *config.Node) (*protocol.Genesis, *protocol.Network, node.ID, error) {
	found, err := readIdentity(configuration)
	if err != nil {
		return nil, nil, node.ID{}, err
	}
	return found.genesis, found.network, found.id, nil
}

func loadIdentity(configuration *config.Node, role node.Role) (*identity, error) {
	found, err := readIdentity(configuration)
	if err == nil && found.id.Role != role {
		return nil, fmt.Errorf("key_file %s belongs to %s, expected the key of a %s", configuration.KeyFile, found.id, role)
	}
	return found, err
}

func readIdentity(configuration *config.Node) (*identity, error) {
	key, err := keyfile.Read(configuration.KeyFile)
	if err != nil {
		return nil, err
	}
	cached, err := config.ReadCachedGenesis(configuration.GenesisFile, filepath.Join(configuration.DataDirectory, "genesis.cache"))
	if err != nil {
		return nil, err
	}
	network, err := config.ApplyAmendmentFiles(cached.Network, configuration.AmendmentFiles)
	if err != nil {
		return nil, err
	}
	id, member, found := findMember(network, key.PublicKey())
	if !found {
		return nil, fmt.Errorf("key_file %s: public key %s is not a member of network %q (%s); amendment_files must list the amendment that added it, if any, "+
			"with the confirmations that 'kiwara amendment submit --wait' adds",
			configuration.KeyFile, key.PublicKey(), network.Name, network.ID)
	}
	return &identity{cached.Genesis, network, key, id, member, cached.WriteCache}, nil
}

// findMember returns the latest member that has key, which an amendment may be about to replace.
func findMember(network *protocol.Network, key protocol.PublicKey) (node.ID, protocol.Member, bool) {
	for _, id := range network.ListKnownNodes() {
		for _, member := range slices.Backward(network.ListMembersSince(id, 0)) {
			if member.Key == key {
				return id, member, true
			}
		}
	}
	return node.ID{}, protocol.Member{}, false
}

// checkOtherProcess refuses to start a moved node beside the process that it replaces. Its peers could not tell the two apart.
func (d *daemon) checkOtherProcess() error {
	var addresses []string
	for _, member := range d.network.ListMembersSince(d.id, d.highestBatch.Load()) {
		if address := cmp.Or(member.Address, member.ClientAddress); member.Key == d.member.Key && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	if len(addresses) < 2 {
		return nil
	}
	for _, address := range addresses {
		if connection, err := tls.DialWithDialer(&net.Dialer{Timeout: otherProcessTimeout}, "tcp", address, pinnedtls.NewClientConfig(d.member.Key)); err == nil {
			connection.Close()
			return fmt.Errorf("another process with the key of %s runs at %s; stop it before this one starts", d.id, address)
		}
	}
	return nil
}
