package archive

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
)

const (
	// The spool leaves maxReservedBytes of the disk, or 1 / reserveDivisor of a smaller one, to the logs and snapshots.
	maxReservedBytes = 2 << 30
	reserveDivisor   = 4
	// fullDiskEvictionBytes is the least that the spool frees after a write has failed for lack of space.
	fullDiskEvictionBytes = 64 << 20
)

func isDiskFullError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// findEvictable returns the oldest upload that some store has, or else the oldest snapshot, or else nil.
func (s *spool) findEvictable() *upload {
	index := slices.IndexFunc(s.uploads, func(u *upload) bool { return u.byteCount > 0 && slices.Contains(u.isStored, true) })
	if index < 0 {
		index = slices.IndexFunc(s.uploads, func(u *upload) bool { return u.byteCount > 0 && !u.isIrreplaceable() })
	}
	if index < 0 {
		return nil
	}
	return s.uploads[index]
}

// evictDownTo drops replaceable uploads while the spool exceeds maxBytes.
func (s *spool) evictDownTo(maxBytes int64, reason string) {
	for s.byteCount > maxBytes {
		evicted := s.findEvictable()
		if evicted == nil {
			return
		}
		s.removeUpload(evicted, reason)
	}
}

func (s *spool) evictAboveLimit() {
	s.evictDownTo(s.config.MaxSpoolBytes, fmt.Sprintf("the spool exceeded its limit of %d bytes", s.config.MaxSpoolBytes))
}

// evictForDiskSpace restores the reserve of free space. getWriteError returns the matcher's current write errors, which
// show a full disk that Policy.MeasureDisk does not, as under a quota.
func (s *spool) evictForDiskSpace(getWriteError func() error) {
	if s.isMeasuring || s.findEvictable() == nil || s.config.MeasureDisk == nil && !isDiskFullError(getWriteError()) {
		return
	}
	var freeBytes, totalBytes int64
	// The queue has removed the files of all earlier evictions when it measures.
	measuredBytes := s.byteCount
	s.isMeasuring = true
	s.queue.Run(func() {
		if s.config.MeasureDisk != nil {
			freeBytes, totalBytes = s.config.MeasureDisk()
		}
	}, func() {
		s.isMeasuring = false
		reservedBytes := min(maxReservedBytes, totalBytes/reserveDivisor)
		if err := getWriteError(); isDiskFullError(err) {
			s.evictDownTo(measuredBytes-max(fullDiskEvictionBytes, reservedBytes-freeBytes), fmt.Sprintf("the disk is full: %v", err))
		} else if freeBytes < reservedBytes {
			s.evictDownTo(measuredBytes-(reservedBytes-freeBytes), fmt.Sprintf("the disk has %d free bytes, and %d are reserved for the logs", freeBytes, reservedBytes))
		}
	})
}
