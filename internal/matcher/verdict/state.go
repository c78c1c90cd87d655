// Package verdict turns the chunks of each finalized cut into verdicts, the
// cut's Merkle tree and the input of clearing. It performs no I/O.
//
// Each included copy of an envelope in batch N gets the first verdict that applies:
//
//  1. bad_signature, unknown_key, expired, expiry_too_far or wrong_epoch. Such a copy
//     leaves no trace, so it can never shadow the real envelope. The signature of a
//     gateway-bound envelope is bad in the chunk of any other gateway.
//  2. The earlier verdict of the same envelope ID, with its batch.
//  3. expired, if an earlier batch has admitted a higher nonce with the same trader and
//     a ClientID other than 0. This copy leaves no trace either.
//  4. nonce_reused, if an unexpired envelope of an earlier batch, or one with a
//     lower ID in this batch, has the same trader and nonce.
//  5. over_quota, if its slots exceed what the trader's lower nonces left. Under rules 4 and 5, an envelope
//     of size class 0 is exempt if no lower nonce of its key was admitted in this batch. From rules 6, each key's
//     first such envelope of size class 0 or 1 is exempt, and uses no quota.
//  6. admitted.
//
// Keys and quotas are those after the result of batch N - MaxUnsettledBatches.
// Backpressure keeps that result ahead of the cut, so verdicts do not wait for
// the previous clear.
package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/protocol"
)

// State is the replicated state behind verdicts. Calls must not overlap, except those of IsRegistered.
type State struct {
	network *protocol.Network
	// batch is the last decided batch, and uncommitted is its cut until Commit.
	batch       uint64
	uncommitted *Cut
	admitsEpoch func(epoch uint32) bool
	// traderMutex is held to modify traders, and by IsRegistered.
	traderMutex sync.RWMutex
	traders     []trader
	// Snapshots share the first sharedTraderCount of traders, so a change of one copies the list.
	sharedTraderCount int
	nonces            nonceTable
	clients           clientOrder
	// updates holds the results of consecutive batches up to clearedBatch that
	// are not yet applied to traders.
	updates      [][]protocol.AdmissionUpdate
	clearedBatch uint64
	// pendingSnapshots holds the state after each snapshot batch that is admitted but
	// not yet cleared, oldest first.
	pendingSnapshots []*Snapshot
	// isCheckpointBatch may be nil.
	isCheckpointBatch func(batch uint64) bool
	scratch           candidateSorter
}

type trader struct {
	// keys is replaced, never modified, because snapshots share it.
	keys       []protocol.PublicKey
	quotaSlots uint32
}

// New returns the state at batch 0.
func New(network *protocol.Network, genesis *protocol.Genesis) *State {
	state := &State{network: network, traders: make([]trader, len(genesis.Traders))}
	keys := make([]protocol.PublicKey, len(genesis.Traders))
	for i := range genesis.Traders {
		keys[i] = genesis.Traders[i].Key
		state.traders[i] = trader{keys[i : i+1], cmp.Or(genesis.Traders[i].QuotaSlots, network.Parameters.TraderQuotaSlots)}
	}
	return state
}

// SetCheckpointSchedule makes RecordResult also return the state at the batches that satisfy isSelected.
func (s *State) SetCheckpointSchedule(isSelected func(batch uint64) bool) {
	s.isCheckpointBatch = isSelected
}

// RecordResult takes the updates of the next cleared batch, which must have been
// admitted, and retains them. If batch is a multiple of SnapshotIntervalBatches it
// returns the state as of batch, whatever was admitted since; otherwise nil.
func (s *State) RecordResult(batch uint64, updates []protocol.AdmissionUpdate) *Snapshot {
	if batch != s.clearedBatch+1 || batch > s.batch {
		panic(fmt.Sprintf("result of batch %d follows result %d and cut %d", batch, s.clearedBatch, s.batch))
	}
	s.clearedBatch, s.updates = batch, append(s.updates, updates)
	if len(s.pendingSnapshots) == 0 || s.pendingSnapshots[0].batch != batch {
		return nil
	}
	snapshot := s.pendingSnapshots[0]
	s.pendingSnapshots = slices.Delete(s.pendingSnapshots, 0, 1)
	// Decide(batch + lag) requires this result, so the updates that were applied
	// since the snapshot were copied into it, and the rest are still queued.
	snapshot.updates = append(snapshot.updates, s.updates...)
	return snapshot
}

// advanceBatch moves to the next batch and applies the updates that become due.
func (s *State) advanceBatch() {
	lag := s.network.Parameters.MaxUnsettledBatches
	if s.batch++; s.batch <= lag {
		return
	}
	if s.batch > s.clearedBatch+lag {
		panic(fmt.Sprintf("cut %d is more than %d batches after result %d", s.batch, lag, s.clearedBatch))
	}
	for _, update := range s.updates[0] {
		s.applyUpdate(update)
	}
	for _, snapshot := range s.pendingSnapshots {
		snapshot.updates = append(snapshot.updates, s.updates[0])
	}
	s.updates = slices.Delete(s.updates, 0, 1)
}

// IsRegistered reports whether key belongs to trader as of the last decided batch. It is safe for concurrent use.
func (s *State) IsRegistered(trader protocol.TraderID, key protocol.PublicKey) bool {
	s.traderMutex.RLock()
	defer s.traderMutex.RUnlock()
	return s.hasKey(trader, key)
}

func (s *State) hasKey(trader protocol.TraderID, key protocol.PublicKey) bool {
	return int(trader) < len(s.traders) && slices.Contains(s.traders[trader].keys, key)
}

func (s *State) applyUpdate(update protocol.AdmissionUpdate) {
	s.traderMutex.Lock()
	defer s.traderMutex.Unlock()
	if int(update.Trader) == len(s.traders) {
		s.traders = append(s.traders, trader{quotaSlots: s.network.Parameters.TraderQuotaSlots})
	}
	if int(update.Trader) < s.sharedTraderCount {
		s.traders, s.sharedTraderCount = slices.Clone(s.traders), 0
	}
	trader := &s.traders[update.Trader]
	switch update.Kind {
	case protocol.AdmissionAddKey:
		trader.keys = append(slices.Clip(trader.keys), update.Key)
	case protocol.AdmissionRevokeKey:
		trader.keys = slices.DeleteFunc(slices.Clone(trader.keys), func(key protocol.PublicKey) bool { return key == update.Key })
	case protocol.AdmissionSetQuota:
		trader.quotaSlots = update.QuotaSlots
	}
}
