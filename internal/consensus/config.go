package consensus

import (
	"errors"
	"fmt"
	"time"
)

// MaxVoterCount is the largest supported number of voters.
const MaxVoterCount = 64

// Broadcast as the destination of an Outgoing message means every other voter.
const Broadcast = -1

// Config holds the settings of one Machine.
type Config struct {
	// NetworkID is covered by every block digest and vote signature.
	NetworkID [32]byte
	// VoterCount is the number of voters and Self is this voter's index.
	VoterCount, Self int
	// Quorum is the number of votes in a certificate.
	Quorum int
	Signer Signer
	// RecoveryNonce must be different on every start.
	RecoveryNonce uint64
	// TrustLog disables abstention. A voter that lost votes then counts as faulty.
	TrustLog bool
	// IsLogUnreadable says that the host could not read a part of the log, and has left the log unchanged.
	// An abstention for a gap is then not logged, because the next start finds either the gap or the records.
	IsLogUnreadable bool
	// IsLogCopied says that the log may be a backup, which lacks the latest votes.
	IsLogCopied bool
	// NeedsAbstainingVoters may be nil. While it reports true, leaders propose empty blocks until no connected voter abstains.
	NeedsAbstainingVoters func() bool
	// IsKeyPending may be nil. It reports whether, as of the finalized chain, another process still casts this voter's votes.
	IsKeyPending func() bool
	// HasFinalized may be nil. It reports whether peer has shown that it has finalized the block at height.
	HasFinalized func(peer int, height uint64) bool
	// Timing defaults to DefaultTiming when it is the zero value.
	Timing Timing
}

// Timing holds the durations that affect liveness and latency, never safety.
type Timing struct {
	// MinTimeout is the view timeout on a network without delay.
	MinTimeout time.Duration
	// MaxTimeout caps the growth of the view timeout.
	MaxTimeout time.Duration
	// RetransmitInterval separates repetitions of unanswered votes and requests.
	RetransmitInterval time.Duration
	// ForwardDelay is how long a voter waits for the last votes of a certificate
	// before it presumes that a peer lacks a quorum.
	ForwardDelay time.Duration
	// RecoveryWait is how long a starting voter waits for all of its peers
	// before it accepts the answers of a quorum.
	RecoveryWait time.Duration
}

// DefaultTiming returns durations that suit local and wide-area networks.
func DefaultTiming() Timing {
	return Timing{
		MinTimeout:         120 * time.Millisecond,
		MaxTimeout:         30 * time.Second,
		RetransmitInterval: 100 * time.Millisecond,
		ForwardDelay:       15 * time.Millisecond,
		RecoveryWait:       500 * time.Millisecond,
	}
}

func (c *Config) validate() error {
	switch {
	case c.VoterCount < 1 || c.VoterCount > MaxVoterCount:
		return fmt.Errorf("consensus: VoterCount %d is outside [1, %d]", c.VoterCount, MaxVoterCount)
	case c.Self < 0 || c.Self >= c.VoterCount:
		return fmt.Errorf("consensus: Self %d is outside [0, %d)", c.Self, c.VoterCount)
	case c.Quorum <= c.VoterCount/2 || c.Quorum > c.VoterCount:
		return fmt.Errorf("consensus: Quorum %d is not a majority of VoterCount %d", c.Quorum, c.VoterCount)
	case c.Signer == nil:
		return errors.New("consensus: Signer is nil")
	}
	return nil
}

// faultLimit returns f, the number of voters that may be faulty.
func (c *Config) faultLimit() int { return c.VoterCount - c.Quorum }

// Signer signs and verifies vote digests.
type Signer interface {
	// Sign signs digest with this voter's key.
	Sign(digest [32]byte) [64]byte
	// Verify reports whether voter signed digest.
	Verify(voter int, digest [32]byte, signature [64]byte) bool
}

// Validity is the application's answer about a proposed payload.
type Validity uint8

// The answers of Application.ValidatePayload.
const (
	// Pending postpones the answer. Every later Step in the view asks again.
	Pending Validity = iota
	Valid
	Invalid
	// Unsynced is Valid, except that something which the payload refers to is not durable yet. The vote
	// is synced meanwhile, and is sent only if a later answer in the same view is Valid.
	Unsynced
)

// Application is the replicated service. Only Machine.Step calls it, and its
// methods must not call the Machine or modify a block.
//
// In every method, ancestors are the blocks after the last one passed to
// ApplyFinalized, oldest first, ending with the parent. The slice is valid
// only during the call.
type Application interface {
	// IsChainCurrent reports whether the chain that ends with ancestors holds every
	// block that the application otherwise knows to be finalized. After a start, the
	// voter does not vote until it has been true.
	IsChainCurrent(ancestors []*Block) bool
	// IsPayloadDue reports whether a correct leader should be able to extend
	// ancestors with a payload. The view timeout runs only while it is true.
	IsPayloadDue(ancestors []*Block) bool
	// BuildPayload returns the payload that this voter proposes as leader, of
	// at most MaxPayloadBytes, or nil if there is none yet. The Machine takes
	// ownership of the bytes.
	BuildPayload(ancestors []*Block) []byte
	// ValidatePayload decides whether to vote for block, whose payload is not
	// empty. Valid means that everything the payload refers to is durable.
	ValidatePayload(ancestors []*Block, block *Block) Validity
	// ApplyFinalized receives each finalized block, empty ones included, in
	// height order and without gaps. The application may retain block.
	ApplyFinalized(block *Block)
}

// Output is what one Step asks the host to do. The host owns all of it.
type Output struct {
	// Messages may be sent at once and may be lost. A vote appears here only
	// after ConfirmSync has covered its record.
	Messages []Outgoing
	// FinalizeVotes holds the subjects of the new finalize votes in Messages.
	FinalizeVotes []BlockID
	// Records must be appended to every copy of the log in order.
	Records [][]byte
	// SyncID, if not zero, asks the host to sync every copy after it has appended
	// Records and then to pass SyncID to ConfirmSync.
	SyncID uint64
	// Evidence holds newly detected conflicting votes.
	Evidence []Evidence
	// Deadline is the time by which Step must be called again.
	Deadline time.Duration
	// Err is not nil when two conflicting blocks are finalized, which takes more
	// than f faulty voters. The host must stop.
	Err error
}

// Outgoing is an encoded message for one voter or for Broadcast.
type Outgoing struct {
	To   int
	Data []byte
}

// Status describes a Machine to its host and to operators.
type Status struct {
	View   uint64
	Leader int
	// Tip is the last block passed to Application.ApplyFinalized.
	Tip BlockID
	// FinalizedHeight is the highest height known to be finalized. It exceeds
	// Tip.Height while blocks are being fetched.
	FinalizedHeight uint64
	// Recovering is true from the start until the peers have answered and the
	// voter has caught up.
	Recovering bool
	// Abstaining is true while the voter withholds its votes because its log
	// was empty, old or damaged.
	Abstaining bool
	// NeedsSnapshot is true when peers have pruned the blocks after Tip.
	NeedsSnapshot bool
	// TimeoutCount counts the views in which the view timeout expired.
	TimeoutCount uint64
	// Timeout is the current view timeout.
	Timeout time.Duration
}
