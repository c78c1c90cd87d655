package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/setup"
)

type statusCommand struct {
	Targets []string      `arg:"" help:"Each is an admin listener's HOST:PORT, a node's configuration file or directory, or a directory of node directories."`
	All     bool          `help:"Report on every node of the network. The only target asks them through its links."`
	Timeout time.Duration `default:"3s" help:"How long to wait for a node's response."`
	JSON    bool          `help:"Print JSON, with each role's details and the reason for each disconnected peer."`
}

// statusReport is one node's status, or the error in requesting it.
type statusReport struct {
	Target  string `json:"target"`
	Address string `json:"admin_address,omitempty"`
	// Relay is that of survey.Answer.
	Relay *node.ID `json:"relay,omitempty"`
	Error string   `json:"error,omitempty"`
	*admin.Status
	// storeLocations are those of Target, if it is a configuration file.
	storeLocations []string
}

func (c *statusCommand) Run(ctx context.Context) error {
	reports, err := c.fetchReports(ctx)
	if err != nil {
		return err
	}
	if err := c.printReports(reports); err != nil {
		return err
	}
	totalCount := len(reports)
	if failedCount := len(slices.DeleteFunc(reports, (*statusReport).isReady)); failedCount > 0 {
		return fmt.Errorf("%d of %d nodes are not ready", failedCount, totalCount)
	}
	return nil
}

func (c *statusCommand) fetchReports(ctx context.Context) ([]*statusReport, error) {
	if !c.All {
		return fetchStatusReports(ctx, c.Targets, c.Timeout)
	}
	sources, err := resolveStatusTargets(c.Targets)
	if err != nil {
		return nil, err
	}
	if len(sources) != 1 {
		return nil, fmt.Errorf("--all has %d nodes as targets, expected one", len(sources))
	}
	return fetchNetworkReports(ctx, sources[0], c.Timeout), nil
}

func resolveStatusTargets(targets []string) (reports []*statusReport, err error) {
	for _, target := range targets {
		resolved, err := resolveStatusTarget(target)
		if err != nil {
			return nil, err
		}
		reports = append(reports, resolved...)
	}
	return reports, nil
}

func fetchStatusReports(ctx context.Context, targets []string, timeout time.Duration) ([]*statusReport, error) {
	reports, err := resolveStatusTargets(targets)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var group sync.WaitGroup
	for _, report := range reports {
		group.Go(func() { report.fetchStatus(ctx) })
	}
	group.Wait()
	return sortStatusReports(reports), nil
}

func sortStatusReports(reports []*statusReport) []*statusReport {
	slices.SortStableFunc(reports, compareStatusReports)
	return reports
}

func resolveStatusTarget(target string) ([]*statusReport, error) {
	if _, err := os.Stat(target); err != nil && strings.Contains(target, ":") {
		return []*statusReport{{Target: target, Address: target}}, nil
	}
	paths, err := resolveConfigFiles(target)
	if err != nil {
		return nil, err
	}
	var reports []*statusReport
	for _, path := range paths {
		configuration, err := config.ReadNode(path)
		if err != nil {
			return nil, err
		}
		if configuration.AdminListen == "" {
			return nil, fmt.Errorf("%s: admin_listen is not set, so the node reports no status", path)
		}
		reports = append(reports, &statusReport{Target: path, Address: configuration.AdminListen, storeLocations: configuration.Archive.Stores})
	}
	return reports, nil
}

// resolveConfigFiles returns target, or the configuration files in it and its subdirectories.
func resolveConfigFiles(target string) ([]string, error) {
	if info, err := os.Stat(target); err != nil || !info.IsDir() {
		return []string{target}, err
	}
	paths := findConfigFiles(target)
	if len(paths) == 0 {
		return nil, fmt.Errorf("directory %s and its subdirectories hold no %s", target, setup.ConfigFileName)
	}
	return paths, nil
}

func findConfigFiles(directory string) (paths []string) {
	for _, pattern := range []string{setup.ConfigFileName, "*/" + setup.ConfigFileName} {
		names, _ := fs.Glob(os.DirFS(directory), pattern) // The patterns are valid.
		for _, name := range names {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths
}

func (r *statusReport) fetchStatus(ctx context.Context) {
	if status, err := admin.NewClient(r.Address).GetStatus(ctx); err != nil {
		r.Error = err.Error()
	} else {
		r.Status = &status
	}
}

func (r *statusReport) isReady() bool { return r.Status != nil && r.Ready }

// getProcessID returns Node with the key generation that a ledger node reports.
func (r *statusReport) getProcessID() node.ID {
	var details struct {
		Generation uint32 `json:"generation"`
	}
	_ = json.Unmarshal(r.Details, &details) // A node without details has generation 0.
	return r.Node.WithGeneration(details.Generation)
}

// compareStatusReports orders by role, index and key generation, with unreachable nodes last.
func compareStatusReports(left, right *statusReport) int {
	if left.Status == nil || right.Status == nil {
		return cmp.Compare(left.Error, right.Error)
	}
	return left.getProcessID().Compare(right.getProcessID())
}

func (c *statusCommand) printReports(reports []*statusReport) error {
	if c.JSON {
		return printJSON(reports)
	}
	table := newTableWriter()
	fmt.Fprintln(table, "NODE\tNAME\tNETWORK\tBATCH\tPEERS\tUPTIME\tSTATE")
	for _, report := range reports {
		if report.Status == nil {
			fmt.Fprintf(table, "-\t-\t-\t-\t-\t-\t%s is unreachable: %s\n", report.Target, report.Error)
			continue
		}
		fmt.Fprintf(table, "%s\t%s\t%.8s\t%d\t%d/%d\t%s\t%s\n", report.getProcessID().Describe(), escapeText(report.Name), report.Network, report.Batch,
			report.PeerCount-len(report.DisconnectedPeers), report.PeerCount, time.Duration(report.UptimeSeconds)*time.Second, describeState(report.Status)+describeRelay(report))
	}
	fmt.Fprint(table, describeCurrentSiteLosses(reports), describeOutdatedRules(reports))
	return table.Flush()
}

func describeRelay(report *statusReport) string {
	if report.Relay == nil {
		return ""
	}
	return ", as " + report.Relay.String() + " reports"
}

// describeOutdatedRules returns a paragraph if the rules at the highest reported batch are not the newest, and otherwise "".
func describeOutdatedRules(reports []*statusReport) string {
	var newest admin.Status
	for _, report := range reports {
		if report.Status != nil && report.Batch >= newest.Batch {
			newest = *report.Status
		}
	}
	if newest.RulesVersion >= newest.LatestRulesVersion {
		return ""
	}
	return fmt.Sprintf("\nThe network runs rules %d, and lacks the fixes and operations of rules %d until an amendment sets rules_version=%[2]d.\n",
		newest.RulesVersion, newest.LatestRulesVersion)
}

func describeState(status *admin.Status) string {
	state := "ready"
	if !status.Ready {
		state = "not ready: " + escapeText(status.Reason)
	}
	if status.UpgradeRequired != "" {
		state += "; " + escapeText(status.UpgradeRequired)
	}
	if status.PreviousFailure != "" {
		state += "; restarted after: " + escapeText(status.PreviousFailure)
	}
	var suspended []string
	for peer := range status.SuspendedPeers {
		suspended = append(suspended, peer.String())
	}
	if len(suspended) > 0 {
		slices.Sort(suspended)
		state += "; has suspended " + strings.Join(suspended, ", ")
	}
	var details struct {
		Archive  archiving.Status   `json:"archive"`
		Evidence []certify.Evidence `json:"evidence"`
	}
	if json.Unmarshal(status.Details, &details) != nil {
		return state
	}
	if details.Archive.Error != "" {
		state += "; archiving fails: " + escapeText(details.Archive.Error)
	}
	var accused []string
	for _, evidence := range details.Evidence {
		accused = append(accused, evidence.Node.String())
	}
	if len(accused) > 0 {
		slices.Sort(accused)
		state += "; holds evidence against " + strings.Join(slices.Compact(accused), ", ")
	}
	return state
}
