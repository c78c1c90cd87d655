package verdict

import (
	"encoding/binary"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	// usualEntryBytes covers a compact entry of an SDK's envelope, with a client ID.
	usualEntryBytes = 32
	// hasClientIDFlag is added to the code of a compact entry that ends with a client ID and its lifetime, which only rules 4 have.
	hasClientIDFlag = 0x80
	// minClientRecordBytes covers a trader, a client ID, a nonce and a lifetime.
	minClientRecordBytes = 4
)

// appendFullRuns writes the runs of snapshot version 1.
func appendFullRuns(buffer []byte, runs []nonceRun) []byte {
	buffer = codec.AppendCount(buffer, len(runs))
	for _, run := range runs {
		buffer = codec.AppendCount(binary.BigEndian.AppendUint64(buffer, run.batch), len(run.entries))
		for i := range run.entries {
			entry := &run.entries[i]
			buffer = append(binary.AppendUvarint(buffer, uint64(entry.trader)), byte(entry.code))
			buffer = binary.AppendUvarint(buffer, uint64(entry.lifetime))
			buffer = append(binary.BigEndian.AppendUint64(buffer, entry.nonce), entry.idPrefix[:]...)
			buffer = append(buffer, run.extensions[i].idSuffix[:]...)
		}
	}
	return buffer
}

// appendCompactRuns writes the entries that are kept after batch. The trader and the
// nonce of each are the differences from those of the previous one.
func appendCompactRuns(buffer []byte, runs []nonceRun, batch uint64) []byte {
	runs = slices.DeleteFunc(slices.Clone(runs), func(run nonceRun) bool { return run.batch+uint64(run.maxRetention) <= batch })
	entryCounts, totalCount := make([]int, len(runs)), 0
	for index := range runs {
		entryCounts[index] = runs[index].countKeptEntries(batch)
		totalCount += entryCounts[index]
	}
	buffer = codec.AppendCount(slices.Grow(buffer, totalCount*usualEntryBytes), len(runs))
	for index := range runs {
		run, previous := &runs[index], &nonceEntry{}
		buffer = codec.AppendCount(binary.BigEndian.AppendUint64(buffer, run.batch), entryCounts[index])
		for i := range run.entries {
			if run.isKeptAfter(i, batch) {
				buffer, previous = run.appendCompactEntry(buffer, i, previous), &run.entries[i]
			}
		}
	}
	return buffer
}

func (r *nonceRun) isKeptAfter(index int, batch uint64) bool {
	return r.batch+uint64(r.getRetention(index)) > batch
}

func (r *nonceRun) countKeptEntries(batch uint64) (count int) {
	for i := range r.entries {
		if r.isKeptAfter(i, batch) {
			count++
		}
	}
	return count
}

func (r *nonceRun) appendCompactEntry(buffer []byte, index int, previous *nonceEntry) []byte {
	entry, hasClientID := &r.entries[index], r.extensions != nil && r.extensions[index].clientID != 0
	code := byte(entry.code)
	if hasClientID {
		code |= hasClientIDFlag
	}
	buffer = append(binary.AppendUvarint(buffer, uint64(entry.trader-previous.trader)), code)
	buffer = binary.AppendUvarint(buffer, uint64(entry.lifetime))
	buffer = append(binary.AppendVarint(buffer, int64(entry.nonce-previous.nonce)), entry.idPrefix[:]...)
	if hasClientID {
		extension := &r.extensions[index]
		buffer = binary.AppendUvarint(binary.BigEndian.AppendUint32(buffer, extension.clientID), uint64(extension.clientLifetime))
	}
	return buffer
}

// removeExtensions returns copies of runs as rules 5 have them.
func removeExtensions(runs []nonceRun) []nonceRun {
	runs = slices.Clone(runs)
	for index := range runs {
		if run := &runs[index]; run.extensions != nil {
			run.extensions = nil
			run.maxRetention = slices.MaxFunc(run.entries, func(a, b nonceEntry) int { return int(a.lifetime) - int(b.lifetime) }).lifetime
		}
	}
	return runs
}

// entryReader reads the entry after previous, which is zero for the first of a run.
type entryReader func(decoder *codec.Decoder, previous *nonceEntry) (nonceEntry, entryExtension)

func readFullEntry(decoder *codec.Decoder, _ *nonceEntry) (entry nonceEntry, extension entryExtension) {
	entry = nonceEntry{
		trader: protocol.TraderID(decoder.Uvarint32()), code: protocol.VerdictCode(decoder.Uint8()),
		lifetime: uint16(decoder.Int(math.MaxUint16)), nonce: decoder.Uint64(),
	}
	decoder.Fill(entry.idPrefix[:])
	decoder.Fill(extension.idSuffix[:])
	return entry, extension
}

func readCompactEntry(decoder *codec.Decoder, previous *nonceEntry) (entry nonceEntry, extension entryExtension) {
	entry = nonceEntry{
		trader: previous.trader + protocol.TraderID(decoder.Uvarint32()), code: protocol.VerdictCode(decoder.Uint8()),
		lifetime: uint16(decoder.Int(math.MaxUint16)), nonce: previous.nonce + uint64(decoder.Varint()),
	}
	decoder.Fill(entry.idPrefix[:])
	if entry.code&hasClientIDFlag != 0 {
		entry.code, extension.clientID = entry.code&^hasClientIDFlag, decoder.Uint32()
		extension.clientLifetime = uint16(decoder.Int(math.MaxUint16))
	}
	return entry, extension
}

// readRun reads one run of a snapshot of version.
func readRun(decoder *codec.Decoder, version uint8, traderCount int) nonceRun {
	readEntry := entryReader(readCompactEntry)
	if version == fullIDSnapshotVersion {
		readEntry = readFullEntry
	}
	run, previous := nonceRun{batch: decoder.Uint64()}, &nonceEntry{}
	run.entries = make([]nonceEntry, decoder.Count(idPrefixBytes))
	if version < snapshotVersion {
		run.extensions = make([]entryExtension, len(run.entries))
	}
	for i := range run.entries {
		entry, extension := readEntry(decoder, previous)
		if int(entry.trader) >= traderCount || entry.trader < previous.trader {
			decoder.Failf("nonce entry of trader %d is unsorted or not among %d traders", entry.trader, traderCount)
		}
		run.entries[i], previous = entry, &run.entries[i]
		if run.extensions != nil {
			run.extensions[i] = extension
		} else if extension.clientID != 0 {
			decoder.Failf("nonce entry of trader %d has a client ID in version %d", entry.trader, version)
		}
	}
	return run
}

// appendClientRecords writes the records that are unexpired after batch. The trader and the
// nonce of each are the differences from those of the previous one.
func appendClientRecords(buffer []byte, records []clientRecord, batch uint64) []byte {
	records = sortUnexpiredRecords(records, batch)
	buffer = codec.AppendCount(buffer, len(records))
	var previous clientRecord
	for _, record := range records {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(record.trader-previous.trader)), uint64(record.clientID))
		buffer = binary.AppendUvarint(binary.AppendVarint(buffer, int64(record.nonce-previous.nonce)), record.expiryBatch-batch)
		previous = record
	}
	return buffer
}

func readClientRecords(decoder *codec.Decoder, batch uint64, traderCount int) []clientRecord {
	records := make([]clientRecord, decoder.Count(minClientRecordBytes))
	var previous clientRecord
	for i := range records {
		key := clientKey{previous.trader + protocol.TraderID(decoder.Uvarint32()), decoder.Uvarint32()}
		if int(key.trader) >= traderCount || key.compare(previous.clientKey) <= 0 {
			decoder.Failf("record of trader %d and client %d is unsorted or not among %d traders", key.trader, key.clientID, traderCount)
			return nil
		}
		records[i] = clientRecord{key, previous.nonce + uint64(decoder.Varint()), batch + uint64(decoder.Int(math.MaxUint16))}
		previous = records[i]
	}
	return records
}
