package recover

import (
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Nodes and clients verify an amendment or a result with the matcher keys of its own batch, which may have been replaced and deleted.

// listReplacedMatchers returns the indexes of the matchers whose key of batch is not their latest.
func listReplacedMatchers(network *protocol.Network, batch uint64) (indexes []int) {
	for index := range network.Matchers {
		if network.MatcherAt(index, batch).Key != network.MatcherAt(index, math.MaxUint64).Key {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// restoreSignatures replaces each amendment of the plan that only blocks or snapshots hold by its confirmed copy in the archive.
func (b *planBuilder) restoreSignatures() error {
	for index := range b.Plan.Amendments {
		amendment := &b.Plan.Amendments[index]
		if b.results.archive == nil || amendment.VerifyConfirmed(b.Network) == nil {
			continue
		}
		if confirmed, err := b.results.archive.ReadConfirmedAmendment(amendment); storage.IsUnavailable(err) {
			return err
		} else if err == nil {
			*amendment = *confirmed
		}
	}
	return nil
}

// restoreResultSignatures gives a recomputed entry its original signatures, if a key of its batch has been replaced and a source has them.
func (b *planBuilder) restoreResultSignatures(entry *ledgerrpc.Entry) error {
	if entry.HasSignatures() || len(listReplacedMatchers(b.Network, entry.Batch())) == 0 {
		return nil
	}
	finders := []func(uint64) (protocol.ResultCertificate, error){b.results.findLoggedCertificate, b.results.inputs.archive.ReadCertificate}
	if b.results.archive != nil {
		finders = append(finders, b.results.archive.ReadCertificate)
	}
	for _, findCertificate := range finders {
		certificate, err := findCertificate(entry.Batch())
		if storage.IsUnavailable(err) {
			return err
		} else if err == nil && certificate.Header == entry.Certificate.Header {
			entry.Certificate = certificate
			break
		}
	}
	return nil
}

// selectCertifiedResults returns a copy of p without the optional results that lack signatures.
func (p *Plan) selectCertifiedResults(network *protocol.Network) *Plan {
	selected := *p
	selected.Results = slices.DeleteFunc(slices.Clone(p.Results), func(result protocol.ResultCertificate) bool {
		return result.Header.Batch <= p.LastOptionalBatch && len(result.Signatures) < network.Quorum()
	})
	return &selected
}

// DescribeReplacedKeys explains the first required and the first optional statement that lack signatures and have replaced keys.
func (p *Plan) DescribeReplacedKeys(network *protocol.Network) (lines []string) {
	network, err := p.amendNetwork(network)
	if err != nil {
		return nil // Validate reports it.
	}
	isDescribed := map[bool]bool{}
	for _, s := range p.listStatements(network) {
		replaced := listReplacedMatchers(network, s.keyBatch)
		if len(*s.signatures) >= s.requiredCount || len(replaced) == 0 || isDescribed[s.isOptional] {
			continue
		}
		line := fmt.Sprintf("%s has %d of %d signatures, for which matchers %v need the keys that they had in batch %d.",
			s.description, len(*s.signatures), s.requiredCount, replaced, s.keyBatch)
		if isDescribed[s.isOptional] = true; s.isOptional {
			line += " Without them, the installation leaves its archived records MISSING, and an empty ledger node starts from the newest archived snapshot. Balances include it."
		} else if s.isAmendment {
			line += " They are not needed if the planner has a data directory or an --amendment that holds it."
		}
		lines = append(lines, line)
	}
	return lines
}
