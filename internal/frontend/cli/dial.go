package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/backoff"
)

// catchUpTimeout is how long a gateway may be behind the previous command before the next gateway is tried.
const catchUpTimeout = time.Second

var (
	// catchUpBackoff spaces the polls of a gateway that is behind, and redialBackoff the clients that find one.
	catchUpBackoff = backoff.Policy{Initial: 10 * time.Millisecond, Max: 160 * time.Millisecond}
	redialBackoff  = backoff.Policy{Initial: 25 * time.Millisecond, Max: time.Second}
)

// dialGateway returns a client whose reads are not older than those of the user's earlier commands. Each write
// to stdout, and closeClient, extend that to the later commands.
func (f *publicFlags) dialGateway(ctx context.Context, traders []client.Trader) (sdk *client.Client, closeClient func(), err error) {
	network, err := client.ReadNetwork(f.Network)
	if err != nil {
		return nil, nil, err
	}
	var seenBatch uint64
	store, storeErr := openSeenBatchStore(f.Network, network)
	if storeErr == nil {
		seenBatch, storeErr = store.readBatch()
	}
	var firstRefusal sync.Once
	config := client.Config{Network: network, Traders: traders, HoldsDuringOverload: true, ImmediateAcknowledgments: true, OnConnection: func(gateway int, err error) {
		if errors.Is(err, syscall.ECONNREFUSED) {
			firstRefusal.Do(func() {
				reportProgress("gateway %d refuses connections; trying every gateway for up to %s", gateway, f.Timeout)
			})
		}
	}}
	if sdk, err = dialFromBatch(ctx, config, store, seenBatch); err != nil {
		return nil, nil, err
	}
	var storedBatch uint64
	storeBatch := func() {
		if batch := sdk.SettledBatch(); storeErr == nil && batch > storedBatch {
			storedBatch, storeErr = batch, store.writeBatch(batch, sdk.GetSeenCut())
		}
	}
	f.beforeWrite = storeBatch
	return sdk, func() {
		sdk.Close()
		storeBatch()
		if storeErr != nil {
			reportProgress("warning: the next command may read an older batch than this one: %v", storeErr)
		}
	}, nil
}

// dialFromBatch tries the gateways in turn until one has settled minBatch.
func dialFromBatch(ctx context.Context, config client.Config, store seenBatchStore, minBatch uint64) (*client.Client, error) {
	config.SeenCut = store.readCut(minBatch)
	for retryCount := 0; ; retryCount++ {
		sdk, err := client.Dial(ctx, config)
		isContradicted := client.IsBatchLost(err) && config.SeenCut.Batch != 0
		switch {
		case isContradicted && config.Network.Parameters.TestNetwork:
			// A test network may be created again with the same ID.
			reportProgress("warning: the test network has changed since the previous command: %v", err)
			store.removeBatchesBelow(minBatch + 1)
			config.SeenCut, minBatch = client.SeenCut{}, 0
			continue
		case isContradicted:
			return nil, fmt.Errorf("%w. Check what earlier commands showed, and then remove %s to continue", err, store.directory)
		case err != nil:
			return nil, err
		}
		if err := sdk.Network().CheckNotLost(minBatch); err != nil {
			reportProgress("warning: discard what earlier commands showed after the restored batch, because %v", err)
			minBatch = 0
		}
		if waitForBatch(ctx, sdk, minBatch) {
			return sdk, nil
		}
		sdk.Close()
		if redialBackoff.Wait(ctx, retryCount) != nil {
			return nil, fmt.Errorf("an earlier command saw batch %d, and no gateway has reached it: %w", minBatch, ctx.Err())
		}
		if config.Gateways == nil {
			config.Gateways = rand.Perm(config.Network.CountGateways())
		}
		config.Gateways = slices.Concat(config.Gateways[1:], config.Gateways[:1])
	}
}

// waitForBatch reports whether the gateway has settled batch within catchUpTimeout.
func waitForBatch(ctx context.Context, sdk *client.Client, batch uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for retryCount := 0; sdk.SettledBatch() < batch; retryCount++ {
		_, err := sdk.GetProgress(ctx)
		if err != nil || sdk.SettledBatch() < batch && catchUpBackoff.Wait(ctx, retryCount) != nil {
			return false
		}
	}
	return true
}
