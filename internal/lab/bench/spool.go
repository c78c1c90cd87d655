package bench

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"kiwara.example/kiwara/internal/lab/loadgen"
)

// spool is an unbounded queue of a generator's history, so that a slow checker never delays the load.
// The history waits outside the heap: in memory up to a limit, since the nodes may share the disk, and then in a temporary file.
// It has one writer and one reader.
type spool struct {
	memoryLimitBytes int64

	mutex        sync.Mutex
	changed      sync.Cond
	memory, disk spoolFile
	parts        []spooledPart
	isEnded      bool
}

// spoolFile is created on demand, and is written from its start again whenever it has no part.
type spoolFile struct {
	file      *os.File
	endOffset int64
	partCount int
}

type spooledPart struct {
	partHeader
	source *spoolFile
	offset int64
}

func newSpool(memoryLimitBytes int64) *spool {
	s := &spool{memoryLimitBytes: memoryLimitBytes}
	s.changed.L = &s.mutex
	return s
}

// addPart copies and releases taken.
func (s *spool) addPart(taken loadgen.History) error {
	defer taken.Release()
	header := partHeader{CompleteThrough: taken.CompleteThrough}
	for _, block := range taken.Blocks {
		header.Length += int64(len(block))
	}
	part, err := s.allocatePart(header)
	if err != nil {
		return fmt.Errorf("create a file for the history: %w", err)
	}
	writer := io.NewOffsetWriter(part.source.file, part.offset)
	for _, block := range taken.Blocks {
		if _, err := writer.Write(block); err != nil {
			return fmt.Errorf("spool the history for the checker: %w", err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.parts = append(s.parts, part)
	s.changed.Signal()
	return nil
}

func (s *spool) allocatePart(header partHeader) (part spooledPart, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target, createFile := &s.memory, createMemoryFile
	if target.endOffset+header.Length >= s.memoryLimitBytes {
		target, createFile = &s.disk, createUnlinkedFile
	}
	if target.file == nil {
		target.file, err = createFile()
	}
	part = spooledPart{header, target, target.endOffset}
	target.endOffset += header.Length
	target.partCount++
	return part, err
}

func createUnlinkedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "kiwara-history-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// endInput follows the last addPart.
func (s *spool) endInput() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isEnded = true
	s.changed.Signal()
}

// consumePart waits for the oldest part, passes it to consume and removes it. It returns io.EOF after the last one.
func (s *spool) consumePart(consume func(partHeader, io.Reader) error) error {
	s.mutex.Lock()
	for len(s.parts) == 0 && !s.isEnded {
		s.changed.Wait()
	}
	if len(s.parts) == 0 {
		s.mutex.Unlock()
		return io.EOF
	}
	part := s.parts[0]
	s.parts = s.parts[1:]
	s.mutex.Unlock()
	defer s.releasePart(part)
	return consume(part.partHeader, io.NewSectionReader(part.source.file, part.offset, part.Length))
}

func (s *spool) releasePart(part spooledPart) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	part.source.partCount--
	if part.source.partCount == 0 {
		part.source.endOffset = 0
	}
}

// closeFiles must follow the last use of s.
func (s *spool) closeFiles() (err error) {
	for _, file := range []*os.File{s.memory.file, s.disk.file} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
