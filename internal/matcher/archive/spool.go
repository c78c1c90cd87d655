package archive

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	spoolDirectory = "spool"
	// nameSeparator replaces the slash of an object's name in its file's name.
	nameSeparator = "_"
)

// spool keeps compressed objects on the matcher's disk until every store has them. Above its limit, or if the disk is nearly
// full, it drops the oldest, except the irreplaceable ones. It keeps a Gap instead of an irreplaceable segment whose source is unreadable.
type spool struct {
	config    *Config
	directory storage.FS
	// queue serializes the changes to directory.
	queue node.Queue
	// uploads is in batch order. byteCount sums their lengths, which are 0 for gap records.
	uploads   []*upload
	byteCount int64
	isWriting bool
	// isMeasuring is set while evictForDiskSpace waits for queue.
	isMeasuring bool
	// lastGap is extended if the next dropped segment follows it.
	lastGap Gap
}

func openSpool(config *Config) (*spool, error) {
	directory, err := config.FS.Sub(spoolDirectory)
	if err != nil {
		return nil, err
	}
	s := &spool{config: config, directory: directory, queue: config.Environment.NewQueue()}
	fileNames, err := directory.List()
	for _, fileName := range fileNames {
		if kind, base, isObject := strings.Cut(fileName, nameSeparator); isObject {
			err = errors.Join(err, s.restoreUpload(kind, base))
		}
	}
	slices.SortStableFunc(s.uploads, func(a, b *upload) int { return cmp.Compare(path.Base(a.object.Name), path.Base(b.object.Name)) })
	return s, err
}

// maxRereadCount is how often a spooled file that gives EIO is read again. The delays double from 1 s, and add up to 68 minutes.
const maxRereadCount = 12

// restoreUpload counts a damaged file as empty. Its upload fails, and then it is dropped.
func (s *spool) restoreUpload(kind, base string) error {
	restored := &upload{object: s.newObject(kind+"/"+base, nil), isStored: make([]bool, len(s.config.Stores))}
	if batch, _ := strconv.ParseUint(base, 10, 64); kind == inputDirectory && batch > 0 {
		restored.inputs = FindSegment(s.config.Network, batch)
	}
	file, err := s.directory.Open(formatFileName(restored.object.Name))
	if err == nil {
		defer file.Close()
		if kind != gapDirectory {
			restored.byteCount, err = file.Size()
		}
	}
	if storage.IsUnavailable(err) {
		return err
	}
	s.uploads, s.byteCount = append(s.uploads, restored), s.byteCount+restored.byteCount
	return nil
}

func formatFileName(objectName string) string {
	return strings.Replace(objectName, "/", nameSeparator, 1)
}

// newObject reads its file unless content is given. It replaces a copy with other bytes, which need not
// be corrupt, unless that copy is certified or belongs to another chain.
func (s *spool) newObject(name string, content []byte) *objectstore.Object {
	read := func() ([]byte, error) {
		if content != nil {
			return content, nil
		}
		return storage.ReadFile(s.directory, formatFileName(name))
	}
	network := s.config.Network
	return &objectstore.Object{Name: name, Build: read, CheckUpload: newChainCheck(network, name), OnCorrupt: func(error) {}, Verify: func(stored []byte) error {
		expected, err := read()
		if err == nil && !bytes.Equal(stored, expected) && verifyCertified(network, name, stored, expected) != nil {
			return errors.New("the copy differs from the spooled file")
		}
		return err
	}}
}

// addUpload moves an upload from the logs to a file, and then calls done. If the logs are damaged, or the disk is
// full and the upload is replaceable, it drops the upload. After any other failure, done receives the error, and the upload is unchanged.
// EIO may be transient, so it counts as damage only from retryDeadline.
func (s *spool) addUpload(added *upload, retryDeadline time.Duration, done func(error)) {
	var content []byte
	var err error
	object := added.object
	s.isWriting = true
	s.queue.Run(func() {
		if content, err = object.GetVerifiedContent(); err == nil {
			err = storage.WriteFile(s.directory, formatFileName(object.Name), content)
		}
	}, func() {
		s.isWriting = false
		mayBeTransient := storage.IsUnavailable(err) || storage.IsUnreadable(err) && s.config.Environment.Now() < retryDeadline
		isDiskFull := isDiskFullError(err)
		if isDiskFull && added.isIrreplaceable() || !isDiskFull && mayBeTransient {
			done(err)
			return
		}
		added.object, added.byteCount = s.newObject(object.Name, nil), int64(len(content))
		s.uploads, s.byteCount = append(s.uploads, added), s.byteCount+added.byteCount
		if err != nil || added.isComplete() {
			s.removeUpload(added, fmt.Sprintf("spooling failed: %v", err))
		}
		s.evictAboveLimit()
		done(nil)
	})
}

func (s *spool) hasObject(name string) bool {
	return slices.ContainsFunc(s.uploads, func(u *upload) bool { return u.object.Name == name })
}

func (s *spool) findUpload(store int) *upload {
	now := s.config.Environment.Now()
	if index := slices.IndexFunc(s.uploads, func(u *upload) bool { return !u.isStored[store] && u.retryAt <= now }); index >= 0 {
		return s.uploads[index]
	}
	return nil
}

// handleResult takes the result of an attempt to upload, and ignores it if the upload is not in the spool.
func (s *spool) handleResult(attempted *upload, err error) {
	switch {
	case !slices.Contains(s.uploads, attempted):
	case errors.Is(err, objectstore.ErrNoSource) && storage.IsUnreadable(err) && attempted.readErrorCount < maxRereadCount:
		attempted.retryAt = s.config.Environment.Now() + time.Second<<attempted.readErrorCount
		attempted.readErrorCount++
	case attempted.isComplete() || (errors.Is(err, objectstore.ErrNoSource) && !storage.IsUnavailable(err)):
		s.removeUpload(attempted, fmt.Sprintf("the spooled file is unreadable: %v", err))
	default:
		attempted.object.ReleaseContent()
	}
}

// removeUpload records a gap for reason if the upload is a segment that no store has.
func (s *spool) removeUpload(removed *upload, reason string) {
	s.uploads = slices.DeleteFunc(s.uploads, func(other *upload) bool { return other == removed })
	if s.byteCount -= removed.byteCount; !removed.isComplete() {
		s.config.Environment.Logger().Error("dropped an object that a store lacks", "object", removed.object.Name, "is_stored", removed.isStored, "reason", reason)
		s.config.Environment.Metrics().AddCounter("archive_dropped_objects", 1)
	}
	if removed.isIrreplaceable() && removed.inputs.FirstBatch > 0 {
		s.recordGap(Gap{removed.inputs, s.config.Index, reason})
	}
	fileName := formatFileName(removed.object.Name)
	s.changeFile(func() error { return s.directory.Remove(fileName) })
}

// recordGap keeps the record in memory too, so that it reaches the stores although the disk is full.
func (s *spool) recordGap(gap Gap) {
	if s.lastGap.LastBatch+1 == gap.FirstBatch && s.lastGap.Reason == gap.Reason {
		gap.FirstBatch = s.lastGap.FirstBatch
	}
	s.lastGap = gap
	name := gap.formatName()
	content, _ := json.Marshal(gap) // A Gap is always encodable.
	s.uploads = slices.DeleteFunc(s.uploads, func(other *upload) bool { return other.object.Name == name })
	s.uploads = slices.Insert(s.uploads, 0, &upload{object: s.newObject(name, content), isStored: make([]bool, len(s.config.Stores))})
	s.changeFile(func() error { return storage.WriteFile(s.directory, formatFileName(name), content) })
}

func (s *spool) changeFile(change func() error) {
	s.queue.Run(func() {
		if err := change(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.config.Environment.Logger().Warn("cannot change a file in the spool", "error", err)
		}
	}, nil)
}
