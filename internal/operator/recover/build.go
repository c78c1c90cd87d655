package recover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/clearing/exchange"
	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Source is the files of one stopped node.
type Source struct {
	Node node.ID
	FS   storage.FS
}

// EarlierPlan is the plan of an earlier recovery, with the output of its BuildPlan.
type EarlierPlan struct {
	Plan  *Plan
	Files storage.FS
}

// Request is what remains of a network.
type Request struct {
	Loss    Loss
	Genesis *protocol.Genesis
	// Network adopts the live amendments that the sources hold, and that of the recovery.
	Network *protocol.Network
	Stores  []objectstore.Store
	Sources []Source
	// EarlierPlans supply the snapshots that follow their lost records.
	EarlierPlans []EarlierPlan
	// ReachedBatch is a batch that the network is known to have cleared.
	ReachedBatch uint64
	// StoppedAt is a time since which no matcher has run.
	StoppedAt time.Time
	// AcceptedAmendments holds the digests of archived live amendments that the operators know the network to have adopted.
	AcceptedAmendments []protocol.Hash
	// AcceptedLostRecords names, as FormatRange does, each range of batches whose records the operators know to be lost.
	AcceptedLostRecords []string
	// AbandonedPlans names the markers of the installed plans with which the operators know that no matcher has started.
	AbandonedPlans []string
	// IsArchiveLost says that Stores is empty because no store survives.
	IsArchiveLost bool
	// LedgerChanges moves shards or replaces ledger keys with the recovery. A halted network cannot finalize such an amendment.
	LedgerChanges []protocol.Change
	// TrustsEnvelopeKeys accepts the keys of fewer than f + 1 matchers, if they open every envelope and no matcher has others.
	TrustsEnvelopeKeys bool
	// OnBatch is called for each batch that was read.
	OnBatch func(batch uint64)
}

// Report explains a Plan to its author.
type Report struct {
	Plan *Plan
	// LastHeader is that of Plan.LastBatch.
	LastHeader protocol.ResultHeader
	// EndReason says why each source lacks the next batch.
	EndReason error
	// HighestSeenBatch is the highest batch that is known to have been cleared.
	HighestSeenBatch uint64
	// MissingBatch, if not 0, is the first batch before Plan.LastBatch whose segment is lost and that no source has.
	MissingBatch uint64
	// FinalizedBatch is the last batch through which the archive shows every live amendment.
	FinalizedBatch uint64
	// ResumingReplicas holds the ledger nodes that vote after the plan, with repetitions.
	ResumingReplicas []node.ID
	// HasPendingBatch is set for LostLedger if the batch after Plan.LastBatch may have settled. The matchers then settle it again.
	HasPendingBatch bool
	// MissingVoterCount is the number of matchers that a quorum needs besides those with a current and complete vote log, for LostLedger.
	MissingVoterCount int
}

// BuildPlan returns an unsigned plan, and writes the files that accompany it to output. Equal requests give equal plans.
func BuildPlan(ctx context.Context, request Request, output storage.FS) (*Report, error) {
	if request.Loss == LostLedger && request.LedgerChanges != nil {
		return nil, fmt.Errorf("a change of the ledger's members needs --lost %s or --lost %s, because --lost %s keeps the voters", LostMatchers, LostEverything, LostLedger)
	}
	builder := planBuilder{Request: request, results: &resultReader{network: request.Network}, output: output}
	defer func() { _ = closeLogs(builder.results.logs) }()
	builder.Plan = &Plan{Version: planVersion, NetworkID: request.Network.ID, MayLoseSettled: request.Loss == LostEverything}
	builder.Sources = nil
	var guards []*readGuard
	for _, source := range request.Sources {
		guarded, guard := guardSource(source)
		builder.Sources, guards = append(builder.Sources, guarded), append(guards, guard)
	}
	err := builder.buildPlan(ctx, request.Sources)
	for _, guard := range guards {
		err = cmp.Or(guard.getError(), err)
	}
	if storage.IsUnavailable(err) {
		return nil, fmt.Errorf("a source is unreadable and may hold later batches or amendments: %w. %s", err, unreadableSourceAdvice)
	} else if err != nil {
		return nil, err
	}
	return &builder.Report, request.Network.CheckSupported(math.MaxUint64)
}

const unreadableSourceAdvice = "Repeat this command once it is readable. If the errors last, omit the source, " +
	"or use --lost everything with a copy that has zeros for the unreadable sectors"

// buildPlan takes b.Sources without their guards.
func (b *planBuilder) buildPlan(ctx context.Context, unguarded []Source) error {
	if err := b.checkArchiveGiven(); err != nil {
		return err
	}
	if err := b.openSources(b.results, unguarded); err != nil {
		return err
	}
	b.archivedAmendments, b.FinalizedBatch = b.results.inputs.snapshotAmendments, b.results.inputs.finalizedBatch
	if err := b.collectResults(ctx); err != nil {
		return err
	}
	if err := b.checkEarlierRecovery(); err != nil {
		return err
	}
	if err := b.checkLoss(); err != nil {
		return err
	}
	if err := b.writeBaseSnapshot(); err != nil {
		return err
	}
	if err := b.checkLostRecordsAccepted(); err != nil {
		return err
	}
	b.Plan.DiscardedLogs = b.listDiscardedLogs()
	if b.Loss != LostLedger {
		if err := b.planRestart(); err != nil {
			return err
		}
	} else {
		currentCount, witnessCount := b.results.directories.countVoteLogs(b.Plan.LastBatch)
		b.HasPendingBatch = witnessCount <= b.Network.MaxFaulty()
		b.MissingVoterCount = max(0, b.Network.Quorum()-currentCount)
	}
	b.ResumingReplicas = b.listResumingReplicas()
	b.Plan.Amendments = slices.Clone(b.Network.LiveAmendments())
	var err error
	if b.Plan.ReplacedMarkers, err = b.Plan.listOtherMarkers(b.Network, b.Stores); err != nil {
		return err
	}
	if err := b.checkPlansAbandoned(); err != nil {
		return err
	}
	return b.restoreSignatures()
}

// openSources makes r.Network adopt every amendment before any result is applied, because results depend on the rules.
func (r *Request) openSources(results *resultReader, unguarded []Source) (err error) {
	inputStores := slices.Clone(r.Stores)
	for _, source := range r.Sources {
		spool, err := inputarchive.OpenSpoolStore(source.Node, source.FS)
		if err = cmp.Or(err, governance.AdoptStored(r.Network, source.FS)); err != nil {
			return fmt.Errorf("%s: %w", source.Node, err)
		} else if spool != nil {
			inputStores = append(inputStores, spool)
		}
	}
	results.directories = directoryReplays{network: r.Network, findDigest: results.findCertifiedDigest, trustsKeys: r.TrustsEnvelopeKeys}
	results.inputs.findDigest, results.inputs.findOtherDigest = results.findCertifiedDigest, results.findOtherDigest
	results.inputs.acceptedDigests = r.AcceptedAmendments
	if results.archive, results.archivedBatch, err = openResultArchive(r.Network, r.Stores); err == nil {
		results.inputs.archivedSnapshots, err = listArchivedSnapshots(r.Genesis, r.Network, inputStores)
	}
	if err == nil {
		err = results.inputs.adoptAmendments()
	}
	for i := 0; i < len(r.Sources) && err == nil; i++ {
		switch source := r.Sources[i]; source.Node.Role {
		case node.RoleMatcher:
			results.directories.addDirectory(r.Genesis, source)
		case node.RoleLedger:
			err = results.addLogs(unguarded[i], r.Loss)
		default:
		}
	}
	return err
}

// openResultArchive returns a nil reader if there are no stores.
func openResultArchive(network *protocol.Network, stores []objectstore.Store) (reader *resultarchive.Reader, lastBatch uint64, err error) {
	if len(stores) > 0 {
		reader = resultarchive.NewReader(network, newStoreGroup(stores))
		lastBatch, err = reader.FindLastBatch()
	}
	return reader, lastBatch, err
}

type planBuilder struct {
	Request
	Report
	results   *resultReader
	output    storage.FS
	rebuilder *exchange.Rebuilder
	// baseSnapshot is that of Plan.getBaseBatch.
	baseSnapshot certifiedSnapshot
	// missingRecords holds the batches of the stores' lost segments that no source has, the first of which is MissingBatch.
	missingRecords []inputarchive.Range
	// statedVoters is what the slices of LastHeader state, or nil.
	statedVoters *protocol.Voters
	// archivedAmendments are those of the newest archived snapshot.
	archivedAmendments []protocol.LiveAmendment
}

func (b *planBuilder) getLastDigest() protocol.Hash {
	if b.LastHeader.Batch == 0 {
		return b.Network.ID
	}
	return b.LastHeader.Digest(b.Network)
}

// setBase makes b continue after base.
func (b *planBuilder) setBase(base *snapshot.State) {
	b.LastHeader, b.rebuilder = base.Exchange.Header(), exchange.NewRebuilder(base.Exchange)
	b.statedVoters = base.Position.State.Voters.GetStated()
}

func (b *planBuilder) collectResults(ctx context.Context) error {
	base, err := b.results.inputs.restoreNewest(b.results.archivedBatch)
	if err != nil {
		return err
	}
	if err := checkArchivedChain(b.Network, b.Stores, base.Exchange.Header(), b.results.archivedBatch); err != nil {
		return err
	}
	if err := b.recomputeMissingSegments(ctx, base.Exchange.Header().Batch); err != nil {
		return err
	}
	if err := b.checkRecomputedChain(base.Exchange.Header()); err != nil {
		return err
	}
	b.setBase(base)
	for ctx.Err() == nil {
		entry, readErr := b.results.readResult(b.LastHeader.Batch+1, b.getLastDigest())
		hasAdvanced := true
		switch {
		case readErr == nil:
			err = b.addResult(entry)
		case storage.IsUnavailable(readErr):
			err = readErr
		default:
			hasAdvanced, err = b.continueFromLaterSnapshot()
		}
		if err != nil {
			return err
		} else if !hasAdvanced {
			b.Plan.LastBatch, b.EndReason, b.HighestSeenBatch = b.LastHeader.Batch, b.adviseOnGap(readErr), b.findHighestSeenBatch()
			break
		}
		b.OnBatch(b.LastHeader.Batch)
	}
	return ctx.Err()
}

// recomputeMissingSegments adds the batches up to baseBatch that the stores have lost or damaged. The state does not
// need them, but an empty ledger node's history does, and one that prunes reads them only from the stores.
func (b *planBuilder) recomputeMissingSegments(ctx context.Context, baseBatch uint64) error {
	if b.results.archive == nil {
		return nil
	}
	// A ledger that has survived needs no old segment, so its recovery does not read them all.
	firstBatches, err := b.results.archive.ListMissingSegments(baseBatch, b.Loss != LostMatchers)
	if err != nil {
		return err
	}
	for _, firstBatch := range firstBatches {
		lastBatch := min(firstBatch+resultarchive.CountSegmentBatches(b.Network)-1, baseBatch)
		for batch := firstBatch; batch <= lastBatch && ctx.Err() == nil; batch++ {
			if b.Network.FindRecovery(batch) != nil {
				continue
			}
			if logged, _ := b.results.readLogs(batch); logged != nil {
				if err := b.writeRecomputed(logged); err != nil {
					return err
				}
				continue
			}
			entry, err := b.results.inputs.recomputeBatch(batch)
			if storage.IsUnavailable(err) {
				return err
			} else if err != nil {
				b.MissingBatch = cmp.Or(b.MissingBatch, batch)
				b.missingRecords = inputarchive.AppendRange(b.missingRecords, inputarchive.Range{FirstBatch: batch, LastBatch: lastBatch})
				break
			}
			if err := b.writeRecomputed(entry); err != nil {
				return err
			}
			// An empty ledger node that prunes starts with the segment of baseBatch.
			if lastBatch < baseBatch && !entry.HasSignatures() && len(listReplacedMatchers(b.Network, batch)) > 0 {
				b.Plan.LastOptionalBatch = batch
			}
		}
	}
	return ctx.Err()
}

// writeRecomputed may add signatures to entry.
func (b *planBuilder) writeRecomputed(entry *ledgerrpc.Entry) error {
	if err := b.restoreResultSignatures(entry); err != nil {
		return err
	}
	b.Plan.Results = append(b.Plan.Results, entry.Certificate)
	return storage.WriteFile(b.output, formatResultName(entry.Batch()), entry.EncodeParts()...)
}

func (b *planBuilder) addResult(entry *ledgerrpc.Entry) error {
	header := entry.Certificate.Header
	if expected := b.getLastDigest(); header.Previous != expected {
		return fmt.Errorf("batch %d follows header %s, expected %s. %s", header.Batch, header.Previous, expected, secondChainAdvice)
	}
	if err := b.checkRules(entry); err != nil {
		return err
	}
	isInstallable := entry.HasSignatures()
	if isInstallable {
		var err error
		if isInstallable, err = b.results.isInstallable(header.Batch); err != nil {
			return err
		}
	}
	if !isInstallable {
		if err := b.writeRecomputed(entry); err != nil {
			return err
		}
	}
	shardSlices := make([][]byte, len(entry.Slices))
	for _, slice := range entry.Slices {
		shardSlices[slice.Shard] = slice.Data
	}
	b.LastHeader, b.statedVoters = header, nil
	if voters, isStated := protocol.FindVoters(entry.Slices[0].Data); isStated {
		b.statedVoters = &voters
	}
	return b.rebuilder.ApplyResult(header, shardSlices)
}

// checkRules returns an error if the format of entry shows an amendment of the rules that the network lacks.
func (b *planBuilder) checkRules(entry *ledgerrpc.Entry) error {
	knownRules, shownRules, slice := b.Network.RulesAt(entry.Batch()), protocol.Rules1, entry.Slices[0].Data
	if slice[0] == protocol.ProvableSliceVersion {
		shownRules = protocol.Rules2
	}
	for sections := protocol.NewSliceReader(slice); knownRules < protocol.Rules3 && sections.Next(); {
		if sections.Kind == protocol.SectionTerms {
			shownRules = protocol.Rules3
		}
	}
	if shownRules > knownRules {
		return fmt.Errorf("batch %d has rules %d or later, but the sources' amendments give rules %d; pass the missing one as --amendment", entry.Batch(), shownRules, knownRules)
	}
	return nil
}

func (b *planBuilder) findHighestSeenBatch() uint64 {
	batch := max(b.LastHeader.Batch, b.ReachedBatch, b.results.archivedBatch, slices.Max(b.results.inputs.snapshotBatches))
	for _, log := range b.results.logs {
		batch = max(batch, log.LastBatch())
	}
	return max(batch, b.results.directories.findHighestBatch(), b.results.inputs.highestBatch)
}

// checkLoss returns an error if the plan could lose a settled batch although the request does not
// accept that, or although a log with read errors may hold it.
func (b *planBuilder) checkLoss() error {
	err := b.checkSourcesComplete()
	readErr, missingBatch := b.results.findReadError(), b.MissingBatch
	if len(b.Plan.LostRecords) > 0 {
		missingBatch = b.Plan.LostRecords[0].FirstBatch
	}
	if readErr != nil && err != nil {
		return fmt.Errorf("the sources end at batch %d, but %w, and %s. %s", b.Plan.LastBatch, err, readErr.Error(), unreadableSourceAdvice)
	} else if readErr != nil && missingBatch != 0 {
		return fmt.Errorf("no source has batch %d, but %s. %s", missingBatch, readErr.Error(), unreadableSourceAdvice)
	}
	if errors.Is(b.EndReason, protocol.ErrReplacedKey) {
		return fmt.Errorf("the sources end at batch %d: %w. %s", b.Plan.LastBatch, b.EndReason, replacedKeyAdvice)
	}
	if err == nil || b.Loss == LostEverything {
		return nil
	}
	return fmt.Errorf("the sources end at batch %d, but %w. Add sources, or accept the loss with --lost everything. The next batch is unavailable: %w",
		b.Plan.LastBatch, err, b.EndReason)
}

// checkSourcesComplete returns an error unless the sources show that no batch after Plan.LastBatch has settled.
func (b *planBuilder) checkSourcesComplete() error {
	switch settledBatch := max(b.Network.ComputeProvenSettledBatch(b.HighestSeenBatch), b.results.archivedBatch); {
	case settledBatch > b.Plan.LastBatch:
		return fmt.Errorf("they show that batch %d has settled", settledBatch)
	case b.Loss == LostLedger:
		return b.results.directories.checkDirectoriesEndAt(b.Plan.LastBatch)
	}
	return b.results.checkLogsEndAt(b.Plan.LastBatch, b.statedVoters)
}
