package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kiwara.example/kiwara/internal/operator/audit"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	coresPerAuditJob   = 6
	maxAuditJobs       = 1024
	progressInterval   = 2 * time.Second
	followPollInterval = time.Second
)

// archiveAuditFlags selects an audit of the archive.
type archiveAuditFlags struct {
	Archive []string    `sep:"none" placeholder:"STORE" help:"A directory or a bucket's URL. Repeat it to fall back on another copy."`
	From    audit.Bound `placeholder:"BATCH|DATE|TIME" help:"The first batch, such as 1500, 2030-01-31 (UTC) or 2030-01-31T09:30:00Z. Default: 1."`
	To      audit.Bound `placeholder:"BATCH|DATE|TIME" help:"The last batch. A date includes that whole day, and a time the whole of its last digit. Default: the last archived batch."`
	Export  audit.Table `enum:",trades,transfers,orders,admin,holders" default:"" placeholder:"TABLE" help:"Print certified results as CSV, instead of recomputing them: trades, transfers, orders, admin (the log of the roles), or the holders of --asset at --to."`
	Asset   string      `placeholder:"SYMBOL" help:"The asset of --export holders."`
	Follow  string      `placeholder:"DIRECTORY" help:"Write --export to one file per archive segment in this directory, and wait for further ones. A later run continues there."`
	Jobs    int         `placeholder:"N" help:"Parallel replays, each of which needs a matcher's memory. Default: one per 6 cores."`
}

func (c *auditCommand) auditArchive(ctx context.Context, genesis *protocol.Genesis, network *protocol.Network) error {
	stores, err := objectstore.Open(network.ID.String(), c.Archive...)
	if err = cmp.Or(err, protocol.CheckRange("--jobs", c.Jobs, 0, maxAuditJobs)); err != nil {
		return err
	}
	archive := audit.Archive{Genesis: genesis, Network: network, Stores: &objectstore.Group{Stores: stores, OnFault: newStoreWarner()}}
	if c.Follow != "" {
		return c.followArchive(ctx, &archive)
	}
	batches, err := archive.SelectRange(c.From, c.To)
	if err != nil {
		return err
	}
	if c.Export == audit.Holders {
		supply, err := archive.ExportHolders(ctx, c.Asset, batches.LastBatch, os.Stdout)
		if err == nil {
			fmt.Fprintf(os.Stderr, "the balances after batch %d sum to the supply of %s\n", archive.FindRestoredBatch(batches.LastBatch), supply)
		}
		return err
	}
	if archive.OnBatch = startProgress(batches); c.Export != "" {
		return archive.Export(ctx, c.Export, batches, os.Stdout)
	}
	report, err := archive.AuditRange(ctx, batches, cmp.Or(c.Jobs, runtime.GOMAXPROCS(0)/coresPerAuditJob, 1))
	if err != nil {
		return err
	}
	return c.printReport(report, report.Findings)
}

func (c *auditCommand) followArchive(ctx context.Context, archive *audit.Archive) error {
	follower := &audit.Follower{
		Archive: archive, Table: c.Export, OutputDirectory: c.Follow, From: c.From, PollInterval: followPollInterval,
		OnFile:  func(path string) { fmt.Println(path) },
		OnRetry: func(err error) { fmt.Fprintf(os.Stderr, "warning: retrying, because %s\n", escapeText(err.Error())) },
	}
	return follower.Run(ctx)
}

// newStoreWarner returns the function that prints each distinct fault of one store to stderr, up to a limit.
func newStoreWarner() func(error) {
	const maxWarnings = 100
	var mutex sync.Mutex
	printed := map[string]bool{}
	return func(err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if text := escapeText(err.Error()); !printed[text] && len(printed) < maxWarnings {
			printed[text] = true
			fmt.Fprintf(os.Stderr, "warning: using another store, because %s\n", text)
		}
	}
}

// startProgress returns the function that counts a finished batch and prints the progress to stderr.
func startProgress(batches audit.Range) func() {
	var finishedCount atomic.Uint64
	// The rate excludes the time that the first snapshot takes to restore.
	getStartTime := sync.OnceValue(time.Now)
	totalCount, throttle := batches.LastBatch-batches.FirstBatch+1, &rate.Sometimes{Interval: progressInterval}
	fmt.Fprintf(os.Stderr, "reading batches %d to %d, starting at the preceding snapshot\n", batches.FirstBatch, batches.LastBatch)
	return func() {
		count, elapsed := finishedCount.Add(1), time.Since(getStartTime())
		if elapsed < progressInterval {
			return
		}
		throttle.Do(func() {
			batchTime := elapsed / time.Duration(count)
			fmt.Fprintf(os.Stderr, "%d of %d batches (%d%%), %.0f per second, %s left\n",
				count, totalCount, 100*count/totalCount, 1/batchTime.Seconds(), (batchTime * time.Duration(totalCount-count)).Round(time.Second))
		})
	}
}
