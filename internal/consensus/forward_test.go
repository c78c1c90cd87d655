package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCertificateIsForwardedUnlessEveryVoterVoted(t *testing.T) {
	for _, voterCount := range []int{testVoterCount - 1, testVoterCount} {
		s := newScript(t)
		s.deliver(1, firstBlock)
		for voter := 1; voter < voterCount; voter++ {
			s.deliver(voter, newVote(voter, Notarize, firstBlock.BlockID))
		}
		s.sent = nil
		s.advance(DefaultTiming().ForwardDelay)
		if voterCount == testVoterCount {
			require.Empty(t, s.sent)
		} else {
			require.Equal(t, slices.Repeat([]Message{newCertificate(Notarize, firstBlock.BlockID, 0, 1, 2, 3, 4)}, testVoterCount-1), s.sent)
		}
	}
}

func TestCertificateIsNotForwardedToPeersThatHoldIt(t *testing.T) {
	s := newScript(t)
	s.machine.config.HasFinalized = func(peer int, height uint64) bool { return peer <= 3 && height == firstBlock.Height }
	s.deliver(1, newCertificate(Notarize, firstBlock.BlockID))
	s.deliver(4, newVote(4, Finalize, firstBlock.BlockID))
	var receivers []int
	for _, message := range s.machine.Step(s.now + DefaultTiming().ForwardDelay).Messages {
		receivers = append(receivers, message.To)
	}
	require.Equal(t, []int{5, 6}, receivers)
}

func TestVoteAfterItsCertificateIsVerifiedOnlyAsEvidence(t *testing.T) {
	s := newScript(t)
	s.deliver(1, newCertificate(Notarize, firstBlock.BlockID))
	invalid := newVote(6, Notarize, firstBlock.BlockID)
	invalid.Signature[0] ^= 1
	s.deliver(6, invalid)
	s.deliver(6, newVote(6, Notarize, rivalBlock.BlockID))
	require.Empty(t, s.evidence)

	s.deliver(1, newCertificate(Finalize, firstBlock.BlockID))
	s.deliver(6, newVote(6, Finalize, firstBlock.BlockID))
	s.deliver(6, newVote(6, Nullify, firstView))
	require.Len(t, s.evidence, 1)
}
