package verdict

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	snapshotVersion = 1
	keyBytes        = len(protocol.PublicKey{})
	maxEntryBytes   = binary.MaxVarintLen32 + 1 + binary.MaxVarintLen16 + 8 + codec.HashBytes
)

// Snapshot is an immutable State whose last cut and last result are one batch.
type Snapshot struct {
	batch   uint64
	traders []trader
	updates [][]protocol.AdmissionUpdate
	runs    []nonceRun
}

// Append appends the canonical bytes of s. It may run concurrently with the State.
func (s *Snapshot) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, snapshotVersion), s.batch)
	buffer = codec.AppendCount(buffer, len(s.traders))
	for _, trader := range s.traders {
		buffer = codec.AppendCount(binary.BigEndian.AppendUint32(buffer, trader.quotaSlots), len(trader.keys))
		for _, key := range trader.keys {
			buffer = append(buffer, key[:]...)
		}
	}
	for _, updates := range s.updates {
		buffer = codec.AppendCount(buffer, len(updates))
		for _, update := range updates {
			buffer = binary.AppendUvarint(append(buffer, byte(update.Kind)), uint64(update.Trader))
			buffer = append(binary.BigEndian.AppendUint32(buffer, update.QuotaSlots), update.Key[:]...)
		}
	}
	return s.appendRuns(buffer)
}

func (s *Snapshot) appendRuns(buffer []byte) []byte {
	capacity := binary.MaxVarintLen64
	for _, run := range s.runs {
		capacity += (1 + len(run.entries)) * maxEntryBytes
	}
	buffer = codec.AppendCount(slices.Grow(buffer, capacity), len(s.runs))
	for _, run := range s.runs {
		buffer = codec.AppendCount(binary.BigEndian.AppendUint64(buffer, run.batch), len(run.entries))
		for i := range run.entries {
			entry := &run.entries[i]
			buffer = append(binary.AppendUvarint(buffer, uint64(entry.trader)), byte(entry.code))
			buffer = binary.AppendUvarint(buffer, uint64(entry.lifetime))
			buffer = append(binary.BigEndian.AppendUint64(buffer, entry.nonce), entry.id[:]...)
		}
	}
	return buffer
}

// Restore returns the State that Snapshot.Append wrote. It does not retain data.
func Restore(network *protocol.Network, data []byte) (*State, error) {
	decoder := codec.NewDecoder(data)
	decoder.Version(snapshotVersion)
	batch := decoder.Uint64()
	state := &State{network: network, batch: batch, clearedBatch: batch, traders: readTraders(decoder)}
	for range min(batch, network.Parameters.MaxUnsettledBatches) {
		state.updates = append(state.updates, readUpdates(decoder))
	}
	for range decoder.Int(int(network.Parameters.MaxExpiryBatches) + 1) {
		runBatch, entries := decoder.Uint64(), readEntries(decoder, len(state.traders))
		if decoder.Err() == nil {
			state.nonces.add(runBatch, entries)
		}
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode admission snapshot: %w", err)
	}
	return state, nil
}

func readTraders(decoder *codec.Decoder) []trader {
	traders := make([]trader, decoder.Count(4+1))
	for i := range traders {
		traders[i].quotaSlots = decoder.Uint32()
		traders[i].keys = make([]protocol.PublicKey, decoder.Count(keyBytes))
		for k := range traders[i].keys {
			decoder.Fill(traders[i].keys[k][:])
		}
	}
	return traders
}

func readUpdates(decoder *codec.Decoder) []protocol.AdmissionUpdate {
	updates := make([]protocol.AdmissionUpdate, decoder.Count(keyBytes))
	for i := range updates {
		updates[i] = protocol.AdmissionUpdate{
			Kind: protocol.AdmissionUpdateKind(decoder.Uint8()), Trader: protocol.TraderID(decoder.Uvarint32()), QuotaSlots: decoder.Uint32(),
		}
		decoder.Fill(updates[i].Key[:])
	}
	return updates
}

func readEntries(decoder *codec.Decoder, traderCount int) []nonceEntry {
	entries := make([]nonceEntry, decoder.Count(codec.HashBytes))
	for i := range entries {
		entries[i] = nonceEntry{
			trader: protocol.TraderID(decoder.Uvarint32()), code: protocol.VerdictCode(decoder.Uint8()),
			lifetime: uint16(decoder.Int(math.MaxUint16)), nonce: decoder.Uint64(), id: decoder.Hash(),
		}
		if trader := entries[i].trader; int(trader) >= traderCount || (i > 0 && trader < entries[i-1].trader) {
			decoder.Failf("nonce entry of trader %d is unsorted or not among %d traders", trader, traderCount)
		}
	}
	return entries
}

// NewSnapshot returns a state at batch without unexpired envelopes, in which updates, which create every trader, apply already.
func NewSnapshot(network *protocol.Network, batch uint64, updates []protocol.AdmissionUpdate) *Snapshot {
	state := &State{network: network}
	for _, update := range updates {
		state.applyUpdate(update)
	}
	return &Snapshot{batch: batch, traders: state.traders, updates: make([][]protocol.AdmissionUpdate, min(batch, network.Parameters.MaxUnsettledBatches))}
}
