package protocol

import (
	"errors"
	"fmt"
)

// ErrRetiredSigners marks an amendment that replaced keys and f faulty matchers could have signed by themselves.
var ErrRetiredSigners = errors.New("too few of its signers' keys remain")

// GetLastKeyReplacementBatch returns the batch from which the network's amendments have replaced every matcher key that they replace, or 0.
func (m *Membership) GetLastKeyReplacementBatch() (batch uint64) {
	for _, change := range m.schedule.snapshot.Load().listKeyChanges(&m.file.Topology) {
		batch = max(batch, change.effectiveBatch)
	}
	for i := range m.file.Amendments {
		if amendment := &m.file.Amendments[i]; amendment.Member.Epoch != amendment.Previous.Epoch {
			batch = max(batch, amendment.EffectiveBatch)
		}
	}
	return batch
}

// CheckRemainingSigners returns ErrRetiredSigners unless f + 1 of a's signers have keys that held does not replace by retiredBatch.
// signing is the network under which a's signatures are valid. It differs from held only if a is a recovery that has lost amendments.
func (a *LiveAmendment) CheckRemainingSigners(signing, held *Network, retiredBatch uint64) error {
	remainingCount := countRemainingSigners(a.Signatures, a.KeyBatch, signing, held, retiredBatch)
	if remainingCount > held.MaxFaulty() {
		return nil
	}
	return fmt.Errorf("%w: %d are not replaced by batch %d, expected at least %d",
		ErrRetiredSigners, remainingCount, min(retiredBatch, held.GetLastKeyReplacementBatch()), held.MaxFaulty()+1)
}

func countRemainingSigners(signatures Signatures, keyBatch uint64, signing, held *Network, retiredBatch uint64) (count int) {
	for _, signed := range signatures {
		signer := int(signed.Signer)
		if signer < len(held.Matchers) && signing.MatcherAt(signer, keyBatch).Epoch >= held.MatcherAt(signer, retiredBatch).Epoch {
			count++
		}
	}
	return count
}
