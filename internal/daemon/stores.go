package daemon

import (
	"context"
	"time"

	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/node/eventloop"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// findPriorUse assumes that each ledger node that has run before has archived, because that leaves no trace in its data directory.
func (d *daemon) findPriorUse() objectstore.PriorUse {
	switch {
	case d.isFirstStart:
		return objectstore.EmptyDataDirectory
	case d.id.Role == node.RoleMatcher && !inputarchive.MayHaveSpool(d.fileSystem):
		return objectstore.NeverArchived
	}
	return objectstore.MayHaveArchived
}

func (d *daemon) openArchiveStores() ([]objectstore.Store, error) {
	stores, err := objectstore.OpenForNode(d.fileSystem, d.findPriorUse(), d.network.ID.String(), d.configuration.ConfiguredStorePaths, d.configuration.Archive.Stores...)
	if len(stores) > 0 {
		for _, name := range []string{"archive_errors", "archive_unusable_copies", "archive_dropped_objects"} {
			d.environment.Metrics().AddCounter(name, 0)
		}
		d.services = append(d.services, func(ctx context.Context) error { return d.resolveFirstStart(ctx, stores) })
	}
	return stores, err
}

// RecordExistingStores keeps the node with dataDirectory from taking one of its configured stores for a new one.
func RecordExistingStores(configuration *config.Node, network *protocol.Network, dataDirectory storage.FS) error {
	_, err := objectstore.OpenForNode(dataDirectory, objectstore.MayHaveArchived, network.ID.String(), configuration.ConfiguredStorePaths, configuration.Archive.Stores...)
	return err
}

// classifyNetworkAge reports whether the network has started at about the same time as a node that has run for uptime. No network
// cuts batches faster than its interval, and it may have cut max_unsettled_batches while it waited for the node.
func classifyNetworkAge(parameters *protocol.Parameters, status node.Status, uptime time.Duration) (isNew, isKnown bool) {
	const roundingBatches = 2
	if status.Batch > uint64(uptime/parameters.BatchInterval())+parameters.MaxUnsettledBatches+roundingBatches {
		return false, true
	}
	isCurrent := status.Ready && status.Batch > 0
	return isCurrent, isCurrent
}

// resolveFirstStart waits until the node knows the network's age, and passes that to its stores.
func (d *daemon) resolveFirstStart(ctx context.Context, stores []objectstore.Store) error {
	var isNew, isKnown bool
	for ticks := time.Tick(min(d.network.Parameters.BatchInterval(), time.Second)); !isKnown; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		status, err := eventloop.Call(ctx, d.loop, func() node.Status { return d.core.Status() })
		if err != nil {
			return err
		}
		status.Batch = max(status.Batch, d.highestBatch.Load())
		isNew, isKnown = classifyNetworkAge(&d.network.Parameters, status, d.loop.Now())
	}
	// A store that does not answer must not delay the shutdown.
	done := make(chan error, 1)
	go func() { done <- objectstore.ResolveFirstStart(stores, isNew) }()
	select {
	case <-ctx.Done():
	case err := <-done:
		if err != nil {
			d.logger.Warn("marking the new stores failed", "error", err)
		}
	}
	return nil
}
