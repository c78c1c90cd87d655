package archive

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func TestSpoolFreesOnlyTheReservedDiskSpace(t *testing.T) {
	const objectBytes, totalBytes = 100_000, 16 * 100_000
	disk := memoryfs.New()
	s, cluster := openTestSpool(t, disk)
	otherBytes := 0
	s.config.MaxSpoolBytes = DefaultMaxSpoolBytes
	s.config.MeasureDisk = func() (int64, int64) { return int64(totalBytes - otherBytes - disk.UsedBytes()), totalBytes }
	names := []string{formatName(inputDirectory, 1), formatName(snapshotDirectory, 10), formatName(inputDirectory, 11), formatName(inputDirectory, 21)}
	for index, name := range names {
		s.addUpload(&upload{object: s.newObject(name, make([]byte, objectBytes)), isStored: []bool{index >= 2, false}}, 0, func(err error) { require.NoError(t, err) })
		cluster.RunFor(time.Second)
	}
	requireKept := func(writeErr error, expected ...bool) {
		for range 3 {
			s.evictForDiskSpace(func() error { return writeErr })
			cluster.RunFor(time.Second)
		}
		for index, name := range names {
			require.Equal(t, expected[index], s.hasObject(name), name)
		}
	}
	requireKept(syscall.EIO, true, true, true, true)
	otherBytes = 8*objectBytes + objectBytes/2
	requireKept(nil, true, true, false, true)
	requireKept(syscall.EDQUOT, true, false, false, false)
}

func TestFullSpoolKeepsProofsThatNoStoreHas(t *testing.T) {
	s, cluster := openTestSpool(t, memoryfs.New())
	segment := FindSegment(s.config.Network, 1)
	for _, name := range []string{formatCertificateName(segment), formatFinalizationName(segment)} {
		added := &upload{object: s.newObject(name, make([]byte, s.config.MaxSpoolBytes+1)), isStored: []bool{false}}
		s.addUpload(added, 0, func(err error) { require.NoError(t, err) })
		cluster.RunFor(time.Second)
		require.True(t, s.hasObject(name), name)
	}
}
