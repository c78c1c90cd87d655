package promisecheck

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"

	"kiwara.example/kiwara/internal/node"
)

const (
	// changesScenario submits topologyChanges[i] before its fault i.
	changesScenario = "changes"
	// sitePartition cuts off every node of a site that has a gateway.
	sitePartition = "site-partition"
	// localSiteCount sites have at most two matchers each, and one ledger node.
	localSiteCount  = 4
	siteRoundTripMS = 2
	batchesPerDay   = 432_000
)

// topologyChange submits an amendment, and returns the batch that the run must reach, or 0 if it stays pending.
type topologyChange func(r *runner, ctx context.Context, random *rand.Rand) (effectiveBatch uint64, err error)

var topologyChanges = []topologyChange{
	(*runner).moveShards, (*runner).moveShards, (*runner).replaceMatcherKey, (*runner).replaceLedgerKey, (*runner).scheduleMove,
}

func listSiteRoundTrips() [][]float64 {
	roundTripsMS := make([][]float64, localSiteCount)
	for site := range roundTripsMS {
		roundTripsMS[site] = slices.Repeat([]float64{siteRoundTripMS}, localSiteCount)
		roundTripsMS[site][site] = 0
	}
	return roundTripsMS
}

// changeTopology submits the change that precedes the fault at faultIndex, if there is one.
func (r *runner) changeTopology(ctx context.Context, faultIndex int) (effectiveBatch uint64, err error) {
	if r.options.Scenario != changesScenario || faultIndex >= len(topologyChanges) {
		return 0, nil
	}
	effectiveBatch, err = topologyChanges[faultIndex](r, ctx, rand.New(rand.NewPCG(r.options.Seed, ^uint64(faultIndex))))
	slog.Info("change topology", "index", faultIndex, "effective_batch", effectiveBatch)
	return effectiveBatch, err
}

// waitForChange waits until the change of effectiveBatch is in force, and no shard is moving.
func (r *runner) waitForChange(ctx context.Context, effectiveBatch uint64) error {
	if effectiveBatch == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, faultTimeout)
	defer cancel()
	if err := r.local.WaitForBatch(ctx, effectiveBatch); err != nil {
		return err
	}
	network, _, err := r.local.ReadAmendedNetwork(ctx)
	if err != nil {
		return err
	}
	isComplete := func(status storageStatus) bool {
		hasNewVoters := status.Voters.Current >= network.ConfigurationAt(effectiveBatch).Number
		return status.MissingCount == 0 && (len(status.Shards) == 0 || hasNewVoters)
	}
	return r.waitForStatus(ctx, isComplete, node.RoleLedger)
}

func (r *runner) moveShards(ctx context.Context, random *rand.Rand) (uint64, error) {
	return r.submitMove(ctx, random, amendmentMarginBatches)
}

func (r *runner) scheduleMove(ctx context.Context, random *rand.Rand) (uint64, error) {
	_, err := r.submitMove(ctx, random, batchesPerDay)
	return 0, err
}

// submitMove moves one replica of every shard to the ledger node that has none.
func (r *runner) submitMove(ctx context.Context, random *rand.Rand, marginBatches uint64) (uint64, error) {
	network, _, err := r.local.ReadAmendedNetwork(ctx)
	if err != nil {
		return 0, err
	}
	var hosts [][]int
	for _, previous := range network.LatestPlacement().Hosts {
		unused := slices.DeleteFunc(random.Perm(localLedgerCount), func(ledger int) bool { return slices.Contains(previous, ledger) })
		next := slices.Clone(previous)
		next[random.IntN(len(next))] = unused[0]
		hosts = append(hosts, next)
	}
	return r.local.Amend(ctx, network.NewPlacementChange(hosts, nil, nil), marginBatches)
}

func (r *runner) replaceMatcherKey(ctx context.Context, random *rand.Rand) (uint64, error) {
	return r.local.ReplaceKey(ctx, node.Matcher(random.IntN(localMatcherCount)), amendmentMarginBatches)
}

func (r *runner) replaceLedgerKey(ctx context.Context, random *rand.Rand) (uint64, error) {
	return r.local.ReplaceKey(ctx, node.Ledger(random.IntN(localLedgerCount)), amendmentMarginBatches)
}
