package clientcore

import (
	"encoding/json"
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/protocol"
)

var (
	// errNeedsNewFile marks an amendment that the client cannot verify with its network file.
	errNeedsNewFile = errors.New("connect again with a current network file")
	errLostGateway  = errors.New("a disaster recovery has lost the addition of a gateway")
)

// adoptAmendments verifies and applies the amendments that the network file does not have yet.
func (v *chainView) adoptAmendments(amendments [][]byte) error {
	for len(v.network.Amendments) < len(amendments) {
		amended, err := v.proofs.amendNetwork(v.network, amendments[len(v.network.Amendments)])
		if err != nil {
			return err
		}
		v.network = amended
	}
	return nil
}

// adoptLiveAmendments adopts none of encodedAmendments if it fails. A new recovery needs cutCertificate, which only a Hello has.
//
// An amendment that lacks history confirmations is deferred with its successors, and the gateway repeats them as more arrive.
// A recovery cannot be deferred, because a client without it would take lost batches for settled.
//
// It amends the network in place, so connections that share it verify each amendment once. After a recovery that has lost
// amendments it leaves the shared network unchanged, because its other users assume that amendments are only added.
func (v *chainView) adoptLiveAmendments(encodedAmendments [][]byte, cutCertificate []byte, historyConfirmations ...[]byte) error {
	candidate := v.network.Clone()
	var added []*protocol.LiveAmendment
	var hasRecovery, hasLostAmendments bool
	// unprovenSequence is that of the last amendment that needs historyConfirmations, or 0.
	var unprovenSequence uint32
	// provenCount counts those of added that precede the first such amendment.
	var provenCount int
	for _, encoded := range encodedAmendments {
		amendment := &protocol.LiveAmendment{}
		if err := json.Unmarshal(encoded, amendment); err != nil {
			return fmt.Errorf("decode live amendment: %w", err)
		}
		held, index := candidate.LiveAmendments(), amendment.Sequence-1
		isTaken := index < uint32(len(held))
		if isTaken && held[index].HasSameContent(amendment) {
			continue
		}
		amended, err := v.cloneWithAmendment(candidate, amendment, isTaken)
		if err != nil {
			return err
		}
		if amendment.NeedsHistoryConfirmations(amended, candidate, v.getRetiredBatch()) {
			unprovenSequence = amendment.Sequence
		} else if unprovenSequence == 0 {
			provenCount++
		}
		candidate, added = amended, append(added, amendment)
		hasRecovery = hasRecovery || amendment.Change.Kind == protocol.ChangeRecovery
		hasLostAmendments = hasLostAmendments || isTaken
	}
	if hasRecovery {
		if err := v.verifyResumption(candidate, cutCertificate); err != nil {
			return err
		}
	}
	if unprovenSequence != 0 {
		if err := candidate.VerifyHistory(historyConfirmations, unprovenSequence, v.network, v.getRetiredBatch()); err != nil {
			if hasRecovery {
				return err
			}
			added = added[:provenCount]
		}
	}
	if hasLostAmendments {
		return v.replaceNetwork(candidate)
	}
	for _, amendment := range added {
		if err := v.network.AdoptFinalized(amendment); err != nil {
			return err
		}
	}
	return nil
}

// getRetiredBatch returns the batch by which a replaced matcher key no longer vouches for a new amendment.
func (v *chainView) getRetiredBatch() uint64 { return max(v.fileKeyBatch, v.certifiedBatch) }

// cloneWithAmendment verifies amendment. isTaken says that held has another with its sequence number, which only a recovery may replace.
func (v *chainView) cloneWithAmendment(held *protocol.Network, amendment *protocol.LiveAmendment, isTaken bool) (amended *protocol.Network, err error) {
	if isTaken {
		amended, err = v.cloneWithRecovery(held, amendment)
	} else {
		amended = held.Clone()
		err = amended.Adopt(amendment)
	}
	if err != nil {
		return nil, err
	}
	// Keys that were replaced together all verify under the key_batch of the last replacement.
	if err := amendment.CheckRemainingSigners(amended, held, v.getRetiredBatch()); err != nil {
		return nil, fmt.Errorf("live amendment %d: %w; if the network has it, %w", amendment.Sequence, err, errNeedsNewFile)
	}
	return amended, nil
}

// cloneWithRecovery allows for the plan of a recovery that never ran, whose signatures are valid too.
func (v *chainView) cloneWithRecovery(held *protocol.Network, recovery *protocol.LiveAmendment) (*protocol.Network, error) {
	recovered, err := held.CloneWithRecovery(recovery)
	switch {
	case err != nil:
		return nil, err
	case v.certifiedBatch >= recovery.EffectiveBatch:
		return nil, fmt.Errorf("live amendment %d resumes at batch %d, but batch %d was certified without it", recovery.Sequence, recovery.EffectiveBatch, v.certifiedBatch)
	case int(recovery.Sequence) <= len(held.Confirmed):
		return nil, fmt.Errorf("live amendment %d is a recovery, but the network file has another; if the network has been recovered, %w", recovery.Sequence, errNeedsNewFile)
	}
	return recovered, nil
}

// verifyResumption returns an error unless cutCertificate can be a cut of recovered after its last recovery.
func (v *chainView) verifyResumption(recovered *protocol.Network, cutCertificate []byte) error {
	header, err := v.proofs.verifyCertificate(recovered, cutCertificate)
	if err != nil {
		return fmt.Errorf("a new recovery needs a hello with a valid cut_certificate: %w", err)
	}
	return recovered.CheckResumed(header)
}

func (v *chainView) replaceNetwork(recovered *protocol.Network) error {
	if recovered.CountGateways() < v.network.CountGateways() {
		return fmt.Errorf("%w: it leaves %d of %d gateways; %w", errLostGateway, recovered.CountGateways(), v.network.CountGateways(), errNeedsNewFile)
	}
	v.network = recovered
	return nil
}
