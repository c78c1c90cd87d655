package daemon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/daemon/membership"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/eventloop"
	"kiwara.example/kiwara/internal/node/transport"
	"kiwara.example/kiwara/internal/platform/buildinfo"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// restartPopulationDelay keeps populateHeap from slowing down the clients' backlog after a restart.
	restartPopulationDelay = 15 * time.Second
	maxFaultDelayMS        = 10_000
)

func (d *daemon) createAdminServer() error {
	if d.configuration.AdminListen == "" {
		return nil
	}
	listener, err := d.openListener("admin_listen", d.configuration.AdminListen)
	if err != nil {
		return err
	}
	server := admin.Server{
		GetStatus: d.getStatus, GetNetworkStatus: d.getNetworkStatus, GetGovernance: d.getGovernance, SubmitAmendment: d.submitAmendment,
		Metrics: d.metrics.NewHandler(), Profiling: d.configuration.Profiling,
	}
	if d.canMisbehave() {
		server.SetFaults = d.setFaults
	}
	d.addHTTPService(listener, server.NewHandler(), nil)
	return nil
}

func (d *daemon) getStatus(ctx context.Context) (admin.Status, error) {
	type result struct {
		status admin.Status
		err    error
	}
	built, err := eventloop.Call(ctx, d.loop, func() result {
		status, err := d.buildStatus()
		return result{status, err}
	})
	return built.status, cmp.Or(err, built.err)
}

// buildStatus runs on the event loop.
func (d *daemon) buildStatus() (_ admin.Status, err error) {
	state, disconnectedPeers := d.core.Status(), d.listDisconnectedPeers()
	status := admin.Status{
		Node: d.id, Name: d.member.Name, Network: d.network.ID, AmendmentCount: len(d.network.Amendments),
		Version: buildinfo.FormatVersion(protocol.Release), UptimeSeconds: d.loop.Now().Seconds(), ProtocolVersion: transport.ProtocolVersion,
		Site: d.network.GetSiteAt(d.id, state.Batch), SiteLosses: d.membership.ListSiteLosses(state, slices.Collect(maps.Keys(disconnectedPeers))),
		RulesVersion: d.network.RulesAt(state.Batch), LatestRulesVersion: protocol.LatestRules,
		Ready: state.Ready, Reason: state.Reason, Batch: state.Batch,
		PeerCount: len(*d.expectedPeers.Load()), Faults: d.faults, PreviousFailure: d.previousFailure,
		DisconnectedPeers: formatErrors(disconnectedPeers), SuspendedPeers: formatErrors(d.limiter.ListSuspended()),
	}
	if err := d.network.CheckSupported(math.MaxUint64); err != nil {
		status.UpgradeRequired = err.Error()
	}
	status.Details, err = json.Marshal(state.Details)
	return status, err
}

func formatErrors(errorsByPeer map[node.ID]error) map[node.ID]string {
	texts := map[node.ID]string{}
	for peer, err := range errorsByPeer {
		texts[peer.WithGeneration(0)] = err.Error()
	}
	return texts
}

func (d *daemon) setFaults(ctx context.Context, faults admin.Faults) error {
	applyErr, err := eventloop.Call(ctx, d.loop, func() error { return d.applyFaults(faults) })
	return cmp.Or(applyErr, err)
}

func (d *daemon) applyFaults(faults admin.Faults) error {
	if err := protocol.CheckRange("delay_ms", faults.DelayMS, 0, maxFaultDelayMS); err != nil {
		return err
	}
	if faults.Behavior != d.faults.Behavior {
		if err := d.setBehavior(faults.Behavior); err != nil {
			return err
		}
		if d.behaviors.IsFlood(d.faults.Behavior) {
			d.transport.CloseConnections() // The peers would otherwise read the queued flood for minutes.
		}
	}
	d.partition.SetEnabled(faults.Partitioned)
	d.environment.Delay = time.Duration(faults.DelayMS) * time.Millisecond
	d.faults = faults
	d.logger.Warn("injected faults changed", "faults", faults)
	return nil
}

// monitorStatus exports the core's status as metrics, and retires replaced keys as batches pass.
func (d *daemon) monitorStatus(ctx context.Context) error {
	var populationDelay time.Duration
	if d.highestBatch.Load() > 0 {
		populationDelay = restartPopulationDelay
	}
	signalReady := sync.OnceFunc(func() { close(d.firstReady) })
	for ticks := time.Tick(membership.ObserveInterval); ; {
		var status node.Status
		keyErr, err := eventloop.Call(ctx, d.loop, func() (err error) {
			status, err = d.followMembership()
			return err
		})
		if err != nil || keyErr != nil {
			return cmp.Or(err, keyErr)
		}
		d.exportStatus(status)
		if status.Ready {
			signalReady()
		}
		if status.Ready && d.populateHeap != nil {
			time.AfterFunc(populationDelay, d.populateHeap)
			d.populateHeap = nil
		}
		d.limiter.SetParameters(d.network.ParametersAt(status.Batch))
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

func (d *daemon) exportStatus(status node.Status) {
	d.metrics.SetGauge("node_ready", convertToGauge(status.Ready))
	d.metrics.SetGauge("disk_used_ratio", measureDiskUse(d.configuration.DataDirectory))
	d.metrics.SetGauge("node_batch", float64(status.Batch))
	d.metrics.SetGauge("max_unsettled_batches", float64(d.network.ParametersAt(status.Batch).MaxUnsettledBatches))
	d.metrics.SetGauge("suspended_peers", float64(len(d.limiter.ListSuspended())))
	d.metrics.SetGauge("transport_disconnected_peers", float64(len(d.listDisconnectedPeers())))
}

// computeDistances returns the one-way delay that site_delays_ms gives each node.
func (d *daemon) computeDistances() (map[node.ID]time.Duration, error) {
	if len(d.configuration.SiteDelaysMS) == 0 {
		return nil, nil
	}
	if !d.network.Parameters.TestNetwork {
		return nil, errors.New("site_delays_ms requires test_network in the genesis")
	}
	distances := map[node.ID]time.Duration{}
	for _, id := range d.network.ListKnownGenerations() {
		site := d.network.GetSiteAt(id, d.highestBatch.Load())
		delayMS := d.configuration.SiteDelaysMS[site]
		if err := protocol.CheckRange(fmt.Sprintf("site_delays_ms[%q]", site), delayMS, 0, maxFaultDelayMS); err != nil {
			return nil, err
		}
		distances[id] = time.Duration(delayMS * float64(time.Millisecond))
	}
	return distances, nil
}
