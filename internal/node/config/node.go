// Package config reads and writes the files that configure a node or describe a network.
package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"

	"kiwara.example/kiwara/internal/protocol"
)

// Version is the format version of a node's configuration file.
const Version = 1

// maxNodeFileBytes bounds a configuration, descriptor or amendment file.
const maxNodeFileBytes = 1 << 20

const maxReservedHeapMiB = 1 << 20

// Node is the configuration file of one node. Relative paths start at the file's directory.
// The node's role and index are those of its key in the genesis.
type Node struct {
	Version       int    `json:"version"`
	GenesisFile   string `json:"genesis_file"`
	KeyFile       string `json:"key_file"`
	DataDirectory string `json:"data_directory"`
	// AmendmentFiles lists every amendment of the network, in order.
	AmendmentFiles []string `json:"amendment_files,omitempty"`

	// Listen is where other nodes connect. It defaults to the port of the node's address on loopback.
	Listen string `json:"listen,omitempty"`
	// AdminListen, if set, serves health, readiness, status and metrics without authentication.
	AdminListen string `json:"admin_listen,omitempty"`
	// Profiling adds /debug/pprof to AdminListen. It is off by default because profiles expose
	// process internals and cost CPU; turn it on to investigate performance.
	Profiling bool       `json:"profiling,omitempty"`
	LogLevel  slog.Level `json:"log_level,omitempty"`

	// TrustVoteLog is matcher.Config.TrustVoteLog.
	TrustVoteLog bool `json:"trust_vote_log,omitempty"`
	// AcceptLateAmendments lets the node load an amendment whose effective batch it has passed.
	// That is safe only if the matchers loaded it in time (journal/governance.md).
	AcceptLateAmendments bool `json:"accept_late_amendments,omitempty"`
	// ReservedHeapMiB, if not 0, replaces the minimum heap size that package sizing chooses.
	ReservedHeapMiB int64 `json:"reserved_heap_mib,omitempty"`
	// Archive is off by default, because it needs storage outside the network. Turn it on for every ledger node
	// and at least f + 1 matchers to bound the disks and to audit any batch (journal/archive.md).
	Archive Archive `json:"archive,omitzero"`

	// SiteDelaysMS delays the messages to the nodes of each named site. Only a test network accepts it.
	SiteDelaysMS map[string]float64 `json:"site_delays_ms,omitempty"`

	// ClientListen is where a gateway serves the client API under its own key. It defaults to the
	// port of the gateway's client address on loopback.
	ClientListen string `json:"client_listen,omitempty"`
	// BrowserListen, if set, is where a gateway serves the console and the client API to browsers.
	// Beyond loopback it requires BrowserCertificateFile and BrowserKeyFile, in PEM format.
	BrowserListen          string `json:"browser_listen,omitempty"`
	BrowserCertificateFile string `json:"browser_certificate_file,omitempty"`
	BrowserKeyFile         string `json:"browser_key_file,omitempty"`
	// ConfiguredStorePaths maps each of Archive.Stores that ReadNode has resolved to its relative path in the file.
	ConfiguredStorePaths map[string]string `json:"-"`
}

// ReadNode reads and validates the configuration file at path, and resolves its relative paths.
func ReadNode(path string) (*Node, error) {
	var node Node
	if err := readJSONFile("a node configuration", path, maxNodeFileBytes, &node); err != nil {
		return nil, err
	}
	if err := node.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	fields := []*string{&node.GenesisFile, &node.KeyFile, &node.DataDirectory, &node.BrowserCertificateFile, &node.BrowserKeyFile}
	for i := range node.AmendmentFiles {
		fields = append(fields, &node.AmendmentFiles[i])
	}
	for i, store := range node.Archive.Stores {
		if isURL := strings.Contains(store, "://"); !isURL && store != "" && !filepath.IsAbs(store) {
			if node.ConfiguredStorePaths == nil {
				node.ConfiguredStorePaths = map[string]string{}
			}
			node.Archive.Stores[i] = filepath.Join(filepath.Dir(path), store)
			node.ConfiguredStorePaths[node.Archive.Stores[i]] = store
		}
	}
	for _, field := range fields {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	return &node, nil
}

func (n *Node) validate() error {
	return errors.Join(
		protocol.CheckRange("version", n.Version, 1, Version),
		requireField("genesis_file", n.GenesisFile),
		requireField("key_file", n.KeyFile),
		requireField("data_directory", n.DataDirectory),
		n.validateBrowserListener(),
		n.Archive.Validate(),
		protocol.CheckRange("reserved_heap_mib", n.ReservedHeapMiB, 0, maxReservedHeapMiB),
	)
}

func (n *Node) validateBrowserListener() error {
	if (n.BrowserCertificateFile == "") != (n.BrowserKeyFile == "") {
		return errors.New("browser_certificate_file and browser_key_file must be set together")
	}
	if n.BrowserListen != "" && n.BrowserCertificateFile == "" && !IsLoopback(n.BrowserListen) {
		return fmt.Errorf("browser_listen %q is not a loopback host:port, so it requires browser_certificate_file", n.BrowserListen)
	}
	return nil
}

func requireField(field, value string) error {
	if value == "" {
		return fmt.Errorf("%s is required", field)
	}
	return nil
}

// IsLoopback reports whether address is a host:port that only this machine can reach.
func IsLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && (host == "localhost" || net.ParseIP(host).IsLoopback())
}
