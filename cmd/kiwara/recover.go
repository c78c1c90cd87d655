package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"kiwara.example/kiwara/internal/daemon"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/node/datadir"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	planFileName          = "plan.json"
	recoveryAmendmentName = "amendment.json"
	maxPlanBytes          = 1 << 30
)

type recoverCommand struct {
	Plan    recoverPlanCommand    `cmd:"" help:"Collect what survives of a stopped network, and write an unsigned recovery plan."`
	Sign    recoverSignCommand    `cmd:"" help:"Add a matcher operator's signatures to a plan."`
	Install recoverInstallCommand `cmd:"" help:"Write a signed plan to one stopped node's data directory."`
}

type recoverPlanCommand struct {
	Output      string        `arg:"" name:"plan-directory" help:"The directory to create."`
	Directories []string      `arg:"" optional:"" name:"data-directory" type:"existingdir" help:"The surviving data directories of any stopped nodes, or copies of them."`
	Lost        disaster.Loss `required:"" enum:"matchers,ledger,everything" placeholder:"matchers|ledger|everything" help:"Whose disks are lost. Only 'everything' may lose settled batches."`
	Genesis     string        `required:"" placeholder:"FILE" help:"The network's genesis."`
	Amendments  []string      `name:"amendment" sep:"none" placeholder:"FILE" help:"The network's amendments, in order."`
	Archive     []string      `sep:"none" placeholder:"STORE" help:"A directory or a bucket's URL. Repeat it for every store."`
	StoppedAt   time.Time     `placeholder:"TIME" help:"A time since which no matcher has run, such as 2030-01-31T09:30:00Z. Default: now."`

	AcceptedAmendments []protocol.Hash `name:"accept-amendment" sep:"none" placeholder:"HEX" help:"The digest of an archived live amendment that nothing authenticates, and that you know the network to have adopted."`
	EarlierPlans       []string        `name:"earlier-plan" sep:"none" type:"existingdir" placeholder:"DIRECTORY" help:"The plan of an earlier recovery that lost records. Needed if no given ledger directory was installed from it."`
	LedgerChanges      []string        `name:"ledger-change" sep:"none" placeholder:"FILE" help:"A proposed amendment that moves shards or replaces a ledger key, to apply with the recovery. It needs no signature."`
	TrustEnvelopeKeys  bool            `help:"Recompute batches from the envelope keys of fewer than three matchers. One of them and a trader could then change a result."`
}

func (c *recoverPlanCommand) Run(ctx context.Context) (err error) {
	request := disaster.Request{Loss: c.Lost, StoppedAt: c.StoppedAt, OnBatch: newBatchProgress("read")}
	request.AcceptedAmendments, request.TrustsEnvelopeKeys = c.AcceptedAmendments, c.TrustEnvelopeKeys
	if c.StoppedAt.IsZero() {
		request.StoppedAt = time.Now().Truncate(time.Second).Add(time.Second)
	} else if time.Until(c.StoppedAt) > 24*time.Hour {
		return fmt.Errorf("--stopped-at is %s, which is more than a day from now", c.StoppedAt.Format(time.RFC3339))
	}
	if request.Genesis, request.Network, err = config.ReadGenesis(c.Genesis, c.Amendments...); err != nil {
		return err
	}
	for _, path := range c.LedgerChanges {
		proposal, err := readLiveAmendment(path)
		if err != nil {
			return err
		}
		request.LedgerChanges = append(request.LedgerChanges, proposal.Change)
	}
	if request.Stores, err = objectstore.Open(request.Network.ID.String(), c.Archive...); err != nil {
		return err
	}
	for _, directory := range c.EarlierPlans {
		plan, planErr := readPlan(directory, request.Network)
		files, filesErr := storage.OpenDirectory(directory)
		if err := errors.Join(planErr, filesErr); err != nil {
			return err
		}
		request.EarlierPlans = append(request.EarlierPlans, disaster.EarlierPlan{Plan: plan, Files: files})
	}
	for _, directory := range c.Directories {
		id, _, err := datadir.Find(directory, request.Network.ID)
		if err != nil {
			return err
		}
		source, lock, err := lockDataDirectory(directory, request.Network, id, protocol.PublicKey{}) // Find has seen the node's files.
		if err != nil {
			return err
		}
		defer lock.Close()
		reachedBatch, err := daemon.ReadReachedBatch(source.FS)
		if err != nil {
			return err
		}
		request.Sources, request.ReachedBatch = append(request.Sources, source), max(request.ReachedBatch, reachedBatch)
	}
	if err := os.Mkdir(c.Output, 0o700); err != nil {
		return err
	}
	report, err := c.writePlan(ctx, request)
	if err != nil {
		return errors.Join(err, os.RemoveAll(c.Output))
	}
	printRecoveryReport(request, report)
	return nil
}

func (c *recoverPlanCommand) writePlan(ctx context.Context, request disaster.Request) (*disaster.Report, error) {
	output, err := storage.OpenDirectory(c.Output)
	if err != nil {
		return nil, err
	}
	report, err := disaster.BuildPlan(ctx, request, output)
	if err != nil {
		return nil, err
	}
	return report, jsonfile.Write(filepath.Join(c.Output, planFileName), report.Plan)
}

// lockDataDirectory fails while the node runs.
func lockDataDirectory(path string, network *protocol.Network, id node.ID, initialKey protocol.PublicKey) (disaster.Source, io.Closer, error) {
	files, lock, err := datadir.Open(path, network.ID, id, initialKey)
	return disaster.Source{Node: id, FS: files}, lock, err
}

func newBatchProgress(verb string) func(batch uint64) {
	throttle := &rate.Sometimes{Interval: progressInterval}
	return func(batch uint64) {
		throttle.Do(func() { fmt.Fprintf(os.Stderr, "%s batch %d\n", verb, batch) })
	}
}

func printRecoveryReport(request disaster.Request, report *disaster.Report) {
	plan, lastTime, stoppedAt := report.Plan, time.UnixMilli(report.LastHeader.TimeMS).UTC(), request.StoppedAt.UTC().Format(time.RFC3339Nano)
	fmt.Fprintf(&stdout, "The last result is that of batch %d, at %s. The next is unavailable:\n", plan.LastBatch, lastTime.Format(time.RFC3339Nano))
	for line := range strings.Lines(report.EndReason.Error()) {
		fmt.Fprintln(&stdout, "  "+escapeText(strings.TrimSpace(line)))
	}
	if report.MissingBatch != 0 {
		fmt.Fprintf(&stdout, "MISSING: the archived records of batch %d, which no source has. Balances include it. "+
			"Add a store that has it; otherwise an empty ledger node starts from the newest archived snapshot.\n", report.MissingBatch)
	}
	if request.Loss != disaster.LostEverything {
		if report.HasPendingBatch {
			fmt.Fprintf(&stdout, "Batch %d and later ones may have settled, and are not in the plan. The matchers settle them again with the same results, "+
				"so start them with their data directories.\n", plan.LastBatch+1)
		} else if report.MissingBatch == 0 && len(plan.LostRecords) == 0 {
			fmt.Fprintln(&stdout, "No settled batch is missing, unless the directories are backups.")
		}
		if report.MissingVoterCount > 0 {
			fmt.Fprintf(&stdout, "The given vote logs are %d short of a quorum. If too few matchers vote after the start, set trust_vote_log on abstaining ones, "+
				"one at a time and on at most %[1]d. Keep the other matchers' directories: another plan without them can void a settled batch.\n", report.MissingVoterCount)
		}
	} else {
		fmt.Fprintf(&stdout, "MISSING: batch %d and every later one, with all orders, fills, transfers and key changes after %s and until the stop, at %s at the latest.\n",
			plan.LastBatch+1, lastTime.Format(time.RFC3339Nano), stoppedAt)
		if report.FinalizedBatch < plan.LastBatch {
			fmt.Fprintf(&stdout, "The archive does not show which live amendments were submitted after batch %d. Pass each one that is not listed below as --amendment.\n", report.FinalizedBatch)
		}
		if report.HighestSeenBatch > plan.LastBatch {
			fmt.Fprintf(&stdout, "The sources show that the network reached at least batch %d.\n", report.HighestSeenBatch)
		}
	}
	fmt.Fprintf(&stdout, "The ledger resumes with %s.\n", disaster.DescribeReplicas(report.ResumingReplicas))
	printPlan(request.Network, plan)
	fmt.Fprintf(&stdout, "The same sources and --stopped-at %s give the same digest.\n", stoppedAt)
}

func printPlan(network *protocol.Network, plan *disaster.Plan) {
	fmt.Fprintf(&stdout, "The plan restores batch %d, and certifies %d recomputed results.\n", plan.LastBatch, len(plan.Results))
	for _, lost := range plan.LostRecords {
		fmt.Fprintf(&stdout, "MISSING: the records of batches %d to %d, which no source has. The certified snapshot of batch %[2]d has their effects, "+
			"and no hash chain links it to the earlier batches. Add each source that may have them.\n", lost.FirstBatch, lost.LastBatch)
	}
	if len(plan.LostRecords) > 0 {
		fmt.Fprintln(&stdout, "Keep this plan's directory. Without an archive, a later recovery may need it as --earlier-plan.")
	}
	for _, marker := range plan.ReplacedMarkers {
		fmt.Fprintf(&stdout, "WARNING: snapshots/%s shows that a matcher has installed another plan. "+
			"Use this one only if no matcher has ever started with that one, and move away each directory that holds it.\n", marker)
	}
	if plan.Snapshot != nil {
		fmt.Fprintf(&stdout, "It skips batches %d to %d and closes every open order.\n", plan.LastBatch+1, plan.GetResumeBatch()-1)
	}
	for i := range plan.Amendments {
		fmt.Fprintln(&stdout, describeLiveAmendment(&plan.Amendments[i]))
		later := disaster.FindLaterReplacement(plan.Amendments, i)
		switch batch, replacesKey := plan.Amendments[i].EffectiveBatch, plan.Amendments[i].Change.Kind == protocol.ChangeTraderKey; {
		case later != nil && plan.Snapshot != nil && batch > plan.LastBatch:
			fmt.Fprintf(&stdout, "  Live amendment %d supersedes it.\n", later.Sequence)
		case replacesKey && batch > plan.LastBatch && batch < plan.GetResumeBatch():
			fmt.Fprintln(&stdout, "  Its batch is skipped, so it must be proposed again.")
		case !replacesKey && plan.Snapshot != nil && batch > plan.GetResumeBatch():
			fmt.Fprintf(&stdout, "  It takes effect early, in batch %d.\n", plan.GetResumeBatch())
			if kind := plan.Amendments[i].Change.Kind; kind == protocol.ChangeMember || kind == protocol.ChangePlacement {
				fmt.Fprintln(&stdout, "  Install the plan for each new key or node that it names, and start those processes.")
			}
		}
	}
	printReplacedKeys(network, plan)
	fmt.Fprintf(&stdout, "Plan digest: %s\nMissing signatures: %d\n", plan.ComputeDigest(network), plan.CountMissingSignatures(network))
}

func printReplacedKeys(network *protocol.Network, plan *disaster.Plan) {
	for _, line := range plan.DescribeReplacedKeys(network) {
		fmt.Fprintln(&stdout, "Replaced keys: "+line)
	}
}

func readPlan(directory string, network *protocol.Network) (*disaster.Plan, error) {
	plan, path := &disaster.Plan{}, filepath.Join(directory, planFileName)
	if err := jsonfile.Read(path, maxPlanBytes, plan); err != nil {
		return nil, err
	}
	if err := plan.Validate(network); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return plan, nil
}

type recoverSignCommand struct {
	Directory string        `arg:"" name:"plan-directory" type:"existingdir" help:"A directory with plan.json."`
	Network   string        `required:"" env:"KIWARA_NETWORK" placeholder:"FILE" help:"The network file."`
	Key       string        `required:"" placeholder:"FILE" help:"Your matcher's node.key."`
	Digest    protocol.Hash `required:"" placeholder:"HEX" help:"The plan digest that your own run of 'kiwara recover plan' printed."`
}

func (c *recoverSignCommand) Run() error {
	network, networkErr := config.ReadNetwork(c.Network)
	key, keyErr := keyfile.Read(c.Key)
	if err := errors.Join(networkErr, keyErr); err != nil {
		return err
	}
	plan, err := readPlan(c.Directory, network)
	if err != nil {
		return err
	}
	if digest := plan.ComputeDigest(network); digest != c.Digest {
		return fmt.Errorf("the plan digest is %s, but --digest is %s; nothing was signed", digest, c.Digest)
	}
	if err := plan.Sign(network, key); err != nil {
		return err
	}
	if printPlan(network, plan); plan.Snapshot != nil && plan.CountMissingSignatures(network) == 0 {
		err = writeAddedAmendments(c.Directory, network, plan)
	}
	return errors.Join(err, jsonfile.Write(filepath.Join(c.Directory, planFileName), plan))
}

// writeAddedAmendments writes the plan's recovery, and each other amendment that follows it or that network lacks.
func writeAddedAmendments(directory string, network *protocol.Network, plan *disaster.Plan) error {
	recovery := plan.GetRecovery()
	err := jsonfile.Write(filepath.Join(directory, recoveryAmendmentName), recovery)
	for _, amendment := range plan.Amendments[min(len(network.LiveAmendments()), int(recovery.Sequence)):] {
		if amendment.Sequence == recovery.Sequence {
			continue
		}
		err = errors.Join(err, jsonfile.Write(filepath.Join(directory, fmt.Sprintf("amendment-%d.json", amendment.Sequence)), &amendment))
	}
	return err
}

type recoverInstallCommand struct {
	Directory string `arg:"" name:"plan-directory" type:"existingdir" help:"The signed plan and its files."`
	Config    string `required:"" placeholder:"FILE" help:"The node's configuration."`
}

func (c *recoverInstallCommand) Run(ctx context.Context) error {
	configuration, err := config.ReadNode(c.Config)
	if err != nil {
		return err
	}
	genesis, network, id, err := daemon.Identify(configuration)
	if err != nil {
		return err
	}
	installation := disaster.Installation{Genesis: genesis, Network: network, IsPruning: configuration.Archive.RetainedBatches > 0, OnBatch: newBatchProgress("stored")}
	var planErr, filesErr, storesErr, keyErr error
	installation.Key, keyErr = keyfile.Read(configuration.KeyFile)
	installation.Plan, planErr = readPlan(c.Directory, network)
	installation.Files, filesErr = storage.OpenDirectory(c.Directory)
	installation.Stores, storesErr = objectstore.Open(network.ID.String(), configuration.Archive.Stores...)
	if err := errors.Join(planErr, filesErr, storesErr, keyErr); err != nil {
		return err
	}
	installation.ReceiptDirectories = []disaster.ReceiptDirectory{{Path: c.Directory, FS: installation.Files}}
	// The key's directory need not be accessible beyond that file.
	if files, err := storage.OpenDirectory(filepath.Dir(configuration.KeyFile)); err == nil {
		installation.ReceiptDirectories = append(installation.ReceiptDirectories, disaster.ReceiptDirectory{Path: filepath.Dir(configuration.KeyFile), FS: files})
	}
	var lock io.Closer
	initialKey := daemon.SelectInitialKey(genesis, id, installation.Key.PublicKey())
	if installation.Target, lock, err = lockDataDirectory(configuration.DataDirectory, network, id, initialKey); err != nil {
		return err
	}
	defer lock.Close()
	printReplacedKeys(network, installation.Plan)
	if err := installation.Install(ctx); err != nil {
		return fmt.Errorf("install on %s: %w", id, err)
	}
	if installation.MissingBatch != 0 {
		fmt.Fprintf(&stdout, "%s must fetch batch %d from another ledger node. Start those with the directories that the plan was built from.\n", id, installation.MissingBatch)
	}
	_, err = fmt.Printf("Installed on %s, which can be started.\n", id)
	return err
}
