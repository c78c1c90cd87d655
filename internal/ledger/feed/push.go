package feed

import (
	"slices"

	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/merkle"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// provisionalPush describes the last result that was computed before its batch closed.
type provisionalPush struct {
	header  protocol.ResultHeader
	ledgers []int
	// wasSuperseded is set while the last provisional result of a cleared batch was not the final one.
	wasSuperseded bool
}

// push is one subscriber's part of a result.
type push struct {
	ledger int
	bundle *wire.Bundle
}

// AddProvisionalResult is AddResult for a batch that has not closed. It pushes the first
// such result of a batch, unless late reveals superseded that of the previous one.
func (f *Feed) AddProvisionalResult(header protocol.ResultHeader, shardSlices [][]byte, tree *merkle.Tree) {
	if header.Batch <= f.provisional.header.Batch {
		return
	}
	if f.provisional.header, f.provisional.ledgers = header, nil; f.provisional.wasSuperseded {
		return
	}
	for _, push := range f.listPushes(wire.NewBundle(header, shardSlices, tree)) {
		// A fragmented transfer would block that of the final result.
		if push.bundle.DataBytes() <= node.MaxPayloadBytes/2 {
			f.environment.SendParts(node.Ledger(push.ledger), wire.KindProvisionalBundle, push.bundle.EncodeParts()...)
			f.provisional.ledgers = append(f.provisional.ledgers, push.ledger)
		}
	}
}

func (f *Feed) pushResult(result *wire.Bundle) {
	pushes := f.listPushes(result)
	if f.provisional.header == result.Certificate.Header {
		pushes = slices.DeleteFunc(pushes, func(push push) bool { return slices.Contains(f.provisional.ledgers, push.ledger) })
		f.provisional.wasSuperseded = false
	} else if f.provisional.header.Batch == result.Batch() {
		f.provisional.wasSuperseded = true
		f.environment.Metrics().AddCounter("superseded_results", 1)
	}
	// A certificate from this matcher has served as the offer.
	if f.certificates[result.Batch()] == nil {
		for _, push := range pushes {
			f.sendBundle(push.ledger, result.SelectShards(nil))
		}
	}
	for _, push := range pushes {
		f.sendBundle(push.ledger, push.bundle)
	}
}

// listPushes returns the largest push first, because its transfer ends last.
func (f *Feed) listPushes(result *wire.Bundle) (pushes []push) {
	for ledger, progress := range f.progress {
		if progress.Subscribed && progress.CertifiedBatch < result.Batch() {
			if bundle := result.SelectShards(f.watermark.HostedShards(ledger)); bundle.DataBytes() > maxAttachedBytes {
				pushes = append(pushes, push{ledger, bundle})
			}
		}
	}
	slices.SortStableFunc(pushes, func(a, b push) int { return b.bundle.DataBytes() - a.bundle.DataBytes() })
	return pushes
}
