package daemon

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/eventloop"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/node/limits"
	"kiwara.example/kiwara/internal/node/transport"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	progressFileName = "progress"
	progressVersion  = 1
	progressInterval = 10 * time.Second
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

// readProgress returns zero if the record is missing or corrupt.
func readProgress(files storage.FS) (progress, error) {
	content, err := storage.ReadFile(files, progressFileName)
	if storage.IsUnavailable(err) {
		return progress{}, err
	}
	if stored, err := decodeProgress(content); err == nil {
		return stored, nil
	}
	return progress{}, nil
}

// ReadReachedBatch returns the last batch that the node with files has recorded as reached, or 0.
func ReadReachedBatch(files storage.FS) (uint64, error) {
	stored, err := readProgress(files)
	return stored.batch, err
}

// checkAmendments refuses a new amendment that would change the certificates of
// batches that this node has already passed. Without an intact record it refuses nothing.
func (d *daemon) checkAmendments() error {
	stored, err := readProgress(d.fileSystem)
	if err != nil {
		return err
	}
	d.highestBatch.Store(stored.batch)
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

// recordProgress stores the node's progress periodically and when ctx ends.
func (d *daemon) recordProgress(ctx context.Context) error {
	for ticks := time.Tick(progressInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticks:
		}
		content := progress{uint32(len(d.network.Amendments)), d.highestBatch.Load()}.encode()
		if err := storage.OverwriteFile(d.fileSystem, progressFileName, slices.Values([][]byte{content})); err != nil {
			d.logger.Warn("storing the progress failed", "error", err)
		}
	}
	return nil
}

// updateLinks follows the placement, and stops accepting the peer keys that were replaced by highestBatch or revoked.
func (d *daemon) updateLinks() {
	current, batch := listPeers(d.network, d.id), d.highestBatch.Load()
	for _, peer := range current {
		d.transport.SetPeer(transport.Peer{ID: peer, Dial: isDialer(d.id, peer), VoteKinds: limits.ListVoteKinds(d.id.Role, peer.Role), Identities: d.network.ListMembersSince(peer, batch)})
	}
	for _, peer := range d.linkedPeers {
		if !slices.Contains(current, peer) {
			d.transport.SetIdentities(peer, nil)
		}
	}
	d.linkedPeers = current
}

// checkOwnKey fails if this node's key was replaced by batch.
func (d *daemon) checkOwnKey(batch uint64) error {
	hasOwnKey := func(member protocol.Member) bool { return member.Key == d.member.Key }
	if !slices.ContainsFunc(d.network.ListMembersSince(d.id, batch), hasOwnKey) {
		return fmt.Errorf("key_file %s: an amendment has replaced the key of %s as of batch %d", d.configuration.KeyFile, d.id, batch)
	}
	return nil
}

func (d *daemon) createRelay() error {
	d.relay = governance.NewRelay(d.environment, governance.Config{Network: d.network, ID: d.id, Key: d.key, FS: d.fileSystem}, d.core)
	d.core = d.relay
	return nil
}

func (d *daemon) getGovernance(ctx context.Context) (admin.Governance, error) {
	return eventloop.Call(ctx, d.loop, func() admin.Governance {
		batch := d.core.Status().Batch
		return admin.Governance{
			Node: d.id, Network: d.network.ID, Batch: batch, Parameters: *d.network.ParametersAt(batch), Amendments: d.relay.ListConfirmed(),
		}
	})
}

func (d *daemon) submitAmendment(ctx context.Context, amendment protocol.LiveAmendment) error {
	submitErr, err := eventloop.Call(ctx, d.loop, func() error { return d.relay.Submit(amendment) })
	return cmp.Or(submitErr, err)
}
