package store

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// evictionRecorder lists the files on which DropCache is called.
type evictionRecorder struct {
	storage.FS
	names *[]string
}

type recordedFile struct {
	storage.File
	onDropCache func()
}

func (r evictionRecorder) Sub(name string) (storage.FS, error) {
	directory, err := r.FS.Sub(name)
	return evictionRecorder{directory, r.names}, err
}

func (r evictionRecorder) Open(name string) (storage.File, error) {
	file, err := r.FS.Open(name)
	return recordedFile{file, func() { *r.names = append(*r.names, name) }}, err
}

func (f recordedFile) DropCache() error {
	f.onDropCache()
	return f.File.DropCache()
}

func TestOnlyAFastLogLeavesThePageCache(t *testing.T) {
	var evicted []string
	root := memoryfs.New().Root()
	s := openTestStoreIn(t, evictionRecorder{root, &evicted})
	for batch := range byte(4) {
		s.cluster.RunFor(2 * time.Second)
		s.flushChunk(newRevealChunk(1 + batch))
	}
	require.Empty(t, evicted)
	s.flushChunk(newRevealChunk(5))
	s.flushChunk(newRevealChunk(6))
	directory, err := root.Sub(chunkDirectory)
	require.NoError(t, err)
	segments, err := directory.List()
	require.NoError(t, err)
	segments = slices.DeleteFunc(segments, func(name string) bool { return path.Ext(name) != ".log" })
	require.Equal(t, segments[2:4], evicted)
}
