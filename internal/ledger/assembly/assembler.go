// Package assembly collects each batch's certificate and slices from matchers and sibling
// nodes, and verifies their signatures and Merkle paths.
package assembly

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// WindowBatches bounds the batches in memory that are not yet applied.
	WindowBatches = 24
	// pushWindowBatches bounds the batches for which uncertified slices are kept.
	pushWindowBatches = 3
	// expectedEntryCopies covers a push and two fetches from one matcher.
	expectedEntryCopies = 3
	// stallTimeout is the time after which DescribeStall reports a fetch.
	stallTimeout = 3 * time.Second
)

// Assembler assembles the entries of one set of shards. Call its methods on the event loop.
type Assembler struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Set
	fetcher     fetcher
	shards      []int

	// upcoming holds batches above takenBatch, up to WindowBatches above appliedBatch.
	upcoming                 map[uint64]*assembly
	takenBatch, appliedBatch uint64
	// requested holds the batches of FetchOld.
	requested map[uint64]*assembly
}

// assembly collects the entry of one batch. Each of its slices either has no data or is
// verified against its header, which is trusted only once the entry has signatures.
type assembly struct {
	ledgerrpc.Entry
	createdAt, certifiedAt time.Duration
	// certifiedBy is the peer that sent the certificate.
	certifiedBy node.ID
	// isOffered is set if the subscribed matcher has sent this header, so that its slices are in transit.
	isOffered bool
	// cancelFetch is set once the missing parts are being fetched.
	cancelFetch func()
	onComplete  func(*ledgerrpc.Entry)
}

// New returns an Assembler whose first entry follows storedBatch.
func New(environment node.Environment, network *protocol.Network, peerSet *peers.Set, shards []int, storedBatch uint64) *Assembler {
	return &Assembler{
		environment: environment, network: network, peers: peerSet, shards: shards, takenBatch: storedBatch,
		fetcher:  fetcher{environment: environment, network: network, peers: peerSet, lastSiblings: map[int]node.ID{}},
		upcoming: map[uint64]*assembly{}, requested: map[uint64]*assembly{},
	}
}

func (a *Assembler) newAssembly() *assembly {
	created := &assembly{createdAt: a.environment.Now()}
	for _, shard := range a.shards {
		created.Slices = append(created.Slices, ledgerrpc.Slice{Shard: shard})
	}
	return created
}

func (a *assembly) isComplete() bool {
	return a.HasSignatures() && !slices.ContainsFunc(a.Slices, func(slice ledgerrpc.Slice) bool { return slice.Data == nil })
}

// listMissingShards counts every slice under an uncertified header as missing.
func (a *assembly) listMissingShards() (shards []int) {
	for _, slice := range a.Slices {
		if slice.Data == nil || !a.HasSignatures() {
			shards = append(shards, slice.Shard)
		}
	}
	return shards
}

func (a *assembly) stopFetch() {
	if a.cancelFetch != nil {
		a.cancelFetch()
	}
}

// getAssembly returns the assembly of batch, or nil if the batch is not needed now.
func (a *Assembler) getAssembly(batch uint64) *assembly {
	if batch <= a.takenBatch {
		return a.requested[batch]
	}
	if a.upcoming[batch] == nil && batch <= a.appliedBatch+WindowBatches {
		a.upcoming[batch] = a.newAssembly()
	}
	return a.upcoming[batch]
}

// HandleEntry takes any part of a batch. An error means that the sender is faulty.
func (a *Assembler) HandleEntry(from node.ID, entry *ledgerrpc.Entry) (err error) {
	assembly := a.getAssembly(entry.Batch())
	isPush := from == a.peers.PushMatcher() && entry.Batch() <= a.takenBatch+pushWindowBatches
	if entry.HasSignatures() {
		err = a.addCertificate(from, assembly, &entry.Certificate)
	} else if assembly != nil && assembly.Batch() == 0 && isPush {
		assembly.Certificate.Header = entry.Certificate.Header
	}
	if err != nil || assembly == nil || assembly.Certificate.Header != entry.Certificate.Header {
		return err
	}
	assembly.isOffered = assembly.isOffered || (assembly.cancelFetch == nil && isPush)
	err = a.addSlices(from, assembly, entry)
	a.finishRequest(assembly)
	return err
}

// addCertificate accepts a nil assembly.
func (a *Assembler) addCertificate(from node.ID, assembly *assembly, certificate *protocol.ResultCertificate) error {
	isNeeded := assembly != nil && !assembly.HasSignatures()
	if err := a.peers.AddCertificate(from, certificate, isNeeded); err != nil || !isNeeded {
		return err
	}
	if assembly.Batch() != 0 && assembly.Certificate.Header != certificate.Header {
		a.environment.Metrics().AddCounter("ledger_wrong_results", 1)
		assembly.Slices, assembly.isOffered = a.newAssembly().Slices, false
	}
	assembly.Certificate, assembly.certifiedAt, assembly.certifiedBy = *certificate, a.environment.Now(), from
	return nil
}

// addSlices verifies and keeps those slices of entry that assembly lacks.
func (a *Assembler) addSlices(from node.ID, assembly *assembly, entry *ledgerrpc.Entry) error {
	lacking := ledgerrpc.Entry{Slices: slices.DeleteFunc(slices.Clone(entry.Slices), func(slice ledgerrpc.Slice) bool {
		index, isHosted := slices.BinarySearch(a.shards, slice.Shard)
		return !isHosted || assembly.Slices[index].Data != nil
	})}
	errs := make([]error, len(lacking.Slices))
	parallel.Run(len(errs), min(lacking.CountUsefulThreads(), parallel.CountWorkers()), func(i int) {
		errs[i] = lacking.Slices[i].Verify(a.network, &assembly.Certificate.Header)
	})
	for i, slice := range lacking.Slices {
		if errs[i] != nil {
			return errs[i]
		}
		index, _ := slices.BinarySearch(a.shards, slice.Shard)
		assembly.Slices[index] = slice
		if from.Role == node.RoleLedger {
			a.fetcher.lastSiblings[slice.Shard] = from
		}
	}
	return nil
}

// TakeNext returns the next batch and the time at which its certificate arrived, or nil if it is incomplete.
func (a *Assembler) TakeNext() (entry *ledgerrpc.Entry, certifiedAt time.Duration) {
	next := a.upcoming[a.takenBatch+1]
	if next == nil || !next.isComplete() {
		return nil, 0
	}
	next.stopFetch()
	a.takenBatch, a.fetcher.expectedBytes = next.Batch(), next.DataBytes()
	delete(a.upcoming, a.takenBatch)
	for matcher := range a.network.Matchers {
		a.environment.PeerLimits().ExpectMessages(node.Matcher(matcher), ledgerrpc.KindEntry, expectedEntryCopies, expectedEntryCopies*next.DataBytes())
	}
	node.ObserveSince(a.environment, "ledger_assemble", next.certifiedAt)
	return &next.Entry, next.certifiedAt
}

// AdvanceWindow starts fetching the incomplete certified batches up to WindowBatches above appliedBatch.
func (a *Assembler) AdvanceWindow(appliedBatch uint64) {
	a.appliedBatch = appliedBatch
	for batch := a.takenBatch + 1; batch <= min(a.peers.CertifiedBatch(), appliedBatch+WindowBatches); batch++ {
		if assembly := a.getAssembly(batch); assembly.cancelFetch == nil && !assembly.isComplete() {
			a.fetcher.startFetch(batch, assembly)
		}
	}
}

// TakeDeclinedPush reports whether the latest batch has been fetched since the last call,
// in which case its push would be a duplicate.
func (a *Assembler) TakeDeclinedPush() (isDeclined bool) {
	isDeclined, a.fetcher.isPushDeclined = a.fetcher.isPushDeclined, false
	return isDeclined
}

// SkipTo discards the upcoming batches, and continues after batch unless that has been taken.
func (a *Assembler) SkipTo(batch uint64) {
	for _, assembly := range a.upcoming {
		assembly.stopFetch()
	}
	clear(a.upcoming)
	a.takenBatch = max(a.takenBatch, batch)
}

// FetchOld assembles a batch that was taken or skipped, and passes it to done. It
// returns false if batch is upcoming or is being fetched already.
func (a *Assembler) FetchOld(batch uint64, done func(*ledgerrpc.Entry)) bool {
	if batch > a.takenBatch || a.requested[batch] != nil {
		return false
	}
	a.requested[batch] = a.newAssembly()
	a.requested[batch].onComplete = done
	a.fetcher.fetchMissing(batch, a.requested[batch], 0)
	return true
}

// CancelFetchOld ends the FetchOld of batch, if that is pending.
func (a *Assembler) CancelFetchOld(batch uint64) {
	if assembly := a.requested[batch]; assembly != nil {
		assembly.stopFetch()
		delete(a.requested, batch)
	}
}

func (a *Assembler) finishRequest(assembly *assembly) {
	if assembly.onComplete != nil && assembly.isComplete() {
		assembly.stopFetch()
		delete(a.requested, assembly.Batch())
		assembly.onComplete(&assembly.Entry)
	}
}

// SetShards continues with some of the previous shards.
func (a *Assembler) SetShards(shards []int) {
	a.shards = shards
	for _, assemblies := range []map[uint64]*assembly{a.upcoming, a.requested} {
		for _, batch := range slices.Sorted(maps.Keys(assemblies)) {
			assembly := assemblies[batch]
			assembly.Slices = assembly.SelectShards(shards).Slices
			a.finishRequest(assembly)
		}
	}
}

// DescribeStall says what the node waits for if no peer supplies the next batch, and is empty otherwise.
func (a *Assembler) DescribeStall() string {
	next := a.upcoming[a.takenBatch+1]
	if next == nil || next.cancelFetch == nil || next.isComplete() || a.environment.Now()-next.createdAt < stallTimeout {
		return ""
	}
	return fmt.Sprintf("no connected node supplies batch %d of the shards %v; matchers keep only the batches after %d, "+
		"so start a ledger node of those shards that has newer data, or use 'kiwara recover'", a.takenBatch+1, next.listMissingShards(), a.peers.SettledBatch())
}
