package verdict

import (
	"encoding/binary"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	idPrefixBytes = len(protocol.EnvelopeIDPrefix{})
	// maxEntryBytes allows for a trader, a code, a lifetime, a nonce, an ID, and a client ID with its lifetime.
	maxEntryBytes = binary.MaxVarintLen32 + 1 + binary.MaxVarintLen16 + binary.MaxVarintLen64 + codec.HashBytes + 4 + binary.MaxVarintLen16
	// hasClientIDFlag is added to the code of a compact entry that ends with a client ID and its lifetime. None does before rules 4.
	hasClientIDFlag = 0x80
)

// appendFullRuns writes the runs of snapshot version 1.
func appendFullRuns(buffer []byte, runs []nonceRun) []byte {
	buffer = codec.AppendCount(growForRuns(buffer, runs), len(runs))
	for _, run := range runs {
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

// appendCompactRuns writes the entries that are unexpired after batch. The trader and the
// nonce of each are the differences from those of the previous one.
func appendCompactRuns(buffer []byte, runs []nonceRun, batch uint64) []byte {
	runs = slices.DeleteFunc(slices.Clone(runs), func(run nonceRun) bool { return run.batch+uint64(run.maxLifetime) <= batch })
	buffer = codec.AppendCount(growForRuns(buffer, runs), len(runs))
	for _, run := range runs {
		isUnexpired := func(entry *nonceEntry) bool { return run.batch+uint64(entry.getRetention()) > batch }
		entryCount := 0
		for i := range run.entries {
			if isUnexpired(&run.entries[i]) {
				entryCount++
			}
		}
		buffer = codec.AppendCount(binary.BigEndian.AppendUint64(buffer, run.batch), entryCount)
		previous := &nonceEntry{}
		for i := range run.entries {
			if entry := &run.entries[i]; isUnexpired(entry) {
				buffer, previous = appendCompactEntry(buffer, entry, previous), entry
			}
		}
	}
	return buffer
}

func appendCompactEntry(buffer []byte, entry, previous *nonceEntry) []byte {
	code := byte(entry.code)
	if entry.clientID != 0 {
		code |= hasClientIDFlag
	}
	buffer = append(binary.AppendUvarint(buffer, uint64(entry.trader-previous.trader)), code)
	buffer = binary.AppendUvarint(buffer, uint64(entry.lifetime))
	buffer = append(binary.AppendVarint(buffer, int64(entry.nonce-previous.nonce)), entry.id[:idPrefixBytes]...)
	if entry.clientID != 0 {
		buffer = binary.AppendUvarint(binary.BigEndian.AppendUint32(buffer, entry.clientID), uint64(entry.clientLifetime))
	}
	return buffer
}

func growForRuns(buffer []byte, runs []nonceRun) []byte {
	capacity := binary.MaxVarintLen64
	for _, run := range runs {
		capacity += (1 + len(run.entries)) * maxEntryBytes
	}
	return slices.Grow(buffer, capacity)
}

// entryReader reads the entry after previous, which is zero for the first of a run.
type entryReader func(decoder *codec.Decoder, previous *nonceEntry) nonceEntry

func readFullEntry(decoder *codec.Decoder, _ *nonceEntry) nonceEntry {
	return nonceEntry{
		trader: protocol.TraderID(decoder.Uvarint32()), code: protocol.VerdictCode(decoder.Uint8()),
		lifetime: uint16(decoder.Int(math.MaxUint16)), nonce: decoder.Uint64(), id: decoder.Hash(),
	}
}

func readCompactEntry(decoder *codec.Decoder, previous *nonceEntry) nonceEntry {
	entry := nonceEntry{
		trader: previous.trader + protocol.TraderID(decoder.Uvarint32()), code: protocol.VerdictCode(decoder.Uint8()),
		lifetime: uint16(decoder.Int(math.MaxUint16)), nonce: previous.nonce + uint64(decoder.Varint()),
	}
	decoder.Fill(entry.id[:idPrefixBytes])
	if entry.code&hasClientIDFlag != 0 {
		entry.code, entry.clientID = entry.code&^hasClientIDFlag, decoder.Uint32()
		entry.clientLifetime = uint16(decoder.Int(math.MaxUint16))
	}
	return entry
}

func readEntries(decoder *codec.Decoder, traderCount int, readEntry entryReader) []nonceEntry {
	entries, previous := make([]nonceEntry, decoder.Count(idPrefixBytes)), &nonceEntry{}
	for i := range entries {
		entries[i] = readEntry(decoder, previous)
		if trader := entries[i].trader; int(trader) >= traderCount || trader < previous.trader {
			decoder.Failf("nonce entry of trader %d is unsorted or not among %d traders", trader, traderCount)
		}
		previous = &entries[i]
	}
	return entries
}
