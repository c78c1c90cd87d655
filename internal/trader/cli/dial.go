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
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// catchUpTimeout is how long a gateway may be behind the previous command before the next gateway is tried.
	catchUpTimeout      = time.Second
	catchUpPollInterval = 10 * time.Millisecond
	// cutRefreshInterval bounds the age of the stored cut, which the SDK alone refreshes only after 30 s on a busy stream.
	cutRefreshInterval = time.Second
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
	config := client.Config{Network: network, Traders: traders, OnConnection: func(gateway int, err error) {
		if errors.Is(err, syscall.ECONNREFUSED) {
			firstRefusal.Do(func() {
				reportProgress("gateway %d refuses connections; trying every gateway for up to %s", gateway, f.Timeout)
			})
		}
	}}
	if sdk, err = dialFromBatch(ctx, config, store, seenBatch); err != nil {
		return nil, nil, err
	}
	go refreshCertifiedCut(sdk)
	var storedBatch uint64
	storeBatch := func() {
		if batch := sdk.SettledBatch(); storeErr == nil && batch > storedBatch {
			storedBatch, storeErr = batch, store.writeBatch(batch, getCertifiedCut(sdk))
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

// progressSource is the part of client.Client that refreshCertifiedCut uses.
type progressSource interface {
	Done() <-chan struct{}
	SettledBatch() uint64
	GetCertifiedCut() (batch uint64, timeMS int64)
	GetProgress(context.Context) (*kiwarav1.Progress, error)
}

// refreshCertifiedCut keeps the certified cut close to the settled batch until sdk stops. discardEarlierRun cannot
// detect a new run of the network whose cut lies between the two.
func refreshCertifiedCut(sdk progressSource) {
	for {
		select {
		case <-time.After(cutRefreshInterval):
		case <-sdk.Done():
			return
		}
		if cutBatch, _ := sdk.GetCertifiedCut(); cutBatch < sdk.SettledBatch() {
			_, _ = sdk.GetProgress(context.Background()) // It returns when sdk stops. The next iteration retries a failure.
		}
	}
}

// dialFromBatch tries the gateways in turn until one has settled minBatch.
func dialFromBatch(ctx context.Context, config client.Config, store seenBatchStore, minBatch uint64) (*client.Client, error) {
	for {
		sdk, err := client.Dial(ctx, config)
		if err != nil {
			return nil, err
		}
		if minBatch != 0 && store.discardEarlierRun(minBatch, getCertifiedCut(sdk)) {
			minBatch = 0
		}
		if err := sdk.Network().CheckNotLost(minBatch); err != nil {
			reportProgress("warning: discard what earlier commands showed after the restored batch, because %v", err)
			minBatch = 0
		}
		if waitForBatch(ctx, sdk, minBatch) {
			return sdk, nil
		}
		sdk.Close()
		if ctx.Err() != nil {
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
	for delay := time.Duration(0); sdk.SettledBatch() < batch; delay = catchUpPollInterval {
		time.Sleep(delay)
		if _, err := sdk.GetProgress(ctx); err != nil {
			return false
		}
	}
	return true
}
