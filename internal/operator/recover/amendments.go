package recover

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/protocol"
)

// parseReplacedTrader returns false unless amendment replaces a trader's keys.
func parseReplacedTrader(amendment *protocol.LiveAmendment) (trader uint64, isReplacement bool) {
	trader, err := strconv.ParseUint(amendment.Change.Arguments["trader"], 10, 32)
	return trader, err == nil && amendment.Change.Kind == protocol.ChangeTraderKey
}

// FindLaterReplacement returns the next of amendments that replaces the keys of the same trader as the one at index, or nil.
func FindLaterReplacement(amendments []protocol.LiveAmendment, index int) *protocol.LiveAmendment {
	trader, isReplacement := parseReplacedTrader(&amendments[index])
	for later := index + 1; isReplacement && later < len(amendments); later++ {
		if other, isOtherReplacement := parseReplacedTrader(&amendments[later]); isOtherReplacement && other == trader {
			return &amendments[later]
		}
	}
	return nil
}

// repeatKeyReplacements follows the adopted recovery with a copy of each trader's pending key replacement. A replacement starts only
// in its own effective batch, and only while it is the latest, so a recovery or any later replacement would otherwise cancel it.
func repeatKeyReplacements(network *protocol.Network, recovery protocol.Recovery) error {
	amendments, effectiveBatch := network.LiveAmendments(), recovery.ResumeBatch
	startingReplacement := network.PeriodAt(recovery.ResumeBatch).KeyReplacement
	for index := range amendments {
		amendment := &amendments[index]
		trader, isReplacement := parseReplacedTrader(amendment)
		isStarting := startingReplacement.Batch == recovery.ResumeBatch && uint64(startingReplacement.Trader) == trader
		if !isReplacement || isStarting || amendment.EffectiveBatch <= recovery.LastBatch || FindLaterReplacement(amendments, index) != nil {
			continue
		}
		effectiveBatch++
		repeated := network.ProposeLiveAmendment(network.LiveAmendments(), recovery.ResumeBatch-1, amendment.Change, effectiveBatch)
		if err := network.AdoptFinalized(repeated); err != nil {
			return err
		}
	}
	return nil
}

// adoptLedgerChanges must precede the amendment of recovery, which makes the resulting configuration vote at once.
func adoptLedgerChanges(network *protocol.Network, changes []protocol.Change, recovery protocol.Recovery) error {
	for _, change := range changes {
		previous, effectiveBatch := network.LiveAmendments(), recovery.ResumeBatch
		if len(previous) > 0 {
			effectiveBatch = max(effectiveBatch, previous[len(previous)-1].EffectiveBatch+1)
		}
		amendment := network.ProposeLiveAmendment(previous, recovery.ResumeBatch-1, change, effectiveBatch)
		if err := cmp.Or(network.AdoptFinalized(amendment), network.CheckSupported(effectiveBatch)); err != nil {
			return err
		}
		if network.LatestConfiguration().Number != amendment.Sequence {
			return fmt.Errorf("the change is %.200q, expected one that moves shards or replaces a ledger node's key", change)
		}
		if !change.IsLedgerChange() {
			panic(fmt.Sprintf("the change %.200q alters the ledger's configuration, but nodes would adopt it without its recovery", change))
		}
	}
	return nil
}

// listSnapshotAmendments returns the network's amendments in a form that does not depend on which source it has adopted them from,
// because the plan's digest covers the snapshot. As in a block they have no confirmations. Their approvals are those of the
// newest archived snapshot, or else the lowest valid encoding in a data directory.
func (b *planBuilder) listSnapshotAmendments() ([]protocol.LiveAmendment, error) {
	var stored []protocol.LiveAmendment
	for _, source := range b.Sources {
		copies, err := governance.ReadStored(source.FS)
		if err != nil {
			return nil, err
		}
		stored = append(stored, copies...)
	}
	slices.SortFunc(stored, func(a, b protocol.LiveAmendment) int {
		return bytes.Compare(a.Signatures.Append(nil), b.Signatures.Append(nil))
	})
	amendments := slices.Clone(b.Network.LiveAmendments())
	for index := range amendments {
		amendment := &amendments[index]
		amendment.Confirmations = nil
		isCopy := func(other protocol.LiveAmendment) bool { return other.HasSameContent(amendment) }
		isApprovedCopy := func(other protocol.LiveAmendment) bool {
			return isCopy(other) && b.Network.VerifyQuorum(other.KeyBatch, other.Digest(b.Network), other.Signatures) == nil
		}
		if found := slices.IndexFunc(b.archivedAmendments, isCopy); found >= 0 {
			amendment.Signatures = b.archivedAmendments[found].Signatures
		} else if found := slices.IndexFunc(stored, isApprovedCopy); found >= 0 {
			amendment.Signatures = stored[found].Signatures
		}
	}
	return amendments, nil
}
