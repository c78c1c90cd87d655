package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"kiwara.example/kiwara/internal/daemon"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/node/datadir"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/platform/jsonfile"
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
	Install recoverInstallCommand `cmd:"" help:"Write a signed plan to stopped nodes' data directories."`
	Status  recoverStatusCommand  `cmd:"" help:"Say what a recovery still lacks, and from whom. Fails until every node is back in service."`
}

type recoverPlanCommand struct {
	Output      string        `arg:"" name:"plan-directory" help:"The directory to create or, with --sign, another operator's plan."`
	Directories []string      `arg:"" optional:"" name:"data-directory" type:"existingdir" help:"The surviving data directories of any stopped nodes, or copies of them."`
	Lost        disaster.Loss `required:"" enum:"matchers,ledger,everything" placeholder:"matchers|ledger|everything" help:"Whose disks are lost. Only 'everything' may lose settled batches."`
	Genesis     string        `required:"" placeholder:"FILE" help:"The network's genesis."`
	Amendments  []string      `name:"amendment" sep:"none" placeholder:"FILE" help:"The network's amendments, in order."`
	Archive     []string      `sep:"none" placeholder:"STORE" help:"A directory or a bucket's URL. Repeat it for every store."`
	StoppedAt   time.Time     `placeholder:"TIME" help:"A time since which no matcher has run, such as 2030-01-31T09:30:00Z. Default: now."`
	Sign        string        `placeholder:"KEY_FILE" help:"Sign with your matcher's node.key. An existing plan is signed only if your sources give the same one."`

	AcceptedAmendments  []protocol.Hash `name:"accept-amendment" sep:"none" placeholder:"HEX" help:"The digest of an archived live amendment that nothing authenticates, and that you know the network to have adopted."`
	AcceptedLostRecords []string        `name:"accept-lost-records" placeholder:"FIRST-LAST" help:"The exact ranges of batches whose records no source has, as the planner's refusal names them."`
	AbandonedPlans      []string        `name:"abandoned-plan" sep:"none" placeholder:"MARKER" help:"The marker of an installed plan with which no matcher has ever started, as the planner's refusal names it."`
	LostArchive         bool            `help:"The nodes had an archive, and no store of it survives."`
	EarlierPlans        []string        `name:"earlier-plan" sep:"none" type:"existingdir" placeholder:"DIRECTORY" help:"The plan of an earlier recovery that lost records. Needed if no given ledger directory was installed from it."`
	LedgerChanges       []string        `name:"ledger-change" sep:"none" placeholder:"FILE" help:"A proposed amendment that moves shards or replaces a ledger key, to apply with the recovery. It needs no signature."`
	TrustEnvelopeKeys   bool            `help:"Recompute batches from the envelope keys of fewer than three matchers. One of them and a trader could then change a result."`
}

func (c *recoverPlanCommand) Run(ctx context.Context) (err error) {
	_, statErr := os.Stat(c.Output)
	isCheck := c.Sign != "" && statErr == nil
	if isCheck && c.StoppedAt.IsZero() {
		return fmt.Errorf("%s exists, so pass the --stopped-at with which it was built", c.Output)
	}
	request := disaster.Request{Loss: c.Lost, StoppedAt: c.StoppedAt, OnBatch: newBatchProgress("read")}
	request.AcceptedAmendments, request.TrustsEnvelopeKeys = c.AcceptedAmendments, c.TrustEnvelopeKeys
	request.AcceptedLostRecords, request.AbandonedPlans, request.IsArchiveLost = c.AcceptedLostRecords, c.AbandonedPlans, c.LostArchive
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
	givenNetwork := request.Network.Clone()
	report, err := c.buildPlan(ctx, request, isCheck)
	if err != nil {
		return err
	}
	printRecoveryReport(request, report)
	if c.Sign != "" {
		return signPlan(c.Output, givenNetwork, c.Sign, report.Plan.ComputeDigest(request.Network))
	}
	printPlan(request.Network, report.Plan)
	return nil
}

// buildPlan keeps the plan's files in c.Output, unless isCheck.
func (c *recoverPlanCommand) buildPlan(ctx context.Context, request disaster.Request, isCheck bool) (*disaster.Report, error) {
	directory := c.Output
	if isCheck {
		directory = filepath.Clean(c.Output) + "-check-" + rand.Text()
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	report, err := writePlan(ctx, request, directory)
	if err != nil || isCheck {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	return report, err
}

func writePlan(ctx context.Context, request disaster.Request, directory string) (*disaster.Report, error) {
	output, err := storage.OpenDirectory(directory)
	if err != nil {
		return nil, err
	}
	report, err := disaster.BuildPlan(ctx, request, output)
	if err != nil {
		return nil, err
	}
	return report, jsonfile.Write(filepath.Join(directory, planFileName), report.Plan)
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
