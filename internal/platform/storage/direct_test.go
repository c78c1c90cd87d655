package storage

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// directTestLog is a log on the operating system's disk, with the records that it must hold.
type directTestLog struct {
	*Log
	t           *testing.T
	random      *mathrand.ChaCha8
	expected    map[Position][]byte
	growthBytes int
}

func openDirectTestLog(t *testing.T) *directTestLog {
	directory, err := OpenDirectory(t.TempDir())
	require.NoError(t, err)
	l := &directTestLog{Log: &Log{directory: directory}, t: t, random: mathrand.NewChaCha8([32]byte{}), expected: map[Position][]byte{}}
	l.reopen()
	if l.direct == nil {
		t.Skip("the file system has no direct writes")
	}
	t.Cleanup(func() { require.NoError(t, l.Close()) })
	return l
}

func (l *directTestLog) reopen() {
	if l.file != nil {
		require.NoError(l.t, l.Close())
	}
	visited := map[Position][]byte{}
	options := LogOptions{SegmentBytes: 16 * directBlockBytes, BypassCache: true, GrowthBytes: l.growthBytes, FillRandom: func(salt []byte) { rand.Read(salt) }}
	log, err := OpenLog(l.directory, options, func(position Position, record []byte) error {
		visited[position] = record
		return nil
	})
	require.NoError(l.t, err)
	require.NoError(l.t, log.Corruption())
	require.Equal(l.t, l.expected, visited)
	l.Log = log
}

// appendAndRead also brings the block of the next append into the page cache.
func (l *directTestLog) appendAndRead(byteCount int) {
	record := make([]byte, byteCount)
	_, _ = l.random.Read(record) // It cannot fail.
	position := l.Append(record)
	require.NoError(l.t, l.Sync())
	stored, err := l.Read(position)
	require.NoError(l.t, err)
	require.Equal(l.t, record, stored)
	l.expected[position] = record
}

func TestDirectWritesSurviveReopeningAndTheReuseOfSegments(t *testing.T) {
	l := openDirectTestLog(t)
	const firstBlockBytes = directBlockBytes - segmentHeaderBytes - blockHeaderBytes
	for round := range 4 {
		for _, byteCount := range []int{firstBlockBytes, 1, 100, directBlockBytes, 3*directBlockBytes + round, 20 * directBlockBytes, 5} {
			l.appendAndRead(byteCount)
			require.NotNil(t, l.direct)
		}
		l.reopen()
		l.appendAndRead(7)
		require.NoError(t, l.Prune(l.End()))
		for position := range l.expected {
			if position.Segment < l.End().Segment {
				delete(l.expected, position)
			}
		}
	}
	l.reopen()
}

func TestFileWithGrowthBytesRarelyChangesItsLength(t *testing.T) {
	l := openDirectTestLog(t)
	l.growthBytes = 4 * directBlockBytes
	l.reopen()
	sizes := map[int64]bool{}
	for range 14 {
		l.appendAndRead(directBlockBytes - blockHeaderBytes)
		size, err := l.file.Size()
		require.NoError(t, err)
		sizes[size] = true
	}
	require.Len(t, sizes, 3)
	l.reopen()
	l.appendAndRead(100)
	l.reopen()
}

func TestRefusedDirectWriteIsRepeatedThroughThePageCache(t *testing.T) {
	l := openDirectTestLog(t)
	l.appendAndRead(100)
	// Most file systems refuse a misaligned buffer. The others write it.
	head := l.direct.buffer[:directBlockBytes]
	l.direct.buffer = append(make([]byte, 1, 4*directBlockBytes), head...)[1 : 4*directBlockBytes]
	l.appendAndRead(200)
	l.appendAndRead(300)
	l.reopen()
}

func TestDirectWriterFreesTheBufferOfALargeSync(t *testing.T) {
	l := openDirectTestLog(t)
	l.options.SegmentBytes = 2 * maxRetainedBufferBytes
	l.appendAndRead(maxRetainedBufferBytes/2 + 1)
	require.LessOrEqual(t, cap(l.direct.buffer), maxRetainedBufferBytes)
	l.appendAndRead(100)
	l.reopen()
}
