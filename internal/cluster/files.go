package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"kiwara.example/kiwara/internal/config"
	"kiwara.example/kiwara/internal/jsonfile"
	"kiwara.example/kiwara/internal/keyfile"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/signature"
)

const (
	genesisFileName    = "genesis.json"
	networkFileName    = "network.json"
	configFileName     = "config.json"
	keyFileName        = "node.key"
	logFileName        = "node.log"
	dataDirectoryName  = "data"
	savedDirectoryName = "saved-data"
)

// maxThreadsByRole caps GOMAXPROCS. Dozens of processes share the machine, and each would
// otherwise run a garbage collection worker and an idle scheduler thread on every CPU.
var maxThreadsByRole = map[node.Role]int{node.RoleMatcher: 8, node.RoleLedger: 2, node.RoleGateway: 4}

func (c *Cluster) createFiles() (err error) {
	if c.genesis.Matchers, err = c.createNodes(node.RoleMatcher, c.options.MatcherCount); err != nil {
		return err
	}
	if c.genesis.Ledgers, err = c.createNodes(node.RoleLedger, c.options.LedgerCount); err != nil {
		return err
	}
	if c.genesis.Gateways, err = c.createNodes(node.RoleGateway, c.options.GatewayCount); err != nil {
		return err
	}
	if c.network, err = c.genesis.NewNetwork(); err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	return errors.Join(jsonfile.Write(c.GenesisPath(), &c.genesis), jsonfile.Write(c.NetworkPath(), c.network.NetworkFile))
}

func (c *Cluster) createNodes(role node.Role, count int) ([]protocol.Member, error) {
	var members []protocol.Member
	for index := range count {
		member, err := c.createNode(node.ID{Role: role, Index: index})
		if err != nil {
			return nil, err
		}
		members = append(members, member)
	}
	return members, nil
}

func (c *Cluster) createNode(id node.ID) (protocol.Member, error) {
	key := signature.GeneratePrivateKey()
	member := protocol.Member{Name: fmt.Sprintf("%s-%d", id.Role, id.Index), Key: key.PublicKey()}
	local := &localNode{
		id:          id,
		executable:  c.options.Executable,
		directory:   filepath.Join(c.options.Directory, member.Name),
		environment: c.buildEnvironment(id.Role),
		configuration: config.Node{
			Version: config.Version, GenesisFile: filepath.Join("..", genesisFileName), KeyFile: keyFileName,
			DataDirectory: dataDirectoryName, Profiling: c.options.Profiling,
		},
	}
	addresses := []*string{&local.configuration.AdminListen, &member.Address}
	if id.Role == node.RoleGateway {
		addresses = []*string{&local.configuration.AdminListen, &member.ClientAddress, &local.configuration.BrowserListen}
	}
	if err := errors.Join(c.ports.assignAddresses(addresses), os.MkdirAll(local.directory, 0o700)); err != nil {
		return member, err
	}
	if c.options.Configure != nil {
		c.options.Configure(id, &local.configuration)
	}
	c.nodes[id], c.nodeIDs = local, append(c.nodeIDs, id)
	return member, errors.Join(
		keyfile.Write(local.getPath(keyFileName), key),
		jsonfile.Write(local.getPath(configFileName), local.configuration),
	)
}

func (c *Cluster) buildEnvironment(role node.Role) []string {
	threadLimit := fmt.Sprintf("GOMAXPROCS=%d", min(runtime.GOMAXPROCS(0), maxThreadsByRole[role]))
	return slices.Concat(os.Environ(), []string{threadLimit}, c.options.Environment[role])
}
