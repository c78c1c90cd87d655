package fix

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"

	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	// maxBufferedBytes of a scratchLog and twice maxRecentKeys of a scratchMap stay in memory, so a short session uses no file.
	maxBufferedBytes = 1 << 20
	maxRecentKeys    = 25_000
	// Each hash table on disk has tableGrowthFactor times the slots of the previous one, and is filled to a half.
	firstTableSlots   = 1 << 20
	tableGrowthFactor = 4
	// A slot is a key's digest and its record's offset, or zero.
	digestBytes  = 16
	slotBytes    = digestBytes + 8
	slotsPerRead = 8
	// recordHeaderBytes holds the lengths of a record's key and value.
	recordHeaderBytes = 8
	usualRecordBytes  = 128
	// A keyFilter has 8 MiB. It passes 1% of the absent keys at 5 million keys, and most of them at 50 million.
	filterWords      = 1 << 20
	filterBitsPerKey = 5
)

// scratchSpace provides files for data that the journal can rebuild. They have no name and are never synced.
// A nil scratchSpace keeps everything in memory. It is not safe for concurrent use.
type scratchSpace struct {
	directory storage.FS
	// fileName is that of each file until createFile returns.
	fileName string
	files    []storage.File
	// err is the first failure. Writes then stay in memory, and reads may miss stored data, so nothing derived from one may be stored or sent.
	err error
}

func (s *scratchSpace) isWritable() bool { return s != nil && s.err == nil }

func (s *scratchSpace) recordError(err error) (isSuccess bool) {
	s.err = cmp.Or(s.err, err)
	return err == nil
}

// createFile returns a file of sizeBytes zeros, or nil after a failure.
func (s *scratchSpace) createFile(sizeBytes int64) storage.File {
	file, err := s.directory.Create(s.fileName)
	if !s.recordError(err) {
		return nil
	}
	s.files = append(s.files, file)
	if !s.recordError(errors.Join(s.directory.Remove(s.fileName), file.Truncate(sizeBytes))) {
		return nil
	}
	return file
}

// closeFiles frees the files. Their users must be discarded.
func (s *scratchSpace) closeFiles() {
	if s == nil {
		return
	}
	for _, file := range s.files {
		_ = file.Close() // Its content is no longer needed.
	}
	s.files = nil
}

// scratchLog is a sequence of bytes of which only the end is in memory.
type scratchLog struct {
	space     *scratchSpace
	file      storage.File
	fileBytes int64
	buffer    []byte
}

func (l *scratchLog) getSize() int64 { return l.fileBytes + int64(len(l.buffer)) }

func (l *scratchLog) appendBytes(data []byte) {
	l.buffer = append(l.buffer, data...)
	if len(l.buffer) < maxBufferedBytes || !l.space.isWritable() {
		return
	}
	if l.file == nil {
		l.file = l.space.createFile(0)
	}
	if l.file == nil {
		return
	}
	if _, err := l.file.WriteAt(l.buffer, l.fileBytes); l.space.recordError(err) {
		l.fileBytes, l.buffer = l.getSize(), l.buffer[:0]
	}
}

// ReadAt implements io.ReaderAt.
func (l *scratchLog) ReadAt(destination []byte, offset int64) (int, error) {
	if end := offset + int64(len(destination)); offset < 0 || end > l.getSize() {
		return 0, fmt.Errorf("bytes %d to %d are outside a scratch log of %d bytes", offset, end, l.getSize())
	}
	storedBytes := min(max(l.fileBytes-offset, 0), int64(len(destination)))
	if storedBytes > 0 {
		if _, err := l.file.ReadAt(destination[:storedBytes], offset); !l.space.recordError(err) {
			return 0, err
		}
	}
	copy(destination[storedBytes:], l.buffer[max(offset-l.fileBytes, 0):])
	return len(destination), nil
}

type keyDigest [digestBytes]byte

func hashKey(key string) keyDigest {
	digest := sha256.Sum256([]byte(key))
	return keyDigest(digest[:])
}

// keyFilter is a Bloom filter that sets all bits of a key in one word. It saves the search for a new key its reads.
type keyFilter [filterWords]uint64

func (f *keyFilter) locateBits(digest keyDigest) (word *uint64, mask uint64) {
	const wordBits = 64
	for _, position := range digest[digestBytes-filterBitsPerKey:] {
		mask |= 1 << (position % wordBits)
	}
	return &f[binary.BigEndian.Uint32(digest[:])%filterWords], mask
}

// scratchTable is a hash table with linear probing, from the digest of a key to the offset of its record.
type scratchTable struct {
	file                storage.File
	slotCount, keyCount int64
}

// findSlot returns the slot that has digest or, if there is none, the free slot for it and a recordOffset of -1.
func (t *scratchTable) findSlot(digest keyDigest) (slot, recordOffset int64, err error) {
	var slots [slotsPerRead * slotBytes]byte
	slot = int64(binary.BigEndian.Uint64(digest[:]) % uint64(t.slotCount))
	for ; ; slot %= t.slotCount {
		remaining := slots[:min(slotsPerRead, t.slotCount-slot)*slotBytes]
		if _, err := t.file.ReadAt(remaining, slot*slotBytes); err != nil {
			return 0, -1, err
		}
		for ; len(remaining) > 0; remaining = remaining[slotBytes:] {
			switch keyDigest(remaining) {
			case keyDigest{}:
				return slot, -1, nil
			case digest:
				return slot, int64(binary.BigEndian.Uint64(remaining[digestBytes:])), nil
			}
			slot++
		}
	}
}

func (t *scratchTable) setOffsets(offsets map[keyDigest]int64) error {
	encoded := make([]byte, 0, slotBytes)
	for digest, recordOffset := range offsets {
		slot, _, err := t.findSlot(digest)
		if err == nil {
			_, err = t.file.WriteAt(binary.BigEndian.AppendUint64(append(encoded, digest[:]...), uint64(recordOffset)), slot*slotBytes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// scratchMap maps strings to bytes in bounded memory. It has no pointer per key, so the garbage collector's work does not grow either.
type scratchMap struct {
	records     scratchLog
	recordCount int
	// A key's offset in recent overrides that in storing, and those override the tables, of which a later one has priority.
	recent, storing map[keyDigest]int64
	tables          []*scratchTable
	// filter has the keys of storing and of the tables. It is nil while there are none.
	filter *keyFilter
	// stored receives the result of the goroutine that copies storing to the last table. It is nil before the first.
	stored chan error
}

func (m *scratchMap) setValue(key string, value []byte) {
	if len(m.recent) >= maxRecentKeys {
		m.storeRecentOffsets()
	}
	if m.recent == nil {
		m.recent = map[keyDigest]int64{}
	}
	m.recent[hashKey(key)] = m.records.getSize()
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(make([]byte, 0, usualRecordBytes), uint32(len(key))), uint32(len(value)))
	m.records.appendBytes(append(append(header, key...), value...))
	m.recordCount++
}

// storeRecentOffsets leaves the two system calls for each key to another goroutine. A concurrent search of the table is
// correct, because a write changes only a free slot, or the offset of a key in storing.
func (m *scratchMap) storeRecentOffsets() {
	space := m.records.space
	if !space.isWritable() || m.stored != nil && !space.recordError(<-m.stored) {
		return
	}
	table := m.selectTable()
	if table == nil {
		return
	}
	table.keyCount += int64(len(m.recent))
	if m.filter == nil {
		m.filter = new(keyFilter)
	}
	for digest := range m.recent {
		word, mask := m.filter.locateBits(digest)
		*word |= mask
	}
	offsets, stored := m.recent, make(chan error, 1)
	clear(m.storing)
	m.recent, m.storing, m.stored = m.storing, offsets, stored
	go func() { stored <- table.setOffsets(offsets) }()
}

// selectTable returns a table with room for recent, or nil after a failure. A full one is followed by a new one, because
// rehashing would pause the session.
func (m *scratchMap) selectTable() *scratchTable {
	slotCount := int64(firstTableSlots)
	if len(m.tables) > 0 {
		last := m.tables[len(m.tables)-1]
		if 2*(last.keyCount+int64(len(m.recent))) <= last.slotCount {
			return last
		}
		slotCount = tableGrowthFactor * last.slotCount
	}
	file := m.records.space.createFile(slotCount * slotBytes)
	if file == nil {
		return nil
	}
	m.tables = append(m.tables, &scratchTable{file: file, slotCount: slotCount})
	return m.tables[len(m.tables)-1]
}

// findValue returns the last value of key, or nil.
func (m *scratchMap) findValue(key string) []byte {
	if m.recordCount == 0 {
		return nil
	}
	digest := hashKey(key)
	offset, isFound := m.recent[digest]
	if !isFound && m.filter != nil {
		if word, mask := m.filter.locateBits(digest); *word&mask != mask {
			return nil
		}
		offset, isFound = m.storing[digest]
	}
	for index := len(m.tables) - 1; index >= 0 && !isFound; index-- {
		var err error
		_, offset, err = m.tables[index].findSlot(digest)
		if !m.records.space.recordError(err) {
			return nil
		}
		isFound = offset >= 0
	}
	if !isFound {
		return nil
	}
	_, value := readScratchRecord(m.openRecords(offset))
	return value
}

// listRecords yields the arguments of each setValue, oldest first.
func (m *scratchMap) listRecords() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		reader := bufio.NewReader(m.openRecords(0))
		for range m.recordCount {
			if key, value := readScratchRecord(reader); value == nil || !yield(key, value) {
				return
			}
		}
	}
}

func (m *scratchMap) openRecords(offset int64) io.Reader {
	return io.NewSectionReader(&m.records, offset, m.records.getSize()-offset)
}

// readScratchRecord returns a nil value after an error, which scratchLog.ReadAt has recorded.
func readScratchRecord(reader io.Reader) (key string, value []byte) {
	var header [recordHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return "", nil
	}
	keyBytes, valueBytes := binary.BigEndian.Uint32(header[:]), binary.BigEndian.Uint32(header[recordHeaderBytes/2:])
	record := make([]byte, keyBytes+valueBytes)
	if _, err := io.ReadFull(reader, record); err != nil {
		return "", nil
	}
	return string(record[:keyBytes]), record[keyBytes:]
}
