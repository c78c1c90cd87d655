package protocol

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol/internode"
)

// recoveryEpochStride is added to the escrow epoch by each recovery. Master keys are derived from
// the epoch number, so it must exceed those that lost amendments may have started.
const recoveryEpochStride = 1000

// Recovery is the content of a ChangeRecovery amendment: the result of ResumeBatch follows that of LastBatch.
// The batches between them are skipped. They have no result, and any that they had is void.
type Recovery struct {
	LastBatch, ResumeBatch uint64
	// ResultDigest and TimeMS are those of the header of LastBatch. At batch 0 they are the network ID and 0.
	ResultDigest Hash
	TimeMS       int64
}

// Change returns the change of the amendment whose effective batch is r.ResumeBatch.
func (r Recovery) Change() Change {
	return Change{ChangeRecovery, map[string]string{
		"last_batch": fmt.Sprint(r.LastBatch), "result_digest": r.ResultDigest.String(), "time_ms": fmt.Sprint(r.TimeMS),
	}}
}

func applyRecovery(_ *Topology, next *Period, arguments map[string]string) error {
	lastBatch, batchErr := strconv.ParseUint(arguments["last_batch"], 10, 64)
	timeMS, timeErr := strconv.ParseInt(arguments["time_ms"], 10, 64)
	recovery := Recovery{LastBatch: lastBatch, ResumeBatch: next.FirstBatch, TimeMS: timeMS}
	digestErr := recovery.ResultDigest.UnmarshalText([]byte(arguments["result_digest"]))
	if errors.Join(batchErr, timeErr, digestErr) != nil || !maps.Equal(arguments, recovery.Change().Arguments) {
		return fmt.Errorf("arguments are %.80q, expected last_batch, result_digest and time_ms", arguments)
	}
	next.recoveries = append(slices.Clip(next.recoveries), recovery)
	next.startsEpochSetup = next.Parameters.RevealMode == RevealEscrow
	return CheckRange("last_batch", lastBatch, 0, next.FirstBatch-1)
}

// IsLedgerChange reports whether c moves shards or changes a ledger node. A recovery's plan can put such changes before its recovery.
func (c Change) IsLedgerChange() bool {
	id, _, _ := parseMemberChange(c.Arguments)
	return c.Kind == ChangePlacement || c.Kind == ChangeMember && id.Role == internode.RoleLedger
}

// MayBelongToPlan reports whether a recovery's plan can add an amendment with c. The operators sign the confirmations
// of those themselves, and can then abandon the plan, so the confirmations do not show that the network has adopted it.
func (c Change) MayBelongToPlan() bool {
	return c.Kind == ChangeRecovery || c.Kind == ChangeTraderKey || c.IsLedgerChange()
}

// advancePeriods returns periods in which none starts after batch, and no placement does. Periods still share their placements.
func advancePeriods(periods []*Period, batch uint64) (advanced []*Period) {
	movedPlacements := map[*Placement]*Placement{}
	for _, period := range periods {
		moved := *period
		moved.FirstBatch = min(moved.FirstBatch, batch)
		if pending := period.placement; pending != nil && pending.FirstBatch > batch {
			if movedPlacements[pending] == nil {
				movedPlacements[pending] = new(*pending)
				movedPlacements[pending].FirstBatch = batch
			}
			moved.placement = movedPlacements[pending]
		}
		advanced = append(advanced, &moved)
	}
	return advanced
}

// ListRecoveries returns the adopted recoveries, oldest first, which are read-only.
func (s *Schedule) ListRecoveries() []Recovery {
	periods := s.snapshot.Load().periods
	return periods[len(periods)-1].recoveries
}

// FindRecovery returns the latest recovery that skips batch, or nil.
func (s *Schedule) FindRecovery(batch uint64) *Recovery {
	recoveries := s.ListRecoveries()
	for i := range slices.Backward(recoveries) {
		if recoveries[i].LastBatch < batch && batch < recoveries[i].ResumeBatch {
			return &recoveries[i]
		}
	}
	return nil
}

// CheckNotLost returns an error if a client that has seen batch settle has seen a void result. The last
// skipped batch was never reached before the recovery, and names the recovered state until the next one settles.
func (s *Schedule) CheckNotLost(batch uint64) error {
	if r := s.FindRecovery(batch); r != nil && batch+1 < r.ResumeBatch {
		return fmt.Errorf("batch %d was lost: a disaster recovery restored batch %d and resumed at batch %d", batch, r.LastBatch, r.ResumeBatch)
	}
	return nil
}

// CheckResumed returns an error unless the certified cut can follow s's last recovery. The signatures of a recovery
// do not show that it ran, because operators can abandon a signed plan.
func (s *Schedule) CheckResumed(cut *CutHeader) error {
	recoveries := s.ListRecoveries()
	if len(recoveries) == 0 {
		return nil
	}
	resumeBatch, minEpoch := recoveries[len(recoveries)-1].ResumeBatch, uint32(recoveryEpochStride*len(recoveries))
	switch {
	case cut.Batch < resumeBatch:
		return fmt.Errorf("a recovery resumes at batch %d, but the last certified cut is %d, so it may be an abandoned plan", resumeBatch, cut.Batch)
	case cut.Epoch != 0 && cut.Epoch < minEpoch:
		return fmt.Errorf("cut %d has escrow epoch %d, expected at least %d after the recovery at batch %d, so that is an abandoned plan", cut.Batch, cut.Epoch, minEpoch, resumeBatch)
	}
	return nil
}

// BuildPlaceholder returns what the ledger stores for a batch that r skips, which keeps its batches
// consecutive: empty slices, and a certificate that the amendment authenticates instead of its signature.
func (r Recovery) BuildPlaceholder(network *Network, batch uint64) (certificate ResultCertificate, shardSlices [][]byte, tree *merkle.Tree) {
	shardSlices = slices.Repeat([][]byte{AppendSliceHeader(nil)}, network.Parameters.ShardCount)
	leaves := make([]Hash, len(shardSlices))
	for shard, slice := range shardSlices {
		leaves[shard] = SliceLeaf(network, shard, slice)
	}
	tree = merkle.NewTree(leaves)
	return ResultCertificate{ResultHeader{Batch: batch, TimeMS: r.TimeMS, Previous: r.ResultDigest, SliceRoot: tree.Root()}, Signatures{{}}}, shardSlices, tree
}

// IsPlaceholder reports whether c has the form that BuildPlaceholder gives it, for any recovery.
func (c *ResultCertificate) IsPlaceholder() bool {
	return c.Header.InputDigest == (Hash{}) && slices.Equal(c.Signatures, Signatures{{}})
}

func (r Recovery) verifyPlaceholder(network *Network, header ResultHeader) error {
	if expected, _, _ := r.BuildPlaceholder(network, header.Batch); header != expected.Header {
		return fmt.Errorf("the result of batch %d is void, because a disaster recovery restored batch %d", header.Batch, r.LastBatch)
	}
	return nil
}

// CloneWithRecovery returns a copy of n in which recovery replaces the live amendments from its sequence number on, which it has lost.
func (n *Network) CloneWithRecovery(recovery *LiveAmendment) (*Network, error) {
	held := n.LiveAmendments()
	if err := CheckRange("sequence", int(recovery.Sequence), 1, len(held)); err != nil {
		return nil, err
	}
	kept, lost := held[:recovery.Sequence-1], held[recovery.Sequence-1:]
	isSuperseded := slices.ContainsFunc(lost, func(a LiveAmendment) bool {
		return a.Change.Kind == ChangeRecovery && a.EffectiveBatch >= recovery.EffectiveBatch
	})
	if recovery.Change.Kind != ChangeRecovery || isSuperseded {
		return nil, fmt.Errorf("live amendment %d is %.80q from batch %d, expected %s from batch %d or a later recovery",
			recovery.Sequence, recovery.Change.Kind, recovery.EffectiveBatch, lost[0].Change.Kind, lost[0].EffectiveBatch)
	}
	clone := n.Clone()
	clone.snapshot.Store(replaySchedule(&n.NetworkFile, kept))
	return clone, clone.Adopt(recovery)
}
