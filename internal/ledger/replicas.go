package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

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
	fences         *fenceStore
	// noticedIndexes holds, by matcher and shard, the highest placement index of any ledgerrpc.TakeoverNotice.
	noticedIndexes map[int][]int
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
			// A gateway takes announcements for upper bounds, so a group is not announced until it has replayed its log.
			r.announcedBatch = max(r.announcedBatch, opened.pipeline.DurableBatch(), opened.initialBatch)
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

// listStoringGroups returns the groups whose log may have a slice of one of shards, also from before a handover.
func (r *replicaSet) listStoringGroups(shards []int) []*group {
	return slices.DeleteFunc(slices.Clone(r.groups), func(g *group) bool {
		return !slices.ContainsFunc(shards, func(shard int) bool { return slices.Contains(g.assignment.Shards, shard) })
	})
}

// getProgress returns the durable batch and the shards of the announced groups.
func (r *replicaSet) getProgress() ledgerrpc.Progress {
	var shards []int
	durableBatch := uint64(math.MaxUint64)
	for _, g := range r.groups {
		if g.isAnnounced = g.pipeline.DurableBatch() >= r.announcedBatch; g.isAnnounced {
			shards, durableBatch = append(shards, g.listAnnouncedShards()...), min(durableBatch, g.pipeline.DurableBatch())
		}
	}
	if slices.Sort(shards); shards != nil {
		r.announcedBatch = durableBatch
	}
	joiningShards, fences := r.listJoiningShards(), r.fences.listAnnouncedIndexes()
	if shards = slices.Compact(shards); slices.Equal(shards, r.placements[0].ListShards(r.peers.Index())) && joiningShards == nil && fences == nil {
		return ledgerrpc.Progress{DurableBatch: r.announcedBatch, Shards: shards}
	}
	return ledgerrpc.Progress{DurableBatch: r.announcedBatch, IsReassigned: true, Shards: shards, JoiningShards: joiningShards, Fences: fences}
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

// OpenGroupDirectory returns the directory of an assignment's log and snapshots, under a node's root.
func OpenGroupDirectory(root storage.FS, assignment ledgerrpc.Assignment) (storage.FS, error) {
	if assignment.PlacementIndex == 0 {
		return root, nil
	}
	return root.Sub(fmt.Sprint("placement-", assignment.PlacementIndex))
}
