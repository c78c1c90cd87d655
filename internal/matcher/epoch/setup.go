package epoch

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/protocol"
)

// maxDealingsPerDealer bounds the key store. A correct dealer has another dealing only after it has lost its disk.
const maxDealingsPerDealer = 4

// setup certifies the dealings of one epoch. Only its keys are stored: a dealer signs its dealing once
// they are synced, so after a restart it repeats that dealing, and its peers sign it again.
type setup struct {
	Config
	store   *keyStore
	fetcher *keyFetcher

	// own collects signatures up to a quorum.
	own *escrow.Dealing
	// dealers is indexed by matcher.
	dealers []dealerState
}

type dealerState struct {
	// proposed is the last of the proposalCount dealings that the dealer signed.
	proposed      *escrow.Dealing
	proposalCount int
	// isSignatureDue is set from each receipt of proposed until this matcher has answered it.
	isSignatureDue bool
	certified      *escrow.Dealing
}

func startSetup(config Config, store *keyStore, fetcher *keyFetcher, epoch uint32, setupBatch uint64) *setup {
	own := escrow.NewDealing(config.Network, config.Peers.Index(), epoch, setupBatch, func(id escrow.KeyID) escrow.Key { return store.dealKey(id, setupBatch) })
	s := &setup{config, store, fetcher, own, make([]dealerState, len(config.Network.Matchers))}
	s.dealers[own.Dealer] = dealerState{proposed: own, isSignatureDue: true}
	store.flush()
	return s
}

// sendDealing sends this matcher's dealing to the peers that have not signed it, and to all once it is certified.
func (s *setup) sendDealing() {
	if _, hasSigned := s.findSignature(s.Peers.Index()); !hasSigned {
		return
	}
	payload := s.own.Append(nil)
	for matcher := range s.dealers {
		if _, hasSigned := s.findSignature(matcher); matcher != s.Peers.Index() && (!hasSigned || s.isCertified()) {
			s.Peers.Send(matcher, peers.KindDealing, payload)
		}
	}
}

func (s *setup) isCertified() bool { return len(s.own.Signatures) >= s.Network.Quorum() }

func (s *setup) findSignature(signer int) (index int, exists bool) {
	return slices.BinarySearchFunc(s.own.Signatures, signer, func(signed protocol.MatcherSignature, signer int) int { return int(signed.Signer) - signer })
}

func (s *setup) handleDealing(from int, payload []byte) error {
	dealing, err := DecodeDealing(s.Network, payload)
	dealer := &s.dealers[from]
	switch {
	case err != nil:
		return err
	case int(dealing.Dealer) != from:
		return fmt.Errorf("the dealer is %d, expected the sender %d", dealing.Dealer, from)
	case dealing.Epoch != s.own.Epoch || dealing.SetupBatch != s.own.SetupBatch:
		return nil
	case len(dealing.Signatures) < s.Network.Quorum():
		return s.handleProposal(dealer, dealing)
	case dealer.certified != nil:
		return nil
	}
	if err = dealing.VerifyCertificate(s.Network); err == nil {
		dealer.certified = dealing
	}
	return err
}

// handleProposal requires the dealer's signature, because a replaced key may still have a link.
func (s *setup) handleProposal(dealer *dealerState, dealing *escrow.Dealing) error {
	digest := dealing.Digest(s.Network)
	if dealer.proposed == nil || digest != dealer.proposed.Digest(s.Network) {
		if dealer.proposalCount == maxDealingsPerDealer {
			return nil
		}
		index := slices.IndexFunc(dealing.Signatures, func(signed protocol.MatcherSignature) bool { return signed.Signer == dealing.Dealer })
		if index < 0 {
			return fmt.Errorf("the dealing lacks the signature of its dealer %d", dealing.Dealer)
		}
		if err := s.Network.VerifySignatures(dealing.SetupBatch, digest, dealing.Signatures[index]); err != nil {
			return err
		}
		dealer.proposed = dealing
		dealer.proposalCount++
	}
	dealer.isSignatureDue = true
	s.fetcher.requestKeys(int(dealing.Dealer), dealing.ListKeys(s.Network))
	s.signStoredDealings()
	return nil
}

func (s *setup) listProposedKeys() (references []escrow.KeyReference) {
	for _, dealer := range s.dealers {
		if dealer.isSignatureDue {
			references = append(references, dealer.proposed.ListKeys(s.Network)...)
		}
	}
	return references
}

// signStoredDealings answers each proposal of which this matcher has synced every key that it holds.
func (s *setup) signStoredDealings() {
	for index := range s.dealers {
		dealer := &s.dealers[index]
		if !dealer.isSignatureDue || s.store.countUnsynced(dealer.proposed.ListKeys(s.Network)) > 0 {
			continue
		}
		dealer.isSignatureDue = false
		digest := dealer.proposed.Digest(s.Network)
		if signed := s.Network.SignAsMatcher(s.Key, s.Peers.Index(), s.own.SetupBatch, digest); index == s.Peers.Index() {
			s.addSignature(signed)
		} else {
			s.Peers.Send(index, peers.KindDealingSignature, (&DealingSignature{digest, signed}).Append(nil))
		}
	}
}

func (s *setup) handleSignature(from int, payload []byte) error {
	signed, err := decodeDealingSignature(payload)
	if _, hasSigned := s.findSignature(from); err != nil || hasSigned || s.isCertified() || signed.Digest != s.own.Digest(s.Network) {
		return err
	}
	if int(signed.Signer) != from {
		return fmt.Errorf("the dealing's signer is %d, expected the sender %d", signed.Signer, from)
	}
	if err = s.Network.VerifySignatures(s.own.SetupBatch, signed.Digest, signed.MatcherSignature); err == nil {
		s.addSignature(signed.MatcherSignature)
	}
	return err
}

func (s *setup) addSignature(signed protocol.MatcherSignature) {
	index, _ := s.findSignature(int(signed.Signer))
	if s.own.Signatures = slices.Insert(s.own.Signatures, index, signed); s.isCertified() {
		certified := *s.own
		certified.Signatures = slices.Clone(certified.Signatures)
		s.dealers[s.own.Dealer].certified = &certified
	}
	if s.isCertified() || signed.Signer == s.own.Dealer {
		s.sendDealing()
	}
}

// buildDefinition returns the f + 1 lowest certified dealings, or nil if there are fewer.
func (s *setup) buildDefinition() (definition escrow.Definition) {
	for _, dealer := range s.dealers {
		if dealer.certified == nil {
			continue
		}
		if definition = append(definition, *dealer.certified); len(definition) > s.Network.MaxFaulty() {
			return definition
		}
	}
	return nil
}
