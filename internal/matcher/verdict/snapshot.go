package verdict

import (
	"encoding/binary"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Version 2, that of rules 3 and 4, has compact nonce entries. Version 3 has the clients' records after them, instead of in them.
const (
	fullIDSnapshotVersion  = 1
	compactSnapshotVersion = 2
	snapshotVersion        = 3
)

const keyBytes = len(protocol.PublicKey{})

func getSnapshotVersion(rules protocol.RulesVersion) uint8 {
	switch {
	case rules >= protocol.Rules5:
		return snapshotVersion
	case rules >= protocol.Rules3:
		return compactSnapshotVersion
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
	clients []clientRecord
}

// estimateLength spares Append the repeated growth of its buffer, which would allocate five times as much.
func (s *Snapshot) estimateLength() int {
	const typicalTraderBytes, typicalEntryBytes = keyBytes + 8, 28
	entryCount := len(s.clients)
	for _, run := range s.runs {
		entryCount += len(run.entries)
	}
	return typicalTraderBytes*len(s.traders) + typicalEntryBytes*entryCount
}

// Append appends the canonical bytes of s. It may run concurrently with the State.
func (s *Snapshot) Append(buffer []byte) []byte {
	buffer = slices.Grow(buffer, s.estimateLength())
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
	switch getSnapshotVersion(s.rules) {
	case fullIDSnapshotVersion:
		return appendFullRuns(buffer, s.runs)
	case compactSnapshotVersion:
		return appendCompactRuns(buffer, s.runs, s.batch)
	}
	return appendClientRecords(appendCompactRuns(buffer, removeExtensions(s.runs), s.batch), s.clients, s.batch)
}

// Restore returns the State that Snapshot.Append wrote. It does not retain data.
func Restore(network *protocol.Network, data []byte) (*State, error) {
	decoder := codec.NewDecoder(data)
	version, batch := decoder.VersionUpTo(snapshotVersion), decoder.Uint64()
	state := &State{network: network, batch: batch, clearedBatch: batch, traders: readTraders(decoder)}
	for range min(batch, network.Parameters.MaxUnsettledBatches) {
		state.updates = append(state.updates, readUpdates(decoder))
	}
	for range decoder.Int(int(network.Parameters.MaxExpiryBatches) + 1) {
		if run := readRun(decoder, version, len(state.traders)); decoder.Err() == nil {
			state.restoreRun(run)
		}
	}
	if version == snapshotVersion {
		for _, record := range readClientRecords(decoder, batch, len(state.traders)) {
			state.clients.addRecord(record, batch)
		}
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode admission snapshot: %w", err)
	}
	return state, nil
}

func (s *State) restoreRun(run nonceRun) {
	s.nonces.addRun(run)
	for i, extension := range run.extensions {
		if entry := &run.entries[i]; extension.clientID != 0 {
			s.clients.addRecord(clientRecord{clientKey{entry.trader, extension.clientID}, entry.nonce, run.batch + uint64(extension.clientLifetime)}, s.batch)
		}
	}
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
