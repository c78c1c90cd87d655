// Package setup creates the files with which independent operators form a network: each node's
// key, descriptor and configuration, and the genesis that is assembled from the descriptors.
package setup

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/node/datadir"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// The names of the files and directories that this package creates or configures.
const (
	KeyFileName        = "node.key"
	DescriptorFileName = "descriptor.json"
	ConfigFileName     = "config.json"
	DataDirectoryName  = "data"
	GenesisFileName    = "genesis.json"
	NetworkFileName    = "network.json"
)

// NodeOptions describes a new node.
type NodeOptions struct {
	Role node.Role
	Name string
	// Address is the published host:port: a gateway's for clients, another node's for its peers.
	Address string
	// Site is empty for the host of Address.
	Site string
	// Config is written with defaults for its version and its required paths.
	Config config.Node
}

// SetListeners takes the local addresses behind Address and of the admin listener. Role must be set.
func (o *NodeOptions) SetListeners(listen, adminListen string) {
	o.Config.Listen, o.Config.AdminListen = listen, adminListen
	if o.Role == node.RoleGateway {
		o.Config.Listen, o.Config.ClientListen = "", listen
	}
}

// CreateNode generates a key in directory, and writes the node's descriptor and configuration
// beside it. A matcher also gets its vote log, and a ledger node the record of its unused key. It replaces no file.
func CreateNode(directory string, options NodeOptions) (*protocol.Descriptor, error) {
	key, member := signature.GeneratePrivateKey(), protocol.Member{Name: options.Name}
	member.SetEndpoint(options.Role, options.Address)
	descriptor, err := protocol.NewDescriptor(options.Role, member, options.Site, key)
	if err != nil {
		return nil, err
	}
	if err := prepareDirectory(directory, KeyFileName, DescriptorFileName, ConfigFileName); err != nil {
		return nil, err
	}
	configuration := options.Config
	configuration.Version, configuration.KeyFile = config.Version, KeyFileName
	configuration.GenesisFile = cmp.Or(configuration.GenesisFile, GenesisFileName)
	configuration.DataDirectory = cmp.Or(configuration.DataDirectory, DataDirectoryName)
	if options.Role != node.RoleGateway {
		if err := createInitialFiles(directory, configuration.DataDirectory, options.Role, key.PublicKey()); err != nil {
			return nil, fmt.Errorf("create the initial files in data_directory %s: %w", configuration.DataDirectory, err)
		}
	}
	return descriptor, errors.Join(
		keyfile.Write(filepath.Join(directory, KeyFileName), key),
		jsonfile.Create(filepath.Join(directory, DescriptorFileName), descriptor),
		jsonfile.Create(filepath.Join(directory, ConfigFileName), configuration),
	)
}

// createInitialFiles records that key has never voted or announced a batch, which no later moment can establish.
func createInitialFiles(directory, dataDirectory string, role node.Role, key protocol.PublicKey) error {
	if !filepath.IsAbs(dataDirectory) {
		dataDirectory = filepath.Join(directory, dataDirectory)
	}
	files, err := datadir.Create(dataDirectory, key)
	if err != nil {
		return err
	}
	if role == node.RoleLedger {
		return witnessfile.RecordUnusedKey(files, key)
	}
	return store.CreateVoteLog(files, func(salt []byte) { rand.Read(salt) })
}

// prepareDirectory creates directory if necessary, and fails if it holds one of fileNames.
func prepareDirectory(directory string, fileNames ...string) error {
	for _, name := range fileNames {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return fmt.Errorf("%s: %w", filepath.Join(directory, name), os.ErrExist)
		}
	}
	return storage.CreateDirectories(directory, 0o755)
}
