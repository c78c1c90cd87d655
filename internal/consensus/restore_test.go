package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func (s *script) completeRecovery() { s.answerRecovery(&RecoveryResponse{}, 1, 2, 3, 4, 5, 6) }

// newFinalizingScript returns a voter whose last record is its finalize vote for firstBlock.
func newFinalizingScript(t *testing.T) *script {
	s := newScript(t)
	s.deliver(1, firstBlock)
	s.deliver(1, newCertificate(Notarize, firstBlock.BlockID))
	require.Equal(t, EncodeMessage(newVote(0, Finalize, firstBlock.BlockID)), s.records[len(s.records)-1])
	return s
}

func TestVoteForAnUnsyncedPayloadIsLoggedButNeitherSentNorCounted(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s := newScript(t)
		s.validity = Unsynced
		s.deliver(1, firstBlock)
		require.Contains(t, s.records, EncodeMessage(newVote(0, Notarize, firstBlock.BlockID)))
		if restarts {
			s.validity = Pending
			s.restart(s.records)
			s.completeRecovery()
		}
		for voter := 1; voter < testQuorum; voter++ {
			s.deliver(voter, newVote(voter, Notarize, firstBlock.BlockID))
		}
		s.advance(DefaultTiming().RetransmitInterval)
		require.False(t, s.hasSentVote(Notarize, firstBlock.BlockID))
		require.EqualValues(t, 1, s.machine.Status().View)

		s.validity, s.holdSyncs = Valid, true
		s.advance(0)
		require.True(t, s.hasSentVote(Notarize, firstBlock.BlockID), "the vote needs no further sync")
		require.EqualValues(t, 2, s.machine.Status().View)
	}
}

func TestRestoredVoteIsNotReleasedByAnotherBlocksPayload(t *testing.T) {
	s := newScript(t)
	s.restart(LogCopy{EncodeInitialRecord(), EncodeMessage(newVote(0, Notarize, firstBlock.BlockID))})
	s.completeRecovery()
	s.deliver(1, rivalBlock)
	require.False(t, s.hasSentVote(Notarize, firstBlock.BlockID))
	require.False(t, s.hasSentVote(Notarize, rivalBlock.BlockID))
}

func TestIntactCopyRepairsADamagedOne(t *testing.T) {
	intact := slices.Clip(newFinalizingScript(t).records)
	truncated := slices.Clip(intact[:len(intact)-1])
	for name, damaged := range map[string]LogCopy{"truncated": truncated, "gap": append(truncated, nil), "empty": nil} {
		for _, copies := range [][]LogCopy{{intact, damaged}, {damaged, intact}} {
			s := newScript(t)
			s.restart(copies[0], copies[1])
			require.False(t, s.machine.Status().Abstaining, name)
			require.True(t, s.hasSentVote(Finalize, firstBlock.BlockID), name)
			repair := s.records[len(copies[0]):]
			s.restart(repair)
			require.False(t, s.machine.Status().Abstaining, name)
			require.True(t, s.hasSentVote(Finalize, firstBlock.BlockID), "%s: the new records alone hold the vote", name)
		}
	}
}

func TestCopiesThatMayLackAVoteCauseAbstention(t *testing.T) {
	intact := slices.Clip(newFinalizingScript(t).records)
	withGap, withoutState := append(intact, nil), intact[len(intact)-1:]
	for name, copies := range map[string][]LogCopy{
		"two gaps":                   {withGap, withGap},
		"a gap and an empty copy":    {withGap, nil},
		"a gap and a partial repair": {withGap, withoutState},
		"an abstention in one copy":  {intact, append(intact, EncodeMessage(&logStateRecord{state: logUntrusted}))},
	} {
		for range 2 {
			s := newScript(t)
			s.restart(copies[0], copies[1])
			require.True(t, s.machine.Status().Abstaining, name)
			slices.Reverse(copies)
		}
	}
}

// The finalize vote reached one copy before a power loss. The next start could not read that copy, and voted nullify.
func TestConflictingVotesInTheCopiesAreNotSent(t *testing.T) {
	s := newFinalizingScript(t)
	s.restart(s.records, LogCopy{EncodeInitialRecord(), EncodeMessage(newVote(0, Nullify, firstView))})
	s.completeRecovery()
	s.expireTimeouts()
	require.True(t, s.machine.Status().Abstaining)
	require.False(t, s.hasSentVote(Finalize, firstBlock.BlockID))
	require.False(t, s.hasSentVote(Nullify, firstView))
}
