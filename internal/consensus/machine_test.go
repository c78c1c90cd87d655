package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// script drives voter 0 one message at a time. A payload is always due.
type script struct {
	t        *testing.T
	machine  *Machine
	now      time.Duration
	validity Validity
	payload  []byte
	// holdSyncs withholds ConfirmSync.
	holdSyncs bool
	records   [][]byte
	sent      []Message
	applied   []*Block
	evidence  []Evidence
}

func (*script) IsChainCurrent([]*Block) bool                { return true }
func (*script) IsPayloadDue([]*Block) bool                  { return true }
func (s *script) BuildPayload([]*Block) []byte              { return s.payload }
func (s *script) ValidatePayload([]*Block, *Block) Validity { return s.validity }
func (s *script) ApplyFinalized(block *Block)               { s.applied = append(s.applied, block) }

// newScript returns a voter that has recovered at genesis.
func newScript(t *testing.T) *script {
	s := &script{t: t, validity: Valid}
	s.restart([][]byte{EncodeInitialRecord()})
	s.answerRecovery(&RecoveryResponse{}, 1, 2, 3, 4, 5, 6)
	return s
}

func (s *script) restart(records LogCopy, otherCopies ...LogCopy) {
	machine, err := New(newTestConfig(0), s, BlockID{}, s.now, append([]LogCopy{records}, otherCopies...)...)
	require.NoError(s.t, err)
	s.machine, s.records, s.sent, s.applied = machine, records, nil, nil
	for peer := range testVoterCount {
		machine.SetConnected(peer, true)
	}
	s.advance(0)
}

func (s *script) advance(duration time.Duration) {
	s.now += duration
	output := s.machine.Step(s.now)
	require.NoError(s.t, output.Err)
	s.records, s.evidence = append(s.records, output.Records...), append(s.evidence, output.Evidence...)
	for _, outgoing := range output.Messages {
		message, err := DecodeMessage(testNetworkID, outgoing.Data)
		require.NoError(s.t, err)
		s.sent = append(s.sent, message)
	}
	if output.SyncID != 0 && !s.holdSyncs {
		s.machine.ConfirmSync(output.SyncID)
		s.advance(0)
	}
}

func (s *script) deliver(from int, message Message) {
	require.NoError(s.t, s.machine.HandleMessage(from, EncodeMessage(message)))
	s.advance(0)
}

func (s *script) answerRecovery(response *RecoveryResponse, peers ...int) {
	for _, peer := range peers {
		s.deliver(peer, response)
	}
}

// expireTimeouts lets the recovery wait and then the view timeout pass.
func (s *script) expireTimeouts() {
	s.advance(time.Minute)
	s.advance(time.Minute)
}

func (s *script) hasSentVote(kind VoteKind, subject BlockID) bool {
	for _, message := range s.sent {
		if vote, ok := message.(*Vote); ok && vote.Kind == kind && vote.Subject == subject {
			return true
		}
	}
	return false
}

func newVote(voter int, kind VoteKind, subject BlockID) *Vote {
	vote := &Vote{Kind: kind, Subject: subject}
	vote.VoterSignature = VoterSignature{voter, hashSigner(voter).Sign(vote.SigningDigest(testNetworkID))}
	return vote
}

// newCertificate is signed by voters, or by voters 1 to 5 if none is given.
func newCertificate(kind VoteKind, subject BlockID, voters ...int) *Certificate {
	if voters == nil {
		voters = []int{1, 2, 3, 4, 5}
	}
	certificate := &Certificate{Kind: kind, Subject: subject}
	for _, voter := range voters {
		certificate.Signatures = append(certificate.Signatures, newVote(voter, kind, subject).VoterSignature)
	}
	return certificate
}

var (
	firstView  = BlockID{View: 1}
	firstBlock = NewBlock(testNetworkID, 1, BlockID{}, []byte("first"))
	rivalBlock = NewBlock(testNetworkID, 1, BlockID{}, []byte("rival"))
)

func TestVoteIsNeitherSentNorCountedBeforeSync(t *testing.T) {
	s := newScript(t)
	s.holdSyncs = true
	s.deliver(1, firstBlock)
	for voter := 1; voter < testQuorum; voter++ {
		s.deliver(voter, newVote(voter, Notarize, firstBlock.BlockID))
	}
	s.advance(DefaultTiming().RetransmitInterval)
	require.False(t, s.hasSentVote(Notarize, firstBlock.BlockID))
	require.EqualValues(t, 1, s.machine.Status().View)

	s.machine.ConfirmSync(s.machine.lastSyncID)
	s.advance(0)
	require.True(t, s.hasSentVote(Notarize, firstBlock.BlockID))
	require.EqualValues(t, 2, s.machine.Status().View)
}

func TestBlockIsAppliedOnlyOnFinalization(t *testing.T) {
	s := newScript(t)
	s.deliver(1, firstBlock)
	s.deliver(1, newCertificate(Notarize, firstBlock.BlockID))
	require.Empty(t, s.applied)
	s.deliver(1, newCertificate(Finalize, firstBlock.BlockID))
	require.Equal(t, []*Block{firstBlock}, s.applied)

	s.restart(s.machine.CompactRecords(0))
	require.Equal(t, []*Block{firstBlock}, s.applied, "a restart applies it again without any peer")
}

func TestApplicationDecidesTheVote(t *testing.T) {
	for _, validity := range []Validity{Pending, Valid, Invalid} {
		s := newScript(t)
		s.validity = Pending
		s.deliver(1, firstBlock)
		s.validity = validity
		s.advance(0)
		require.Equal(t, validity == Valid, s.hasSentVote(Notarize, firstBlock.BlockID))
		require.Equal(t, validity == Invalid, s.hasSentVote(Nullify, firstView))
	}
}

func TestRestartedVoterKeepsItsVotes(t *testing.T) {
	s := newScript(t)
	s.deliver(1, firstBlock)
	s.expireTimeouts()
	require.True(t, s.hasSentVote(Nullify, firstView))

	s.restart(s.records)
	s.answerRecovery(&RecoveryResponse{Votes: []*Vote{newVote(0, Nullify, firstView)}}, 1, 2, 3, 4, 5, 6)
	require.False(t, s.machine.Status().Abstaining)
	s.deliver(1, rivalBlock)
	s.deliver(1, newCertificate(Notarize, rivalBlock.BlockID))
	require.False(t, s.hasSentVote(Notarize, rivalBlock.BlockID))
	require.False(t, s.hasSentVote(Finalize, rivalBlock.BlockID))
}

func TestProposalCannotSkipAViewThatIsNotNullified(t *testing.T) {
	s := newScript(t)
	s.deliver(1, newCertificate(Notarize, firstBlock.BlockID))
	skipping := NewBlock(testNetworkID, 2, BlockID{}, []byte("skipping"))
	s.deliver(2, skipping)
	require.False(t, s.hasSentVote(Notarize, skipping.BlockID))
	s.deliver(2, newCertificate(Nullify, firstView))
	require.True(t, s.hasSentVote(Notarize, skipping.BlockID))
}

// Backpressure stops new payloads after many are notarized but none is finalized.
func TestNotarizedPayloadsMakeAnEmptyBlockDue(t *testing.T) {
	s := newScript(t)
	var parent BlockID
	for view := uint64(1); view < 2*testVoterCount; view++ {
		if view == testVoterCount {
			s.deliver(1, newCertificate(Nullify, BlockID{View: view}))
			continue
		}
		block := NewBlock(testNetworkID, view, parent, []byte("cut"))
		s.deliver(int(view%testVoterCount), block)
		s.deliver(1, newCertificate(Notarize, block.BlockID))
		parent = block.BlockID
	}
	s.advance(DefaultTiming().MinTimeout / 2)
	empty := NewBlock(testNetworkID, 2*testVoterCount, parent, nil)
	require.True(t, s.hasSentVote(Notarize, empty.BlockID))
	s.deliver(1, newCertificate(Finalize, empty.BlockID))
	require.Len(t, s.applied, 13)
}

func TestConflictingVotesAreReportedOnce(t *testing.T) {
	s := newScript(t)
	s.deliver(1, newVote(1, Notarize, firstBlock.BlockID))
	s.deliver(1, newVote(1, Nullify, firstView))
	require.Empty(t, s.evidence, "notarize and nullify do not conflict")
	s.deliver(1, newVote(1, Finalize, firstBlock.BlockID))
	s.deliver(1, newVote(1, Notarize, rivalBlock.BlockID))
	require.Equal(t, []Evidence{{*newVote(1, Nullify, firstView), *newVote(1, Finalize, firstBlock.BlockID)}}, s.evidence)
}

func TestEquivocatorIsSkippedAsLeader(t *testing.T) {
	s := newScript(t)
	s.deliver(2, newVote(2, Notarize, firstBlock.BlockID))
	s.deliver(2, newVote(2, Notarize, rivalBlock.BlockID))
	s.deliver(1, newCertificate(Nullify, firstView))
	require.True(t, s.hasSentVote(Nullify, BlockID{View: 2}))
}

func TestSplitViewEndsWithoutATimeout(t *testing.T) {
	s := newScript(t)
	s.deliver(1, firstBlock)
	s.deliver(2, newVote(2, Notarize, rivalBlock.BlockID))
	s.deliver(3, newVote(3, Nullify, firstView))
	require.False(t, s.hasSentVote(Nullify, firstView), "two dissenters may both be faulty")
	s.deliver(4, newVote(4, Notarize, rivalBlock.BlockID))
	require.True(t, s.hasSentVote(Nullify, firstView))
}

func TestConflictingFinalizationsStopTheMachine(t *testing.T) {
	s := newScript(t)
	s.deliver(1, firstBlock)
	s.deliver(1, newCertificate(Finalize, firstBlock.BlockID))
	fork := NewBlock(testNetworkID, 2, BlockID{}, nil)
	require.NoError(t, s.machine.HandleMessage(1, EncodeMessage(newCertificate(Finalize, fork.BlockID))))
	require.ErrorContains(t, s.machine.Step(s.now).Err, "does not extend")
}

func TestInvalidMessagesAreRejected(t *testing.T) {
	relabeled := newCertificate(Notarize, firstBlock.BlockID)
	relabeled.Kind = Finalize
	foreign := newVote(2, Nullify, firstView)
	foreign.Signature = hashSigner(2).Sign(foreign.SigningDigest([32]byte{2}))
	cases := map[string]Message{
		"has 4 signers":                newCertificate(Finalize, firstBlock.BlockID, 1, 2, 3, 4),
		"signer 2 follows signer 2":    newCertificate(Finalize, firstBlock.BlockID, 1, 2, 2, 3, 4),
		"signer 7 is outside":          newCertificate(Finalize, firstBlock.BlockID, 1, 2, 3, 4, 7),
		"invalid signature of voter 1": relabeled,
		"invalid signature of voter 2": foreign,
		"sent a vote of voter 3":       newVote(3, Nullify, firstView),
		"which voter 1 leads":          firstBlock,
		"valid only in the log":        &logStateRecord{state: logTrusted},
	}
	for expected, message := range cases {
		s := newScript(t)
		require.ErrorContains(t, s.machine.HandleMessage(2, EncodeMessage(message)), expected)
		require.EqualValues(t, 1, s.machine.Status().View)
	}
}

func TestVotesForDistantViewsUseBoundedMemory(t *testing.T) {
	s := newScript(t)
	for view := range uint64(1000) {
		s.deliver(6, newVote(6, Nullify, BlockID{View: view + 1}))
	}
	require.Len(t, s.machine.rounds, 1+futureViewWindow)
}

// Two liars' reports can make a correct leader's block 420 KB, of which its peers' rate limits admit one at once.
func TestLeaderRepeatsOnlyASmallProposal(t *testing.T) {
	for payloadBytes, isRepeated := range map[int]bool{4_000: true, 420_000: false} {
		s := newScript(t)
		s.payload = make([]byte, payloadBytes)
		s.deliver(1, newCertificate(Finalize, firstBlock.BlockID))
		s.deliver(1, &blockResponse{target: firstBlock.BlockID, blocks: []*Block{firstBlock}})
		for view := uint64(2); view < testVoterCount; view++ {
			s.deliver(1, newCertificate(Nullify, BlockID{View: view}))
		}
		for range 10 {
			s.advance(DefaultTiming().RetransmitInterval)
		}
		proposalCount := 0
		for _, message := range s.sent {
			if _, isProposal := message.(*Block); isProposal {
				proposalCount++
			}
		}
		require.Positive(t, proposalCount)
		require.Equal(t, isRepeated, proposalCount > 1, "%d bytes", payloadBytes)
		require.True(t, s.hasSentVote(Nullify, BlockID{View: testVoterCount}), "the view still ends")
	}
}
