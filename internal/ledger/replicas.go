package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/ledger/recovery"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// handoverIntervals is the number of batch intervals for which a sibling's Handover counts.
const handoverIntervals = 3

// replicaSet makes a node's groups follow the placement.
//
// The shards that an amendment adds form a new group, which starts like a node with an empty
// disk and is announced once it has caught up with the others. A shard that an amendment takes
// away is served until every one of its new hosts has all of it, so it never has fewer copies.
type replicaSet struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Set
	openGroup   func(ledgerrpc.Assignment) (*group, error)

	groups []*group
	// openedCount is the number of assignments that have been opened, when the network had amendmentCount live amendments.
	openedCount, amendmentCount int
	placements                  []*protocol.Placement
	// announcedBatch never decreases.
	announcedBatch uint64
	handovers      map[int]handover
}

type handover struct {
	ledgerrpc.Handover
	receivedAt time.Duration
}

// openNewGroups may be repeated after an error.
func (r *replicaSet) openNewGroups() error {
	amendmentCount := len(r.network.LiveAmendments())
	if r.placements != nil && amendmentCount == r.amendmentCount {
		return nil
	}
	for _, assignment := range ledgerrpc.ListAssignments(r.network, r.peers.Index())[r.openedCount:] {
		opened, err := r.openGroup(assignment)
		if errors.Is(err, errHandedOver) {
			r.openedCount++
			continue
		} else if err != nil {
			return err
		}
		r.groups, r.openedCount = append(r.groups, opened), r.openedCount+1
		if r.placements == nil {
			r.announcedBatch = max(r.announcedBatch, opened.pipeline.DurableBatch())
		}
	}
	r.placements, r.amendmentCount = r.network.ListPlacements(), amendmentCount
	return nil
}

// listGroups returns the groups that host one of shards.
func (r *replicaSet) listGroups(shards ...int) (groups []*group) {
	for _, g := range r.groups {
		if slices.ContainsFunc(shards, g.hostsShard) {
			groups = append(groups, g)
		}
	}
	return groups
}

// getProgress returns the durable batch and the shards of the announced groups.
func (r *replicaSet) getProgress() ledgerrpc.Progress {
	var shards []int
	durableBatch := uint64(math.MaxUint64)
	for _, g := range r.groups {
		if g.isAnnounced = g.pipeline.DurableBatch() >= r.announcedBatch; g.isAnnounced {
			shards, durableBatch = append(shards, g.getShards()...), min(durableBatch, g.pipeline.DurableBatch())
		}
	}
	if slices.Sort(shards); shards != nil {
		r.announcedBatch = durableBatch
	}
	if shards = slices.Compact(shards); slices.Equal(shards, r.placements[0].ListShards(r.peers.Index())) {
		return ledgerrpc.Progress{DurableBatch: r.announcedBatch}
	}
	return ledgerrpc.Progress{DurableBatch: r.announcedBatch, IsReassigned: true, Shards: shards}
}

// isAssigned reports whether shard has stayed with this node in every placement since that of g.
func (r *replicaSet) isAssigned(g *group, shard int) bool {
	return !slices.ContainsFunc(r.placements[min(g.assignment.PlacementIndex, len(r.placements)):], func(placement *protocol.Placement) bool {
		return !slices.Contains(placement.Hosts[shard], r.peers.Index())
	})
}

func (r *replicaSet) getLatestPlacement() *protocol.Placement {
	return r.placements[len(r.placements)-1]
}

func (r *replicaSet) buildHandover() ledgerrpc.Handover {
	built := ledgerrpc.Handover{PlacementBatch: r.getLatestPlacement().FirstBatch}
	for _, g := range r.groups {
		if g.isAnnounced && g.isComplete() {
			built.CompleteShards = append(built.CompleteShards, slices.DeleteFunc(slices.Clone(g.getShards()), func(shard int) bool { return !r.isAssigned(g, shard) })...)
		}
	}
	slices.Sort(built.CompleteShards)
	return built
}

func (r *replicaSet) handleHandover(from node.ID, message ledgerrpc.Handover) error {
	if message.IsRequest {
		r.environment.Send(from, r.buildHandover().Message())
	} else {
		r.handovers[from.Index] = handover{message, r.environment.Now()}
	}
	return nil
}

// releaseShards drops the shards that their new hosts have taken over, and asks about the others.
// It must be called once per batch interval.
func (r *replicaSet) releaseShards() {
	var awaitedHosts []int
	for _, g := range r.groups {
		for _, shard := range g.getShards() {
			switch latest := r.getLatestPlacement(); {
			case r.isAssigned(g, shard) || r.peers.CertifiedBatch() < latest.FirstBatch:
			case r.isTakenOver(shard) && g.recovery.Phase() == recovery.Following:
				r.environment.Logger().Info("handed over a shard", "shard", shard, "hosts", latest.Hosts[shard])
				g.removeShard(shard)
			default:
				awaitedHosts = append(awaitedHosts, latest.Hosts[shard]...)
			}
		}
	}
	r.groups = slices.DeleteFunc(slices.Clone(r.groups), func(g *group) bool { return len(g.getShards()) == 0 })
	slices.Sort(awaitedHosts)
	for _, host := range slices.Compact(awaitedHosts) {
		if host == r.peers.Index() {
			r.handovers[host] = handover{r.buildHandover(), r.environment.Now()}
		} else if r.peers.IsConnected(node.Ledger(host)) {
			r.environment.Send(node.Ledger(host), ledgerrpc.Handover{IsRequest: true}.Message())
		}
	}
}

func (r *replicaSet) isTakenOver(shard int) bool {
	latest := r.getLatestPlacement()
	return !slices.ContainsFunc(latest.Hosts[shard], func(host int) bool {
		answer := r.handovers[host]
		isRecent := r.environment.Now()-answer.receivedAt <= handoverIntervals*r.peers.BatchInterval()
		return !isRecent || answer.PlacementBatch != latest.FirstBatch || !slices.Contains(answer.CompleteShards, shard)
	})
}

// OpenGroupDirectory returns the directory of an assignment's log and snapshots, under a node's root.
func OpenGroupDirectory(root storage.FS, assignment ledgerrpc.Assignment) (storage.FS, error) {
	if assignment.PlacementIndex == 0 {
		return root, nil
	}
	return root.Sub(fmt.Sprint("placement-", assignment.PlacementIndex))
}
