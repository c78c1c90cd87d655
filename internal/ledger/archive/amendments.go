package archive

import (
	"errors"

	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Blocks and snapshots hold a live amendment without its confirmations, and a recovery without any signature. A node adopts
// neither without them, and replaced keys cannot sign again, so the ledger nodes archive each amendment as they have adopted it.

// formatAmendmentName uses the digest, because a recovery reuses the sequence number of an amendment that it has lost.
func formatAmendmentName(network *protocol.Network, amendment *protocol.LiveAmendment) string {
	return "amendments/" + amendment.Digest(network).String()
}

// decodeConfirmedCopy returns an error unless content is expected with valid signatures and confirmations.
func decodeConfirmedCopy(network *protocol.Network, expected *protocol.LiveAmendment, content []byte) (*protocol.LiveAmendment, error) {
	decoder := codec.NewDecoder(content)
	decoded := protocol.ReadLiveAmendment(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, err
	} else if !decoded.HasSameContent(expected) {
		return nil, errors.New("it holds another amendment")
	}
	return &decoded, decoded.VerifyConfirmed(network)
}

// ReadConfirmedAmendment returns a copy of amendment with verified signatures and confirmations.
func (r *Reader) ReadConfirmedAmendment(amendment *protocol.LiveAmendment) (*protocol.LiveAmendment, error) {
	name := formatAmendmentName(r.network, amendment)
	return objectstore.ReadFirst(r.stores, name, objectstore.RangeHedgeDelay, func(store int) (*protocol.LiveAmendment, error) {
		content, err := r.stores.Stores[store].Get(name)
		if err != nil {
			return nil, err
		}
		return decodeConfirmedCopy(r.network, amendment, content)
	})
}

// startAmendmentUpload reports whether it has started a task.
func (u *uploader) startAmendmentUpload() bool {
	amendments := u.Network.LiveAmendments()
	if u.amendmentCount == len(amendments) {
		return false
	}
	amendment := &amendments[u.amendmentCount]
	// A recovery under which no batch has settled may be an abandoned plan, of which no copy must remain.
	if amendment.Change.Kind == protocol.ChangeRecovery && amendment.EffectiveBatch > u.progress.SettledBatch {
		return false
	}
	object := &objectstore.Object{
		Name:      formatAmendmentName(u.Network, amendment),
		Build:     func() ([]byte, error) { return amendment.Append(nil), nil },
		OnCorrupt: archiving.NewFaultReporter(u.Environment),
		Verify: func(content []byte) error {
			_, err := decodeConfirmedCopy(u.Network, amendment, content)
			return err
		},
	}
	u.worker.Run(func() error { return object.Replicate(u.store) }, func(err error) {
		// Without a source, this node's own copy is unconfirmed, and a retry would only delay the segments.
		if err == nil || errors.Is(err, objectstore.ErrNoSource) {
			u.amendmentCount++
			u.startUpload()
		}
	})
	return true
}
