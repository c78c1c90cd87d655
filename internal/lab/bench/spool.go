package bench

import (
	"errors"
	"fmt"
	"os"
	"sync"
)

// maxSpoolMemoryBytes bounds the history of one generator that waits in memory. The rest waits in a file.
const maxSpoolMemoryBytes = 256 << 20

// historyPart is the encoded history of one update.
type historyPart struct {
	data            []byte
	completeThrough uint64
}

// spool is an unbounded queue of one generator's history, so that a slow checker never delays the load.
// It has one writer and one reader.
type spool struct {
	memoryLimitBytes int
	// file is created on demand. fileBytes belongs to the writer.
	file      *os.File
	fileBytes int64

	mutex       sync.Mutex
	changed     sync.Cond
	entries     []spoolEntry
	memoryBytes int
	isEnded     bool
}

// spoolEntry has either data, or a length and an offset in the file.
type spoolEntry struct {
	historyPart
	offset, length int64
}

func newSpool(memoryLimitBytes int) *spool {
	s := &spool{memoryLimitBytes: memoryLimitBytes}
	s.changed.L = &s.mutex
	return s
}

func (s *spool) addPart(part historyPart) error {
	entry := spoolEntry{historyPart: part}
	s.mutex.Lock()
	isMemoryFull := s.memoryBytes+len(part.data) > s.memoryLimitBytes
	s.mutex.Unlock()
	if isMemoryFull {
		entry.data, entry.offset, entry.length = nil, s.fileBytes, int64(len(part.data))
		if err := s.appendToFile(part.data); err != nil {
			return fmt.Errorf("spool the history for the checker: %w", err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries = append(s.entries, entry)
	s.memoryBytes += len(entry.data)
	s.changed.Signal()
	return nil
}

func (s *spool) appendToFile(data []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "kiwara-history-"); err != nil {
			return err
		}
	}
	_, err = s.file.WriteAt(data, s.fileBytes)
	s.fileBytes += int64(len(data))
	return err
}

// endInput follows the last addPart.
func (s *spool) endInput() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isEnded = true
	s.changed.Signal()
}

// takePart waits for the oldest part. isFound is false after the last one.
func (s *spool) takePart() (part historyPart, isFound bool, err error) {
	s.mutex.Lock()
	for len(s.entries) == 0 && !s.isEnded {
		s.changed.Wait()
	}
	if len(s.entries) == 0 {
		s.mutex.Unlock()
		return part, false, nil
	}
	entry := s.entries[0]
	s.entries[0] = spoolEntry{}
	s.entries = s.entries[1:]
	s.memoryBytes -= len(entry.data)
	s.mutex.Unlock()
	if entry.length > 0 {
		entry.data = make([]byte, entry.length)
		_, err = s.file.ReadAt(entry.data, entry.offset)
	}
	return entry.historyPart, true, err
}

// removeFile must follow endInput.
func (s *spool) removeFile() error {
	if s.file == nil {
		return nil
	}
	return errors.Join(s.file.Close(), os.Remove(s.file.Name()))
}
