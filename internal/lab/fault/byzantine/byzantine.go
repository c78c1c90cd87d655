// Package byzantine makes a matcher of a test network lie.
//
// A Matcher runs the production core unchanged and rewrites, delays or drops the
// messages that it sends, signing the forgeries with the matcher's own key. Each
// lie increments a counter whose name starts with "fault_", so a test can prove
// that it occurred. Behaviors are deterministic.
package byzantine

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// The names of the behaviors.
const (
	Honest = ""
	// Equivocate sends different peers conflicting proposals, votes, reports and
	// cut signatures, reports markers early, and denies a restarted peer's votes.
	Equivocate = "equivocate"
	// WrongResult signs and serves a forged result, which is the same on every
	// such matcher. It also serves forged verdicts and snapshot data.
	WrongResult = "wrong-result"
	// Withhold sends messages to the next two matchers only.
	Withhold = "withhold"
	// Censor omits the traffic of the traders at gateways with an even index from
	// its reports and, as far as the other reports allow, from its proposals.
	Censor = "censor"
	// SlowLeader delays its proposals until just before the view timeout.
	SlowLeader = "slow-leader"
	// Flood follows the protocol, and also sends every node every kind of message in turn, valid and
	// invalid, at the largest size and above the rate that the node takes.
	Flood = "flood"
	// ValidFlood is Flood with only messages that a correct matcher could send, at the limits.
	ValidFlood = "valid-flood"
	// WrongShares corrupts, truncates, equivocates and replays its escrow shares, and sends some for
	// future batches. It serves a wrong key vector, which is the same on every such matcher.
	WrongShares = "wrong-shares"
	// WrongKeys equivocates its dealing, serves a peer wrong master keys, and omits dealings from its
	// reports. It gives traders wrong subkeys, which are the same on every such matcher.
	WrongKeys = "wrong-keys"
	// ClaimReadiness reports that the configuration of the ledger that is in force can take over.
	ClaimReadiness = "claim-readiness"
	// DenyReadiness reports that no later configuration of the ledger can take over.
	DenyReadiness = "deny-readiness"
)

// sendFunc sends a behavior's replacement for one message of the core.
type sendFunc func(m *Matcher, to node.ID, message node.Message)

var behaviors = map[string]sendFunc{
	Equivocate:  (*Matcher).sendEquivocating,
	WrongResult: (*Matcher).sendWrongResult,
	Withhold:    (*Matcher).sendToTwoPeers,
	Censor:      (*Matcher).sendCensored,
	SlowLeader:  (*Matcher).sendProposalLate,
	Flood:       (*Matcher).sendAndObserve,
	ValidFlood:  (*Matcher).sendAndObserve,
	WrongShares: (*Matcher).sendWrongShares,
	WrongKeys:   (*Matcher).sendWrongDealings,

	ClaimReadiness: (*Matcher).sendWrongReadiness,
	DenyReadiness:  (*Matcher).sendWrongReadiness,
}

// escrowBehaviors have no effect while traders reveal.
var escrowBehaviors = []string{WrongShares, WrongKeys}

// ReadinessBehaviors have an effect only while the ledger's voters change.
var ReadinessBehaviors = []string{ClaimReadiness, DenyReadiness}

// ListBehaviors returns the sorted names of the behaviors that have an effect in mode and in
// virtual time, which excludes Honest, the floods and ReadinessBehaviors.
func ListBehaviors(mode protocol.RevealMode) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(behaviors)), func(name string) bool {
		return IsFlood(name) || slices.Contains(ReadinessBehaviors, name) || mode != protocol.RevealEscrow && slices.Contains(escrowBehaviors, name)
	})
}

// IsFlood reports whether the behavior name is Flood or ValidFlood.
func IsFlood(name string) bool { return name == Flood || name == ValidFlood }

// Matcher is a node.Core. It is honest until SetBehavior is called.
type Matcher struct {
	*matcher.Matcher
	// environment reaches the peers directly.
	environment node.Environment
	config      matcher.Config
	network     *protocol.Network
	behavior    string

	// replacedBlock is the core's last proposal, and forgedBlock its replacement.
	replacedBlock consensus.BlockID
	forgedBlock   *consensus.Block
	// flooder is nil unless the behavior is a flood.
	flooder  *flooder
	observed observations
	// hasEquivocated is set by the first conflicting proposal.
	hasEquivocated bool
	// pushedBatch is the last batch whose forged result went to every ledger node.
	pushedBatch uint64
	// latestShares and previousShares are parts of the core's last two share vectors.
	latestShares, previousShares escrow.VectorPart
	// peerReports holds, while censoring, each peer's last report of each phase.
	peerReports map[reportKey]*sequencer.Report
}

type interceptingEnvironment struct {
	node.Environment
	matcher *Matcher
}

func (e interceptingEnvironment) Send(to node.ID, message node.Message) {
	e.matcher.observed.latest[addressedKind{to, message.Kind}] = message.Payload
	if send := behaviors[e.matcher.behavior]; send != nil {
		send(e.matcher, to, message)
	} else {
		e.Environment.Send(to, message)
	}
}

// New is matcher.New for a matcher that can lie.
func New(environment node.Environment, config matcher.Config) *Matcher {
	m := &Matcher{environment: environment, config: config, network: config.Network, peerReports: map[reportKey]*sequencer.Report{}}
	m.observed = observations{
		latest: map[addressedKind][]byte{}, largePayloads: map[node.Kind][]byte{}, requestedAt: map[addressedKind]time.Duration{},
	}
	m.Matcher = matcher.New(config, interceptingEnvironment{environment, m})
	return m
}

// SetBehavior switches to the behavior name. Call it on the event loop.
func (m *Matcher) SetBehavior(name string) error {
	if name != Honest && behaviors[name] == nil {
		return fmt.Errorf("behavior is %q, expected one of %q or an empty string", name, slices.Sorted(maps.Keys(behaviors)))
	}
	if name != Honest && !m.network.Parameters.TestNetwork {
		return fmt.Errorf("behavior %q requires a genesis with test_network set", name)
	}
	if m.flooder != nil {
		m.flooder.cancelTimer()
	}
	m.behavior, m.flooder = name, nil
	if IsFlood(name) {
		m.flooder = startFlooder(floodSource{m.environment, m.network, node.Matcher(m.config.Index), m.buildFloodPayload}, name == Flood)
	}
	return nil
}

// HandleMessage implements node.Core.
func (m *Matcher) HandleMessage(from node.ID, message node.Message) {
	if m.behavior == Censor && message.Kind == peers.KindReport {
		m.observeReport(from.Index, message.Payload)
	}
	if m.flooder != nil && message.Kind == node.KindChunk && from.Role == node.RoleGateway {
		m.observed.chunk = message.Payload
	}
	if m.behavior == WrongKeys && m.answerKeyRequest(from, message) {
		return
	}
	m.Matcher.HandleMessage(from, message)
}

func (m *Matcher) countLie(name string) { m.environment.Metrics().AddCounter("fault_"+name, 1) }

func (m *Matcher) sendToTwoPeers(to node.ID, message node.Message) {
	if to.Role == node.RoleMatcher && m.getPeerDistance(to) <= 2 {
		m.environment.Send(to, message)
	} else {
		m.countLie("withheld_messages")
	}
}

func (m *Matcher) sendProposalLate(to node.ID, message node.Message) {
	if _, isProposal := m.decodeMessage(message).(*consensus.Block); !isProposal {
		m.environment.Send(to, message)
		return
	}
	m.countLie("late_proposals")
	m.environment.After(m.network.Parameters.ViewTimeout()*9/10, func() { m.environment.Send(to, message) })
}
