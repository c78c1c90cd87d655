package ledger

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/ledger/commit"
	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// replicaSet makes a node's groups follow the amendments.
//
// The shards that an amendment adds form a new group, which starts like a node with an empty disk and is announced
// once it has caught up with the others. The matchers decide when it votes. release.go ends a group's shards.
type replicaSet struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Set
	root        storage.FS
	openGroup   func(ledgerrpc.Assignment, storage.FS) (*group, error)

	groups []*group
	// released describes the directories of the groups that have released every shard.
	released ledgerrpc.Holdings
	// endConfigurations holds, by shard, the configuration for which a directory was released before the start.
	endConfigurations map[int]uint32
	// openedCount is the number of assignments that have been opened. It is complete for configuration.
	openedCount   int
	configuration *protocol.Configuration
	// announced is the last batch of every announced group. It never decreases.
	announced commit.Record
	// initialBatch is the end of the longest log at the start. A gateway takes announcements for upper bounds, so no group announces less.
	initialBatch uint64
	// readyShards and completeShards are those of ledgerrpc.Progress.
	readyShards, completeShards []int
}

// openNewGroups may be repeated after an error.
func (r *replicaSet) openNewGroups() error {
	latest := r.network.LatestConfiguration()
	if latest == r.configuration {
		return nil
	}
	for _, assignment := range ledgerrpc.ListAssignments(r.network, r.peers.Index())[r.openedCount:] {
		if err := r.openAssignment(assignment); err != nil {
			return err
		}
		r.openedCount++
	}
	r.configuration = latest
	return nil
}

func (r *replicaSet) openAssignment(assignment ledgerrpc.Assignment) error {
	directory, err := OpenGroupDirectory(r.root, assignment)
	if err != nil {
		return err
	}
	if IsHandedOver(directory) {
		r.released = append(r.released, ledgerrpc.Holding{Shards: assignment.Shards, Stored: readHandedOver(directory)})
		for _, shard := range assignment.Shards {
			r.endConfigurations[shard] = findEndConfiguration(r.network, r.peers.ID(), assignment, shard)
		}
		return nil
	}
	opened, err := r.openGroup(assignment, directory)
	if err != nil {
		return err
	}
	r.groups = append(r.groups, opened)
	for _, shard := range assignment.Shards {
		opened.minConfiguration = max(opened.minConfiguration, r.endConfigurations[shard])
	}
	if r.configuration != nil {
		return nil
	}
	r.initialBatch = max(r.initialBatch, opened.initialBatch)
	if entry, err := opened.history.Read(opened.initialBatch); err == nil && entry.Batch() > r.announced.Batch {
		r.announced = commit.DescribeRecord(entry)
	}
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

// listStoringGroups returns the groups whose log may have a slice of one of shards, also from before its release.
func (r *replicaSet) listStoringGroups(shards []int) []*group {
	return slices.DeleteFunc(slices.Clone(r.groups), func(g *group) bool {
		return !slices.ContainsFunc(shards, func(shard int) bool { return slices.Contains(g.assignment.Shards, shard) })
	})
}

// collectShards returns the increasing shards that listShards returns for any group.
func (r *replicaSet) collectShards(listShards func(*group) []int) (shards []int) {
	for _, g := range r.groups {
		shards = append(shards, listShards(g)...)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

func (r *replicaSet) getVoters() protocol.Voters { return r.announced.GetVoters(r.network) }

// updateAnnouncedGroups advances announced, and returns the shards that it covers.
func (r *replicaSet) updateAnnouncedGroups() []int {
	minBatch := max(r.announced.Batch, r.initialBatch)
	var lowest *commit.Record
	shards := r.collectShards(func(g *group) []int {
		durable := g.pipeline.DurableRecord()
		g.isAnnounced = durable.Batch >= minBatch && g.canAnnounce()
		if !g.isAnnounced {
			return nil
		}
		if lowest == nil || durable.Batch < lowest.Batch {
			lowest = &durable
		}
		return g.getShards()
	})
	if lowest != nil {
		r.announced = *lowest
	}
	return shards
}

// updateReadiness must be called once per batch interval.
func (r *replicaSet) updateReadiness(isDurableWitness bool) {
	canVote := isDurableWitness && r.peers.IsConfirmedByMatchers() && r.peers.HasMatcherQuorum()
	r.readyShards = r.collectShards(func(g *group) []int {
		if !canVote || !g.isAnnounced || g.findUnreadyReason() != "" {
			return nil
		}
		return g.getShards()
	})
	r.completeShards = r.collectShards(func(g *group) []int {
		if !g.isAnnounced {
			return nil
		}
		return g.listCompleteShards()
	})
}

// OpenGroupDirectory returns the directory of an assignment's log and snapshots, under a node's root.
func OpenGroupDirectory(root storage.FS, assignment ledgerrpc.Assignment) (storage.FS, error) {
	if assignment.PlacementIndex == 0 {
		return root, nil
	}
	return root.Sub(fmt.Sprint("placement-", assignment.PlacementIndex))
}
