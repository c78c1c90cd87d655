// Package rules holds the running batch, and the market rules that need no trader's operations in order: limits, the
// checks of an order's fields, and price bands.
package rules

import (
	"crypto/sha256"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/protocol"
)

// Batch is a State with the batch that is being cleared.
type Batch struct {
	*state.State
	Thresholds Thresholds
	// NextBands is indexed by instrument, and holds the bands after the running batch.
	NextBands []protocol.BandState
	// nextPhaseCheckMS is a time before which only a calendar's transition or step 4 changes a phase.
	nextPhaseCheckMS int64
	Running
}

// Running describes the batch between its first speculation and its commit. It is zero between batches.
type Running struct {
	Input         *protocol.BatchInput
	Header        protocol.ResultHeader
	Parameters    *protocol.Parameters
	Version       protocol.RulesVersion
	defaultLimits protocol.Limits
	StateBytes    int64
	// SaltSecret gives the salt keys of the slices.
	SaltSecret protocol.Hash
	// CallEnds has an entry for each instrument whose call ends. Only the task of that instrument's auction writes to it.
	CallEnds map[protocol.InstrumentID]*protocol.CallEnd
	// RephasedInstruments lists those whose phase the start of the batch has changed.
	RephasedInstruments []protocol.InstrumentID
	// NextBarredAccounts becomes State.BarredAccounts.
	NextBarredAccounts []protocol.Holder
	// IsFinal is set once the input is final, after which nothing is rolled back.
	IsFinal bool
}

// Thresholds holds constants that only tests lower, so that small batches reach every path.
type Thresholds struct {
	MassCloseOrders, SharedFillLimit, UnsplitEventBytes, SharedPreparationWeight int
	// SharedCommitBytes is the length of a trader's lasting fills above which all workers commit them.
	SharedCommitBytes int
}

// NewBatch returns a Batch that is not running.
func NewBatch(current *state.State) *Batch {
	const sharedCommitBytes = 1 << 20
	return &Batch{State: current, Thresholds: Thresholds{MaxMassCloseOrders, sharedFillLimit, protocol.MaxUnsplitEventBytes, 2 * routing.MinTaskWeight, sharedCommitBytes}}
}

// Start makes input the running batch.
func (b *Batch) Start(input *protocol.BatchInput) {
	b.Running = Running{Input: input, Header: protocol.ResultHeader{Batch: input.Batch, TimeMS: input.TimeMS, Previous: b.Network.ID}}
	if b.LastHeader.Batch > 0 {
		b.Header.Previous = b.LastHeader.Digest(b.Network)
	}
	b.SelectParameters(input.Batch)
	b.NextBands = append(b.NextBands[:0], b.Bands...)
	b.RemoveReleasedCopies()
	b.ApplySelfTradeScopes()
	if b.Version >= protocol.Rules2 && !b.ReservesFullFee {
		b.ReserveFullFees()
	}
	if b.Version >= protocol.Rules3 {
		b.ExpireUsedIDs(input.TimeMS)
		b.applyStateLimit()
	}
	b.startPhases()
}

// SelectParameters sets the parameters, the rules version and the default limits to those of batch.
func (b *Batch) SelectParameters(batch uint64) {
	b.Parameters = b.Network.ParametersAt(batch)
	b.Version, b.defaultLimits = b.Parameters.RulesVersion, b.computeDefaultLimits()
}

// Finish makes the running batch the last committed one.
func (b *Batch) Finish() {
	copy(b.Bands, b.NextBands)
	slices.SortFunc(b.NextBarredAccounts, protocol.CompareHolders)
	b.BarredAccounts = slices.Compact(b.NextBarredAccounts)
	b.EndedCalls = nil
	if b.Version >= protocol.Rules6 && len(b.CallEnds) > 0 {
		b.EndedCalls = slices.Sorted(maps.Keys(b.CallEnds))
	}
	b.LastHeader, b.LastClearedRules, b.Running = b.Header, 0, Running{}
	b.CompactSparseStores()
	b.FreeIdleEmptyHoldings()
}

// IsAmended reports whether an amendment takes effect in the running batch.
func (b *Batch) IsAmended() bool {
	return b.Network.PeriodAt(b.Header.Batch).FirstBatch == b.Header.Batch
}

// HashInput sets the input digest, and the salt secret. Under rules 2, whoever knows every envelope ID can compute that.
func (b *Batch) HashInput() {
	const bufferBytes = 4096
	tag, hasher, envelopes := b.Network.Tag(protocol.DomainInput), sha256.New(), b.Input.Envelopes
	buffer := append(make([]byte, 0, bufferBytes), tag[:]...)
	for i := range envelopes {
		if len(buffer) == bufferBytes {
			hasher.Write(buffer)
			buffer = buffer[:0]
		}
		if envelopes[i].Verdict == protocol.VerdictAdmitted {
			buffer = append(buffer, envelopes[i].ID[:]...)
		}
	}
	hasher.Write(buffer)
	hasher.Sum(b.Header.InputDigest[:0])
	hasher.Write([]byte{protocol.ProvableSliceVersion})
	if b.Version >= protocol.Rules3 {
		hasher.Write(b.Input.SaltSecret[:])
	}
	hasher.Sum(b.SaltSecret[:0])
}
