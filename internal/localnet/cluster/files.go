package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/setup"
)

const (
	logFileName        = "node.log"
	savedDirectoryName = "saved-data"
)

func (c *Cluster) createFiles() (err error) {
	err = errors.Join(
		c.createNodes(node.RoleMatcher, c.options.MatcherCount),
		c.createNodes(node.RoleLedger, c.options.LedgerCount),
		c.createNodes(node.RoleGateway, c.options.GatewayCount),
	)
	if err == nil {
		err = setup.SetOrderedMembers(&c.genesis, c.descriptors)
	}
	if err == nil {
		c.network, err = setup.WriteGenesis(c.options.Directory, &c.genesis)
	}
	if err == nil {
		err = c.createArchiveStores()
	}
	return err
}

func (c *Cluster) createNodes(role node.Role, count int) error {
	for index := range count {
		if err := c.createNode(node.ID{Role: role, Index: index}); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) createNode(id node.ID) error {
	options := setup.NodeOptions{
		Role: id.Role, Name: fmt.Sprintf("%s-%d", id.Role, id.Index),
		Config: config.Node{GenesisFile: filepath.Join("..", setup.GenesisFileName), Profiling: c.options.Profiling},
	}
	c.configureSite(id, &options)
	addresses := []*string{&options.Address, &options.Config.AdminListen}
	if id.Role == node.RoleGateway {
		addresses = append(addresses, &options.Config.BrowserListen)
	}
	if err := c.ports.assignAddresses(addresses); err != nil {
		return err
	}
	if err := c.configureArchive(id, &options.Config.Archive); err != nil {
		return err
	}
	if c.options.Configure != nil {
		c.options.Configure(id, &options.Config)
	}
	directory := filepath.Join(c.options.Directory, options.Name)
	descriptor, err := setup.CreateNode(directory, options)
	if err != nil {
		return err
	}
	c.descriptors = append(c.descriptors, *descriptor)
	c.nodeIDs = append(c.nodeIDs, id)
	c.nodes[id] = &localNode{
		id: id, executable: c.options.Executable, directory: directory, cpus: c.options.CPUs,
		environment: slices.Concat(os.Environ(), c.options.Environment[id.Role]), configuration: options.Config,
	}
	return nil
}

func (c *Cluster) configureSite(id node.ID, options *setup.NodeOptions) {
	if len(c.options.SiteRoundTripsMS) == 0 {
		return
	}
	site := id.Index % len(c.options.SiteRoundTripsMS)
	options.Site, options.Config.SiteDelaysMS = formatSite(site), map[string]float64{}
	for otherSite, roundTripMS := range c.options.SiteRoundTripsMS[site] {
		options.Config.SiteDelaysMS[formatSite(otherSite)] = roundTripMS / 2
	}
}

func formatSite(site int) string { return fmt.Sprintf("site-%d", site) }

// ListSiteNodes returns the nodes at one of the sites of Options.SiteRoundTripsMS.
func (c *Cluster) ListSiteNodes(site int) []node.ID {
	return slices.DeleteFunc(c.NodeIDs(), func(id node.ID) bool { return c.network.GetSite(id) != formatSite(site) })
}

// ListArchiveDirectories returns the default stores of Options.Archive.
func (c *Cluster) ListArchiveDirectories() []string {
	return []string{filepath.Join(c.options.Directory, "archive-0"), filepath.Join(c.options.Directory, "archive-1")}
}

func (c *Cluster) configureArchive(id node.ID, archive *config.Archive) (err error) {
	maxFaulty := (c.options.MatcherCount - 1) / 3
	if c.options.Archive == nil || id.Role == node.RoleGateway || (id.Role == node.RoleMatcher && id.Index > maxFaulty) {
		return nil
	}
	if *archive = *c.options.Archive; len(archive.Stores) == 0 {
		for _, directory := range c.ListArchiveDirectories() {
			archive.Stores, err = append(archive.Stores, filepath.Join("..", filepath.Base(directory))), errors.Join(err, os.MkdirAll(directory, 0o700))
		}
	}
	return err
}

// createArchiveStores runs `kiwara archive init` for the directories of Options.Archive.
func (c *Cluster) createArchiveStores() error {
	if c.options.Archive == nil {
		return nil
	}
	locations := c.options.Archive.Stores
	if len(locations) == 0 {
		locations = c.ListArchiveDirectories()
	}
	for _, location := range locations {
		if strings.Contains(location, "://") {
			continue
		}
		output, err := exec.Command(c.options.Executable, "archive", "init", location, "--network", c.NetworkPath()).CombinedOutput()
		if err != nil {
			return fmt.Errorf("create the store %s: %w: %s", location, err, output)
		}
	}
	return nil
}
