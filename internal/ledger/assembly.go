package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// windowBatches bounds the batches in memory that are not yet applied.
	windowBatches = 24
	// pushWindowBatches bounds the batches for which uncertified slices are kept.
	pushWindowBatches = 3
)

// assembly collects the record of one batch. Each of its slices is either
// missing or verified against its header, which is trusted only once the entry
// has signatures.
type assembly struct {
	ledgerrpc.Entry
	certifiedAt time.Duration
	// certifiedBy is the peer that sent the certificate.
	certifiedBy node.ID
	// isOffered is set if the subscribed matcher has sent this header, so that its slices are in transit.
	isOffered bool
	// cancelFetch is set once the missing parts are being fetched.
	cancelFetch func()
}

func (n *Node) newAssembly() *assembly {
	return &assembly{Entry: ledgerrpc.Entry{Slices: make([]ledgerrpc.Slice, len(n.shards))}}
}

func (a *assembly) isComplete() bool {
	return a.HasSignatures() && !slices.ContainsFunc(a.Slices, func(slice ledgerrpc.Slice) bool { return slice.Data == nil })
}

func (a *assembly) stopFetch() {
	if a.cancelFetch != nil {
		a.cancelFetch()
	}
}

// getAssembly returns the assembly of batch, or nil if the batch is not needed now.
func (n *Node) getAssembly(batch uint64) *assembly {
	if batch <= n.acceptedBatch {
		return cmp.Or(n.repairs[batch], n.backfills[batch])
	}
	if n.assemblies[batch] == nil && batch <= n.appliedBatch+windowBatches {
		n.assemblies[batch] = n.newAssembly()
	}
	return n.assemblies[batch]
}

func (n *Node) handleEntry(from node.ID, payload []byte) error {
	entry, err := ledgerrpc.DecodeEntry(payload)
	if err != nil {
		return err
	}
	assembly := n.getAssembly(entry.Batch())
	if entry.HasSignatures() {
		err = n.addCertificate(from, assembly, &entry.Certificate)
	} else if assembly != nil && assembly.Batch() == 0 && n.isPushExpected(from, entry.Batch()) {
		assembly.Certificate.Header = entry.Certificate.Header
	}
	if err == nil && assembly != nil && assembly.Certificate.Header == entry.Certificate.Header {
		assembly.isOffered = assembly.isOffered || (assembly.cancelFetch == nil && n.isPushExpected(from, entry.Batch()))
		err = n.addSlices(from, assembly, entry)
	}
	n.finishRepair(entry.Batch())
	n.advancePipeline()
	return err
}

// isPushExpected reports whether peer may propose an uncertified header for batch.
func (n *Node) isPushExpected(peer node.ID, batch uint64) bool {
	return peer == node.Matcher(n.pushMatcher) && batch <= n.acceptedBatch+pushWindowBatches
}

// addCertificate verifies certificate if assembly, which may be nil, lacks one,
// or if it is the highest so far.
func (n *Node) addCertificate(from node.ID, assembly *assembly, certificate *protocol.ResultCertificate) error {
	isNeeded := assembly != nil && !assembly.HasSignatures()
	if !isNeeded && certificate.Header.Batch <= n.certifiedBatch {
		n.certificateSenders[from] = true
		return nil
	}
	if err := certificate.Verify(n.network); err != nil {
		return fmt.Errorf("certificate of batch %d: %w", certificate.Header.Batch, err)
	}
	n.certifiedBatch, n.certificateSenders[from] = max(n.certifiedBatch, certificate.Header.Batch), true
	if isNeeded {
		if assembly.Batch() != 0 && assembly.Certificate.Header != certificate.Header {
			n.environment.Metrics().AddCounter("ledger_wrong_results", 1)
			clear(assembly.Slices)
			assembly.isOffered = false
		}
		assembly.Certificate, assembly.certifiedAt, assembly.certifiedBy = *certificate, n.environment.Now(), from
	}
	return nil
}

// addSlices verifies and keeps those slices of entry that assembly lacks.
func (n *Node) addSlices(from node.ID, assembly *assembly, entry *ledgerrpc.Entry) error {
	for _, slice := range entry.Slices {
		index, hosted := slices.BinarySearch(n.shards, slice.Shard)
		if !hosted || assembly.Slices[index].Data != nil {
			continue
		}
		if err := slice.Verify(n.network, &assembly.Certificate.Header); err != nil {
			return err
		}
		assembly.Slices[index] = slice
		if from.Role == node.RoleLedger {
			n.fetchSiblings[slice.Shard] = from.Index
		}
	}
	return nil
}

// knowsCertifiedBatch reports whether f + 1 matchers, or a sibling for each shard, have sent a certificate.
func (n *Node) knowsCertifiedBatch() bool {
	matcherCount, shards := 0, slices.Clone(n.shards)
	for sender := range n.certificateSenders {
		if sender.Role == node.RoleMatcher {
			matcherCount++
			continue
		}
		hosted := ledgerrpc.ListHostedShards(n.network, sender.Index)
		shards = slices.DeleteFunc(shards, func(shard int) bool { return slices.Contains(hosted, shard) })
	}
	return matcherCount > n.network.MaxFaulty() || len(shards) == 0
}
