package daemon

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/daemon/limits"
	"kiwara.example/kiwara/internal/daemon/membership"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/eventloop"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/node/transport"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	progressFileName   = "progress"
	retirementFileName = "retirement"
	progressVersion    = 1
	progressInterval   = 10 * time.Second
)

// progress records that a node reached batch while it knew amendmentCount amendments.
// That tells a late amendment from an old one that a node meets while it catches up.
type progress struct {
	amendmentCount uint32
	batch          uint64
}

func (p progress) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{progressVersion}, p.amendmentCount), p.batch)
}

func decodeProgress(data []byte) (progress, error) {
	decoder := codec.NewDecoder(data)
	decoder.Version(progressVersion)
	decoded := progress{decoder.Uint32(), decoder.Uint64()}
	return decoded, decoder.Finish()
}

// readProgress returns zero if the record is missing or fails its checksum.
func readProgress(files storage.FS) (progress, error) {
	content, err := storage.ReadFile(files, progressFileName)
	if storage.IsUnavailable(err) || storage.IsUnreadable(err) {
		return progress{}, err
	}
	if stored, err := decodeProgress(content); err == nil {
		return stored, nil
	}
	return progress{}, nil
}

// loadProgress is readProgress for the owner of the record, which overwrites it. An unreadable record is
// retained, and the start that can read it takes the one with the higher batch.
func loadProgress(files storage.FS, name string) (highest progress, err error) {
	err = storage.LoadFile(files, name, func(content []byte) error {
		if stored, err := decodeProgress(content); err == nil && (stored.batch > highest.batch || highest == progress{}) {
			highest = stored
		}
		return nil
	}, func() []byte { return highest.encode() })
	if storage.IsUnavailable(err) {
		return progress{}, err
	}
	return highest, nil
}

// ReadReachedBatch returns the last batch that the node with files has recorded as reached, or 0.
func ReadReachedBatch(files storage.FS) (uint64, error) {
	stored, err := readProgress(files)
	return stored.batch, err
}

// checkAmendments refuses a new amendment that would change the certificates of
// batches that this node has already passed. Without an intact record it refuses nothing.
func (d *daemon) checkAmendments() error {
	stored, err := loadProgress(d.fileSystem, progressFileName)
	if err != nil {
		return err
	}
	d.highestBatch.Store(stored.batch)
	retirement, err := loadProgress(d.fileSystem, retirementFileName)
	if err != nil {
		return err
	}
	d.retirementBatch.Store(retirement.batch)
	for index, amendment := range d.network.Amendments {
		if amendment.Sequence <= stored.amendmentCount || !amendment.AffectsCertificates() || d.configuration.AcceptLateAmendments {
			continue
		}
		if err := amendment.CheckPending(d.id, stored.batch); err != nil {
			return fmt.Errorf("%s: %w, or set accept_late_amendments if the matchers loaded this one in time", d.configuration.AmendmentFiles[index], err)
		}
	}
	return nil
}

// recordProgress stores the node's progress periodically and when ctx ends, and retirementBatch when it has passed an amendment.
func (d *daemon) recordProgress(ctx context.Context) error {
	storedRetirementBatch := d.retirementBatch.Load()
	for ticks := time.Tick(progressInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticks:
		}
		err := d.writeProgress(progressFileName, d.highestBatch.Load())
		if batch := d.retirementBatch.Load(); err == nil && d.network.PeriodAt(batch).FirstBatch > storedRetirementBatch {
			err = d.writeProgress(retirementFileName, batch)
			if err == nil {
				storedRetirementBatch = batch
			}
		}
		if err != nil {
			d.logger.Warn("storing the progress failed", "error", err)
		}
	}
	return nil
}

func (d *daemon) writeProgress(name string, batch uint64) error {
	content := progress{uint32(len(d.network.Amendments)), batch}.encode()
	return storage.OverwriteFile(d.fileSystem, name, slices.Values([][]byte{content}))
}

func (d *daemon) createMembership() error {
	stored := membership.Progress{HighestBatch: d.highestBatch.Load(), RetirementBatch: d.retirementBatch.Load()}
	d.membership = membership.New(membership.Config{Network: d.network, ID: d.id, Key: d.member.Key, Progress: stored, GetTime: d.loop.Now}, d.core)
	d.core = d.membership
	d.updateLinks()
	return nil
}

// followMembership returns the status, after which it has updated the links. It runs on the event loop.
func (d *daemon) followMembership() (node.Status, error) {
	status := d.core.Status()
	if err := d.membership.Observe(status); err != nil {
		return status, fmt.Errorf("key_file %s: %w", d.configuration.KeyFile, err)
	}
	d.highestBatch.Store(d.membership.GetProgress().HighestBatch)
	d.retirementBatch.Store(d.membership.GetProgress().RetirementBatch)
	d.updateLinks()
	return status, nil
}

func (d *daemon) updateLinks() {
	var expectedPeers []node.ID
	for _, link := range d.membership.ListLinks() {
		d.transport.SetPeer(transport.Peer{
			ID: link.Peer, Dial: link.IsDialer, VoteKinds: limits.ListVoteKinds(d.id.Role, link.Peer.Role), Identities: link.Identities,
		})
		if link.IsExpected {
			expectedPeers = append(expectedPeers, link.Peer)
		}
	}
	d.expectedPeers.Store(&expectedPeers)
}

// listDisconnectedPeers returns the expected peers that are not connected, without their generations.
func (d *daemon) listDisconnectedPeers() map[node.ID]error {
	reasons, disconnected := d.transport.ListDisconnected(), map[node.ID]error{}
	for _, peer := range *d.expectedPeers.Load() {
		if reasons[peer] != nil {
			disconnected[peer.WithGeneration(0)] = reasons[peer]
		}
	}
	return disconnected
}

func (d *daemon) createRelay() error {
	d.relay = governance.NewRelay(d.environment, governance.Config{Network: d.network, ID: d.id, Key: d.key, FS: d.fileSystem}, d.core)
	d.core = governance.NewGate(d.relay)
	return nil
}

func (d *daemon) getGovernance(ctx context.Context) (admin.Governance, error) {
	return eventloop.Call(ctx, d.loop, func() admin.Governance {
		batch := d.core.Status().Batch
		return admin.Governance{
			Node: d.id, Network: d.network.ID, Batch: batch, Parameters: *d.network.ParametersAt(batch),
			Amendments: d.relay.ListConfirmed(), Scheduled: d.relay.ListScheduled(),
		}
	})
}

func (d *daemon) submitAmendment(ctx context.Context, amendment protocol.LiveAmendment) error {
	submitErr, err := eventloop.Call(ctx, d.loop, func() error { return d.relay.Submit(amendment) })
	return cmp.Or(submitErr, err)
}
