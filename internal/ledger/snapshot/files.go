// Package snapshot stores a ledger node's state at each snapshot batch, checks it against the
// roots that the matchers have certified, and serves the certified snapshots to siblings.
//
// The file N.snapshot holds the state at batch N, whole or as a patch of a file B.base.
// N.certificate is written once that state has matched its certificate.
package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"strings"

	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

const (
	fileVersion       = 1
	snapshotSuffix    = ".snapshot"
	certificateSuffix = ".certificate"
	// legacyName is the one snapshot of release 0.2.0, which holds the network ID and then
	// the state. It must not be used if the file legacyUnverifiedName exists.
	legacyName           = "snapshot"
	legacyUnverifiedName = "unverified"
)

func formatName(batch uint64, suffix string) string { return fmt.Sprintf("%012d%s", batch, suffix) }

// Certified is a snapshot with the certificate of its batch.
type Certified struct {
	state.Snapshot
	Certificate *shardstate.Certificate
}

func appendShards(buffer []byte, shards []int) []byte {
	return codec.AppendList(buffer, shards, func(shard *int, buffer []byte) []byte { return codec.AppendCount(buffer, *shard) })
}

func readShards(decoder *codec.Decoder) []int {
	return codec.ReadBoundedList(decoder, math.MaxUint16, func(decoder *codec.Decoder) int { return decoder.Int(math.MaxUint16) })
}

// appendHeader appends what precedes Snapshot.Data in a whole file and in a message.
func appendHeader(buffer []byte, shards []int) []byte {
	return appendShards(append(buffer, fileVersion), shards)
}

func readSnapshot(decoder *codec.Decoder) state.Snapshot {
	decoder.Version(fileVersion)
	return state.Snapshot{Shards: readShards(decoder), Data: decoder.Raw(decoder.Remaining())}
}

func (c Certified) encodeParts() [][]byte {
	return [][]byte{appendHeader(codec.AppendBytes(nil, c.Certificate.Append(nil)), c.Shards), c.Data}
}

// DecodeCertified decodes the payload of a ledgerrpc.KindSnapshot message, without verifying it.
func DecodeCertified(payload []byte) (Certified, error) {
	decoder := codec.NewDecoder(payload)
	certificate, err := shardstate.DecodeCertificate(decoder.Bytes(math.MaxInt))
	return Certified{readSnapshot(decoder), certificate}, cmp.Or(decoder.Finish(), err)
}

// Verify checks the certificate, and every shard against it.
func (c Certified) Verify(network *protocol.Network) error {
	if err := c.Certificate.Verify(network); err != nil {
		return err
	}
	if c.Batch() != c.Certificate.Header.Batch {
		return fmt.Errorf("snapshot batch is %d, expected %d", c.Batch(), c.Certificate.Header.Batch)
	}
	return c.Certificate.CheckShards(network, c.Shards, func(visitor shardstate.Visitor) error { return c.Scan(network.Parameters.ShardCount, visitor) })
}

// Files is the snapshots in one directory. Its methods block, and its writes must not overlap others in that directory.
type Files struct {
	Directory storage.FS
	Network   *protocol.Network
}

// fileInfo describes one stored snapshot.
type fileInfo struct {
	batch       uint64
	isCertified bool
}

// list returns the snapshots in batch order.
func (f Files) list() (files []fileInfo, err error) {
	names, err := f.Directory.List()
	for _, batch := range listBatches(names, snapshotSuffix) {
		files = append(files, fileInfo{batch, slices.Contains(names, formatName(batch, certificateSuffix))})
	}
	return files, err
}

// ReadLatestShards returns the shards of the newest snapshot, and false if there is none.
func (f Files) ReadLatestShards() (shards []int, isFound bool, err error) {
	files, err := f.list()
	if len(files) == 0 {
		return nil, false, err
	}
	latest, err := f.read(formatName(files[len(files)-1].batch, snapshotSuffix), nil)
	return latest.Shards, true, err
}

func listBatches(names []string, suffix string) (batches []uint64) {
	for _, name := range names {
		if batch, _ := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64); name == formatName(batch, suffix) {
			batches = append(batches, batch)
		}
	}
	return batches
}

// Write stores a snapshot that is not yet certified.
func (f Files) Write(snapshot state.Snapshot) error {
	return storage.WriteFile(f.Directory, formatName(snapshot.Batch(), snapshotSuffix), f.Network.ID[:], appendHeader(nil, snapshot.Shards), snapshot.Data)
}

func (f Files) writeCertificate(certificate *shardstate.Certificate) error {
	return storage.WriteFile(f.Directory, formatName(certificate.Header.Batch, certificateSuffix), certificate.Append(nil))
}

// read takes legacyShards for the shards of the file legacyName.
func (f Files) read(name string, legacyShards []int) (snapshot state.Snapshot, err error) {
	content, err := storage.ReadFile(f.Directory, name)
	if err != nil {
		return snapshot, err
	}
	decoder := codec.NewDecoder(content)
	if networkID := decoder.Hash(); networkID != f.Network.ID {
		// The data directory belongs to f.Network. Release 0.4.0 can store its exit error under a snapshot's name.
		return snapshot, fmt.Errorf("%w: network of %s is %s, expected %s", storage.ErrCorrupt, name, networkID, f.Network.ID)
	}
	if name == legacyName {
		return state.Snapshot{Shards: legacyShards, Data: decoder.Raw(decoder.Remaining())}, decoder.Finish()
	}
	if decoder.SkipByte(patchedFileVersion) {
		return f.readPatched(decoder)
	}
	return readSnapshot(decoder), decoder.Finish()
}

// ReadCertified reads the snapshot of batch and its certificate.
func (f Files) ReadCertified(batch uint64) (certified Certified, err error) {
	content, err := storage.ReadFile(f.Directory, formatName(batch, certificateSuffix))
	if err == nil {
		certified.Certificate, err = shardstate.DecodeCertificate(content)
	}
	if err == nil {
		certified.Snapshot, err = f.read(formatName(batch, snapshotSuffix), nil)
	}
	return certified, err
}

// remove removes files, and with them their bases and the snapshot of release 0.2.0.
func (f Files) remove(files []fileInfo) error {
	names := []string{legacyName}
	for _, file := range files {
		names = append(names, formatName(file.batch, certificateSuffix), formatName(file.batch, snapshotSuffix))
	}
	err := f.removeNames(names)
	if err == nil {
		names, err = f.Directory.List()
	}
	if err == nil {
		err = f.removeNames(f.listObsoleteBases(names))
	}
	return errors.Join(err, f.Directory.Sync())
}

func (f Files) removeNames(names []string) error {
	for _, name := range names {
		if err := f.Directory.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Restore returns the state of the newest intact snapshot up to storedBatch, or else that of the genesis.
// It lacks the shards that the node had released by then.
func (f Files) Restore(config state.Config, storedBatch uint64, logger *slog.Logger) (*state.State, error) {
	names, err := f.Directory.List()
	if err != nil {
		return nil, err
	}
	candidates := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasSuffix(name, snapshotSuffix) })
	if slices.Reverse(candidates); slices.Contains(names, legacyName) && !slices.Contains(names, legacyUnverifiedName) {
		candidates = append(candidates, legacyName)
	}
	for _, name := range candidates {
		switch snapshot, err := f.read(name, config.Shards); {
		case errors.Is(err, storage.ErrCorrupt):
			logger.Error("skipping a damaged snapshot", "file", name, "error", err)
		case err != nil:
			return nil, err
		case snapshot.Batch() > storedBatch:
			logger.Error("skipping a snapshot after the end of the log", "file", name, "stored_batch", storedBatch)
		default:
			if err := config.CheckStoredShards(snapshot.Shards); err != nil {
				return nil, err
			}
			config.Shards = snapshot.Shards
			return state.Restore(config, snapshot)
		}
	}
	return state.New(config), nil
}

// RemoveAfter removes the snapshots of the batches after lastBatch.
func (f Files) RemoveAfter(lastBatch uint64) error {
	files, err := f.list()
	files = slices.DeleteFunc(files, func(file fileInfo) bool { return file.batch <= lastBatch })
	legacy, legacyErr := f.read(legacyName, nil)
	if storage.IsUnavailable(legacyErr) {
		return legacyErr
	}
	if isLegacyLater := legacyErr == nil && legacy.Batch() > lastBatch; err != nil || (len(files) == 0 && !isLegacyLater) {
		return err
	}
	return f.remove(files)
}
