package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
)

// Voters 0, 1 and 2 and the Byzantine 5 and 6 vote finalize in view 3. Voter 0
// loses its disk and hears only from 5 and 6, which deny its votes, and from 3
// and 4, which are still in view 2.
func TestVoterWithLostDiskDoesNotNullifyAViewThatItFinalized(t *testing.T) {
	s := newScript(t)
	block := NewBlock(testNetworkID, 3, BlockID{}, []byte("third"))
	s.deliver(1, newCertificate(Notarize, block.BlockID, 1, 2, 3, 5, 6))
	require.True(t, s.hasSentVote(Finalize, block.BlockID))

	denial := &RecoveryResponse{Certificates: []*Certificate{newCertificate(Nullify, firstView)}}
	s.records = nil
	for range 2 { // The second start has records, and must remember that they are incomplete.
		s.restart(s.records)
		s.answerRecovery(denial, 3, 4, 5, 6)
		s.deliver(5, newCertificate(Nullify, BlockID{View: 2}))
		s.expireTimeouts()
		require.EqualValues(t, 3, s.machine.Status().View)
		require.False(t, s.hasSentVote(Nullify, BlockID{View: 3}))
	}

	s.answerRecovery(&RecoveryResponse{}, 1)
	for view := uint64(3); view <= 5; view++ {
		require.True(t, s.machine.Status().Abstaining)
		s.deliver(int(view), block)
		s.deliver(1, newCertificate(Finalize, block.BlockID))
		block = NewBlock(testNetworkID, view+1, block.BlockID, nil)
	}
	require.False(t, s.machine.Status().Abstaining)
}

func TestVoteMissingFromTheLogRevealsARollback(t *testing.T) {
	s := newScript(t)
	s.restart(s.records)
	s.answerRecovery(&RecoveryResponse{Votes: []*Vote{newVote(0, Finalize, firstBlock.BlockID)}}, 1)
	s.answerRecovery(&RecoveryResponse{}, 2, 3, 4, 5, 6)
	s.expireTimeouts()
	require.True(t, s.machine.Status().Abstaining)
	require.False(t, s.hasSentVote(Nullify, firstView))
}

func TestInitialLogIsTrustedUnlessAPeerHoldsAVote(t *testing.T) {
	for _, heldVotes := range [][]*Vote{nil, {newVote(0, Nullify, firstView)}} {
		s := newScript(t)
		s.restart([][]byte{EncodeInitialRecord()})
		s.answerRecovery(&RecoveryResponse{Certificates: []*Certificate{newCertificate(Nullify, firstView)}}, 1, 2, 3)
		s.answerRecovery(&RecoveryResponse{Votes: heldVotes}, 4)
		s.expireTimeouts()
		require.Equal(t, heldVotes == nil, s.hasSentVote(Nullify, BlockID{View: 2}))
	}
}

func TestEmptyLogCastsNoVoteInTheFirstView(t *testing.T) {
	s := newScript(t)
	s.restart(nil)
	s.answerRecovery(&RecoveryResponse{}, 1, 2, 3, 4, 5, 6)
	s.deliver(1, firstBlock)
	s.expireTimeouts()
	require.True(t, s.machine.Status().Abstaining)
	require.False(t, s.hasSentVote(Notarize, firstBlock.BlockID))
	require.False(t, s.hasSentVote(Nullify, firstView))
}

func TestRecoveryIgnoresAnswersWithAnotherNonce(t *testing.T) {
	s := newScript(t)
	s.restart(s.records)
	s.answerRecovery(&RecoveryResponse{Nonce: 99}, 1, 2, 3, 4, 5, 6)
	s.expireTimeouts()
	require.True(t, s.machine.Status().Recovering)
}

func TestGapCausesAbstentionOnlyIfItCanHideAVoteOfAnUnfinalizedView(t *testing.T) {
	s := newScript(t)
	s.deliver(1, firstBlock)
	firstVoteIndex := len(s.records) - 1
	s.deliver(1, newCertificate(Notarize, firstBlock.BlockID))
	s.deliver(2, NewBlock(testNetworkID, 2, firstBlock.BlockID, nil))
	s.deliver(1, newCertificate(Finalize, firstBlock.BlockID))
	intact := s.records
	for index := range len(intact) + 1 {
		s.restart(slices.Insert(slices.Clone(intact), index, nil))
		require.Equal(t, index > firstVoteIndex, s.machine.Status().Abstaining, "gap before record %d", index)
	}
}

// Peers keep a voter's last nullify vote for as long as they run.
func TestOldVoteOfAReplacedKeyDoesNotBlockRecovery(t *testing.T) {
	s := newScript(t)
	s.deliver(1, firstBlock)
	s.deliver(1, newCertificate(Finalize, firstBlock.BlockID))
	s.restart(s.records)
	s.answerRecovery(&RecoveryResponse{Votes: []*Vote{{Kind: Nullify, Subject: firstView}}}, 1, 2, 3, 4, 5, 6)
	require.False(t, s.machine.Status().Recovering)
}

// Voters 5 and 6 have helped to end the first view and are silent, so the network needs this voter. It has
// never voted, but has no initial record either, and a voter with a lost disk can get the same answers.
func TestVoterWithoutItsInitialLogCompletesTheFirstQuorum(t *testing.T) {
	s := newScript(t)
	s.restart(nil)
	s.answerRecovery(&RecoveryResponse{Certificates: []*Certificate{newCertificate(Nullify, firstView)}}, 1, 2, 3, 4)
	s.expireTimeouts()
	knownissue.ExpectFailure(t, 221, func(t testing.TB) { require.True(t, s.hasSentVote(Nullify, BlockID{View: 2})) })
}

func TestVoterWithAPendingKeyAnswersNoRecoveryRequest(t *testing.T) {
	s, isKeyPending := newScript(t), true
	s.restart(nil)
	s.machine.config.IsKeyPending = func() bool { return isKeyPending }
	isAnswered := func() bool {
		s.sent = nil
		s.deliver(1, &recoveryRequest{nonce: 1})
		return slices.ContainsFunc(s.sent, func(message Message) bool {
			_, isResponse := message.(*RecoveryResponse)
			return isResponse
		})
	}
	require.False(t, isAnswered())
	isKeyPending = false
	require.True(t, isAnswered())
}

// A peer that has answered can still get a vote of the replaced key, and then takes the voter for active.
func TestAwaitedVoterKeepsAnnouncingItsAbstention(t *testing.T) {
	for _, isAwaited := range []bool{false, true} {
		s := newScript(t)
		s.restart(nil)
		s.machine.config.NeedsAbstainingVoters = func() bool { return isAwaited }
		s.answerRecovery(&RecoveryResponse{Certificates: []*Certificate{newCertificate(Nullify, firstView)}}, 1, 2, 3, 4, 5, 6)
		s.sent = nil
		s.expireTimeouts()
		require.True(t, s.machine.Status().Abstaining)
		require.Equal(t, isAwaited, slices.ContainsFunc(s.sent, func(message Message) bool {
			_, isRequest := message.(*recoveryRequest)
			return isRequest
		}))
	}
}
