// Package upgrade finds, in the data directories of release 0.5.0 or an earlier one, the moves of shards and the
// replacements of ledger keys that need a step of the operators. It changes no file.
//
// Those releases let previous hosts settle batches after an amendment's effective batch. From the upgrade on, only the
// replicas that are in force do. No state loses data, but settlement waits until a majority of them runs.
package upgrade

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// minLeadTime is how far an effective batch must be ahead, so that the network does not pass it between the check and the stop.
const minLeadTime = time.Minute

// Directory is one process's data.
type Directory struct {
	// ID has the generation of the process's key.
	ID node.ID
	// FS is nil if the process has never started.
	FS storage.FS
	// Batch is the last that the process has recorded as reached.
	Batch uint64
}

// ListSteps returns what the operators must do before the upgrade. network must have the amendments of all directories.
func ListSteps(network *protocol.Network, directories []Directory) (steps []string, err error) {
	var batch uint64
	for _, directory := range directories {
		batch = max(batch, directory.Batch)
	}
	steps = listImminentChanges(network, batch)
	for _, directory := range directories {
		if directory.ID.Role != node.RoleLedger {
			continue
		}
		if step := describeAbsentVoter(network.ConfigurationAt(batch), directory, directories); step != "" {
			steps = append(steps, step)
		}
		moveSteps, err := listUnfinishedMoves(network, directory, batch)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", directory.ID.Describe(), err)
		}
		steps = append(steps, moveSteps...)
	}
	return slices.Compact(slices.Sorted(slices.Values(steps))), nil
}

func listImminentChanges(network *protocol.Network, batch uint64) (steps []string) {
	leadBatches := uint64(minLeadTime / network.ParametersAt(batch).BatchInterval())
	for _, configuration := range network.ListConfigurations() {
		if configuration.Number > network.ConfigurationAt(batch).Number && configuration.Number <= network.ConfigurationAt(batch+leadBatches).Number {
			steps = append(steps, fmt.Sprintf("live amendment %d changes the ledger nodes at batch %d, within a minute of batch %d: let it take effect, and repeat this check",
				configuration.Number, network.LiveAmendments()[configuration.Number-1].EffectiveBatch, batch))
		}
	}
	return steps
}

// describeAbsentVoter returns "" unless directory shows that the process of a key in force may never have started.
func describeAbsentVoter(inForce *protocol.Configuration, directory Directory, directories []Directory) string {
	voter := inForce.GetReplica(directory.ID.Index)
	hasStarted := slices.ContainsFunc(directories, func(other Directory) bool { return other.ID == voter && other.FS != nil })
	isListed := slices.ContainsFunc(directories, func(other Directory) bool { return other.ID == voter })
	switch {
	case hasStarted || len(inForce.ListShards(voter)) == 0:
		return ""
	case isListed:
		return fmt.Sprintf("%s has never started, and is one of the voters from the upgrade on: start it, and let it catch up", voter.Describe())
	case inForce.IsReplaced(directory.ID):
		return fmt.Sprintf("the key of %s is replaced: make sure that the process of the new key runs, or list its directory too", directory.ID.Describe())
	}
	return ""
}

// listUnfinishedMoves takes the highest batch of any directory. A removed host that stopped before the move has settled nothing after it.
func listUnfinishedMoves(network *protocol.Network, directory Directory, highestBatch uint64) (steps []string, err error) {
	if directory.FS == nil {
		return nil, nil
	}
	fences, err := readFences(directory.FS)
	if err != nil {
		return nil, err
	}
	placements := network.ListPlacements()
	// A disaster recovery ends every earlier move.
	isUnderway := func(placementIndex int, batch uint64) bool {
		firstBatch := placements[placementIndex].FirstBatch
		return firstBatch <= batch && !slices.ContainsFunc(network.ListRecoveries(), func(recovery protocol.Recovery) bool { return recovery.ResumeBatch >= firstBatch })
	}
	for _, assignment := range ledgerrpc.ListAssignments(network, directory.ID.Index) {
		files, err := ledger.OpenGroupDirectory(directory.FS, assignment)
		if err != nil {
			return nil, err
		}
		if assignment.PlacementIndex > 0 && isUnderway(assignment.PlacementIndex, highestBatch) && ledger.IsJoining(files) {
			steps = append(steps, fmt.Sprintf("%s has yet to take over the shards %v: let the move finish, or start a majority of their previous hosts and of their new ones after the upgrade",
				directory.ID.Describe(), assignment.Shards))
		}
		shards, err := listHostedShards(network, files, assignment)
		if err != nil {
			return nil, err
		}
		shards = slices.DeleteFunc(shards, func(shard int) bool {
			offset := slices.IndexFunc(placements[assignment.PlacementIndex:], func(p *protocol.Placement) bool { return !slices.Contains(p.Hosts[shard], directory.ID.Index) })
			removalIndex := assignment.PlacementIndex + offset
			return offset < 0 || !isUnderway(removalIndex, directory.Batch) || shard < len(fences) && fences[shard] >= removalIndex
		})
		if len(shards) > 0 {
			steps = append(steps, fmt.Sprintf("%s still settles the shards %v, which have moved, and will not after the upgrade: start a majority of their new hosts, and let them catch up",
				directory.ID.Describe(), shards))
		}
	}
	return steps, nil
}

// listHostedShards returns the shards of assignment that the group in files had not handed over at its last snapshot.
func listHostedShards(network *protocol.Network, files storage.FS, assignment ledgerrpc.Assignment) ([]int, error) {
	if ledger.IsHandedOver(files) {
		return nil, nil
	}
	shards, isFound, err := snapshot.Files{Directory: files, Network: network}.ReadLatestShards()
	if !isFound {
		shards = slices.Clone(assignment.Shards)
	}
	return shards, err
}

// readFences returns, by shard, the index of the first placement for which a node of release 0.5.0 still settled batches.
// It raised that index once a majority of the new hosts was ready.
func readFences(root storage.FS) ([]int, error) {
	const fenceFormatVersion = 1
	directory, err := root.OpenSub("fences")
	var content []byte
	if err == nil {
		content, err = storage.ReadFile(directory, "placement-indexes")
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(content)
	decoder.Version(fenceFormatVersion)
	indexes := codec.ReadList(decoder, func(decoder *codec.Decoder) int { return decoder.Int(math.MaxInt32) })
	decoder.Raw(decoder.Remaining())
	return indexes, decoder.Finish()
}
