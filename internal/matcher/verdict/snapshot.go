package verdict

import (
	"encoding/binary"
	"fmt"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Version 2, that of rules 3, has compact nonce entries.
const (
	fullIDSnapshotVersion = 1
	snapshotVersion       = 2
)

const keyBytes = len(protocol.PublicKey{})

func getSnapshotVersion(rules protocol.RulesVersion) uint8 {
	if rules >= protocol.Rules3 {
		return snapshotVersion
	}
	return fullIDSnapshotVersion
}

// Snapshot is an immutable State whose last cut and last result are one batch.
type Snapshot struct {
	rules   protocol.RulesVersion
	batch   uint64
	traders []trader
	updates [][]protocol.AdmissionUpdate
	runs    []nonceRun
}

// Append appends the canonical bytes of s. It may run concurrently with the State.
func (s *Snapshot) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, getSnapshotVersion(s.rules)), s.batch)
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
	if s.rules >= protocol.Rules3 {
		return appendCompactRuns(buffer, s.runs, s.batch)
	}
	return appendFullRuns(buffer, s.runs)
}

// Restore returns the State that Snapshot.Append wrote. It does not retain data.
func Restore(network *protocol.Network, data []byte) (*State, error) {
	decoder := codec.NewDecoder(data)
	readEntry := readCompactEntry
	if decoder.VersionUpTo(snapshotVersion) == fullIDSnapshotVersion {
		readEntry = readFullEntry
	}
	batch := decoder.Uint64()
	state := &State{network: network, batch: batch, clearedBatch: batch, traders: readTraders(decoder)}
	for range min(batch, network.Parameters.MaxUnsettledBatches) {
		state.updates = append(state.updates, readUpdates(decoder))
	}
	for range decoder.Int(int(network.Parameters.MaxExpiryBatches) + 1) {
		runBatch, entries := decoder.Uint64(), readEntries(decoder, len(state.traders), readEntry)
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

// NewSnapshot returns a state at batch without unexpired envelopes, in which updates, which create every trader, apply already.
func NewSnapshot(network *protocol.Network, batch uint64, updates []protocol.AdmissionUpdate) *Snapshot {
	state := &State{network: network}
	for _, update := range updates {
		state.applyUpdate(update)
	}
	return &Snapshot{rules: network.RulesAt(batch), batch: batch, traders: state.traders, updates: make([][]protocol.AdmissionUpdate, min(batch, network.Parameters.MaxUnsettledBatches))}
}
