// Package governance holds scheduled amendments, and spreads finalized ones to the nodes that do not follow consensus.
//
// A matcher adopts an amendment from a finalized block. Its Relay then signs a confirmation and
// exchanges it with the other matchers. With f + 1 confirmations the amendment proves itself: every
// node stores it, and sends it to each peer until that peer reports having it. If it is a disaster recovery, or an earlier
// amendment replaces the key of one of its signers, it proves nothing by itself, and f + 1 matchers must send it. After a
// recovery, so must they any other amendment, unless a ledger node with the same recoveries sends it. That also holds for
// each kind of amendment that a recovery's plan can add, because that plan may have been abandoned. A node with links
// to fewer than 2f + 1 matchers also believes such a ledger node about an amendment with a replaced signer, and
// a ledger node that says that f + 1 matchers send it a recovery.
package governance

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	tickInterval         = 100 * time.Millisecond
	maxMessageAmendments = 8
	// maxCatchUpDelay bounds the time for which a peer is ignored after it connects or this node adopts an amendment.
	maxCatchUpDelay = time.Second
)

// Config identifies a node.
type Config struct {
	// Network must be the one that the wrapped core uses.
	Network *protocol.Network
	ID      node.ID
	Key     *signature.PrivateKey
	FS      storage.FS
}

// Relay is a node.Core that handles live amendments and passes all else to the core that it wraps.
type Relay struct {
	node.Core
	config      Config
	environment node.Environment
	store       store
	scheduler   scheduler
	// amendments mirrors those of the network, with the confirmations collected so far.
	amendments []protocol.LiveAmendment
	// confirmedCount is the length of the prefix of amendments that have f + 1 confirmations.
	confirmedCount int
	// adoptedAt is when amendments last grew.
	adoptedAt time.Duration
	peers     []peer
	// voidErr is set once a recovery has replaced some of amendments. validAmendments are then those of the next start, or nil if it must not start.
	voidErr         error
	validAmendments []protocol.LiveAmendment
	// updateExtension accompanies each update.
	updateExtension
	// historySentAt is when the gateways were last sent historyConfirmation.
	historySentAt time.Duration
}

// peer is a connected node, with the last confirmedCount that it reported.
type peer struct {
	id             node.ID
	confirmedCount int
	connectedAt    time.Duration
	// amendments are those of its last update that had any.
	amendments []protocol.LiveAmendment
	// hasAnswered is set by an update without amendments, which follows all the recoveries that it had when it connected.
	hasAnswered bool
	// conflictingRecovery is the first amendment of a plan that it has sent in place of a held amendment, or nil.
	conflictingRecovery *protocol.LiveAmendment
	// recoveryDigests holds, by sequence number, the recoveries that it has sent.
	recoveryDigests map[uint32]protocol.Hash
	// recoveredBatch is the highest last batch of those recoveries, unverified.
	recoveredBatch uint64
	// isDiverged is set while this node has not adopted one of recoveryDigests.
	isDiverged bool
	// areRecoveriesVouched is that of its last update.
	areRecoveriesVouched bool
}

// NewRelay wraps core.
func NewRelay(environment node.Environment, config Config, core node.Core) *Relay {
	relay := &Relay{Core: core, config: config, environment: environment, store: store{environment: environment, root: config.FS}}
	relay.scheduler = scheduler{config: config, environment: environment, store: &relay.store}
	return relay
}

// Start implements node.Core. An unreadable file only delays the amendments until a peer connects.
func (r *Relay) Start() {
	err := r.store.load(func(stored []protocol.LiveAmendment) error {
		err := r.addAmendments(stored, nil)
		r.voidErr = cmp.Or(r.voidErr, r.checkStoredRecoveries(stored))
		r.store.storedCount = max(r.store.storedCount, min(len(stored), r.confirmedCount))
		return err
	}, r.ListConfirmed)
	if r.voidErr != nil {
		r.environment.Fail(r.voidErr)
		return
	}
	if err != nil {
		r.environment.Logger().Warn("skipped the stored live amendments", "error", err)
	}
	r.environment.Metrics().SetGauge("upgrade_required", 0)
	r.Core.Start()
	if err := r.scheduler.load(); err != nil {
		r.environment.Logger().Warn("skipped the stored scheduled amendments", "error", err)
	}
	r.environment.After(tickInterval, r.handleTick)
}

// HandleConnection implements node.Core. A new peer receives the amendments before the messages that the core sends it from then on.
func (r *Relay) HandleConnection(id node.ID, connected bool) {
	r.updatePeer(id, connected)
	r.Core.HandleConnection(id, connected)
}

func (r *Relay) updatePeer(id node.ID, connected bool) {
	r.scheduler.updatePeer(id, connected)
	r.peers = slices.DeleteFunc(r.peers, func(other peer) bool { return other.id == id })
	if connected {
		r.peers = append(r.peers, peer{id: id, connectedAt: r.environment.Now(), recoveryDigests: map[uint32]protocol.Hash{}})
		r.sendMissing(peer{id: id})
		r.sendLaterRecoveries(id)
	}
}

// HandleMessage implements node.Core.
func (r *Relay) HandleMessage(from node.ID, message node.Message) {
	if r.voidErr != nil {
		return
	}
	var err error
	switch message.Kind {
	case node.KindAmendments:
		err = r.handleUpdate(from, message.Payload)
	case node.KindScheduledAmendments:
		err = r.scheduler.handleMessage(from, message.Payload)
	default:
		if sender := r.findPeer(from); sender == nil || !sender.isDiverged && !r.isCatchingUpWith(sender) {
			r.Core.HandleMessage(from, message)
		}
	}
	if err != nil {
		r.environment.Metrics().AddCounter("rejected_amendment_updates", 1)
		r.environment.Logger().Debug("rejected live amendments", "peer", from, "error", err)
	}
}

// findPeer returns nil if id is not connected.
func (r *Relay) findPeer(id node.ID) *peer {
	for i := range r.peers {
		if r.peers[i].id == id {
			return &r.peers[i]
		}
	}
	return nil
}

// isCatchingUpWith reports whether this node is still receiving the amendments of sender. The core could not
// verify that peer's messages, and would suspend it. They count as lost.
func (r *Relay) isCatchingUpWith(sender *peer) bool {
	return sender.confirmedCount > len(r.amendments) && r.environment.Now() < max(sender.connectedAt, r.adoptedAt)+maxCatchUpDelay
}

func (r *Relay) handleUpdate(from node.ID, payload []byte) error {
	received, extension, err := decodeMessage(payload)
	if err != nil {
		return err
	}
	sender := r.findPeer(from)
	if sender == nil {
		sender = &peer{id: from, recoveryDigests: map[uint32]protocol.Hash{}}
	}
	sender.confirmedCount, sender.areRecoveriesVouched = received.confirmedCount, extension.areRecoveriesVouched
	sender.hasAnswered = sender.hasAnswered || len(received.amendments) == 0
	r.recordHistoryConfirmation(from, extension.historyConfirmation)
	if len(received.amendments) > 0 {
		sender.amendments = received.amendments
		r.recordRecoveries(sender)
		err = r.addAmendments(received.amendments, sender)
		r.updateDivergence(sender)
		if conflict, isConflict := errors.AsType[conflictError](err); isConflict {
			r.recordConflict(sender, conflict.received)
		}
		r.sendUpdate(from, nil)
	}
	return err
}

func (r *Relay) handleTick() {
	r.environment.After(tickInterval, r.handleTick)
	if r.voidErr != nil {
		r.stopAsVoid()
		return
	}
	r.followNetwork()
	r.confirmHistory()
	r.checkRecoveries()
	for _, peer := range r.peers {
		r.sendMissing(peer)
	}
	r.store.writeIfChanged(r.amendments[:r.confirmedCount])
	r.proposeDue()
	if network := r.config.Network; network.CheckSupported(math.MaxUint64) != nil {
		r.environment.Metrics().SetGauge("upgrade_required", 1)
		if err := network.CheckSupported(r.Status().Batch + network.Parameters.MaxUnsettledBatches + 1); err != nil {
			r.environment.Fail(err)
		}
	}
}

// proposeDue gives a matcher's core the scheduled amendments that a block may carry. The core keeps the last valid one, which is the earliest.
func (r *Relay) proposeDue() {
	if r.scheduler.isIdle() {
		return
	}
	for _, amendment := range slices.Backward(r.scheduler.advance(r.Status().Batch)) {
		if r.config.ID.Role == node.RoleMatcher {
			r.Core.HandleMessage(r.config.ID, encodeProposal(amendment))
		}
	}
}

func encodeProposal(amendment protocol.LiveAmendment) node.Message {
	amendment.Confirmations = nil
	return node.Message{Kind: node.KindAmendmentProposal, Payload: amendment.Append(nil)}
}

// followNetwork copies the amendments that the network has adopted, and counts the confirmed ones.
func (r *Relay) followNetwork() {
	network := r.config.Network
	for _, amendment := range network.LiveAmendments()[len(r.amendments):] {
		if len(amendment.Confirmations) == 0 {
			_ = amendment.Confirm(network, r.config.Key) // A key that is newer than the amendment cannot confirm it.
		}
		r.amendments, r.adoptedAt = append(r.amendments, amendment), r.environment.Now()
		r.areRecoveriesVouched = r.areRecoveriesVouched && !isRecovery(amendment)
		r.environment.Logger().Info("adopted a live amendment",
			"sequence", amendment.Sequence, "effective_batch", amendment.EffectiveBatch, "change", amendment.Change.String())
	}
	for r.confirmedCount < len(r.amendments) && len(r.amendments[r.confirmedCount].Confirmations) > network.MaxFaulty() {
		if r.confirmedCount++; isRecovery(r.amendments[r.confirmedCount-1]) {
			r.announceRecovery(r.confirmedCount - 1)
		}
	}
}

// addAmendments takes a nil sender for the amendments of this node's own files.
func (r *Relay) addAmendments(amendments []protocol.LiveAmendment, sender *peer) error {
	r.followNetwork()
	for i := range amendments {
		if sender != nil && r.needsMoreSenders(&amendments[i], sender) {
			return nil
		}
		if err := r.addAmendment(&amendments[i]); err != nil {
			return err
		}
		r.followNetwork()
	}
	return nil
}

// needsMoreSenders reports whether received is new, lacks f + 1 matchers that send it, and may be part of an abandoned plan,
// lost in a recovery, or signed after the replacement of its signers' keys.
func (r *Relay) needsMoreSenders(received *protocol.LiveAmendment, from *peer) bool {
	network := r.config.Network
	hasTrustedSigners := !received.HasReplacedSigner(network) || from.id.Role == node.RoleLedger && !r.reachesCorrectMatchers()
	if int(received.Sequence) <= len(r.amendments) || (!isRecovery(*received) && hasTrustedSigners && r.provesAdoption(from, received)) {
		return false
	}
	if isRecovery(*received) && r.trustsRecoveriesOf(from) {
		return false
	}
	isConfirmedCopy := func(sent protocol.LiveAmendment) bool {
		return len(sent.Confirmations) > network.MaxFaulty() && sent.HasSameContent(received)
	}
	senderCount := 0
	for _, sender := range r.peers {
		if sender.id.Role == node.RoleMatcher && slices.ContainsFunc(sender.amendments, isConfirmedCopy) {
			senderCount++
		}
	}
	return senderCount <= network.MaxFaulty()
}

// reachesCorrectMatchers reports whether f + 1 of the connected matchers must be correct. Links to more can need the amendments that this node lacks.
func (r *Relay) reachesCorrectMatchers() bool {
	matcherCount := 0
	for _, connected := range r.peers {
		if connected.id.Role == node.RoleMatcher {
			matcherCount++
		}
	}
	return matcherCount > 2*r.config.Network.MaxFaulty()
}

func (r *Relay) addAmendment(received *protocol.LiveAmendment) error {
	network, sequence := r.config.Network, int(received.Sequence)
	switch {
	case sequence > 0 && sequence <= len(r.amendments) && !r.amendments[sequence-1].HasSameContent(received):
		return conflictError{received}
	case sequence <= r.confirmedCount:
	case sequence <= len(r.amendments):
		held := &r.amendments[sequence-1]
		if err := network.VerifySignatures(held.KeyBatch, held.ConfirmationDigest(network), received.Confirmations...); err != nil {
			return err
		}
		for _, confirmation := range received.Confirmations {
			held.Confirmations = held.Confirmations.With(confirmation)
		}
	case len(received.Confirmations) > network.MaxFaulty():
		return network.Adopt(received)
	}
	return nil
}

// sendMissing sends the next amendments that to lacks. Only a matcher can use an unconfirmed one.
func (r *Relay) sendMissing(to peer) {
	end := r.confirmedCount
	if to.id.Role == node.RoleMatcher {
		end = len(r.amendments)
	}
	if to.confirmedCount < end {
		r.sendUpdate(to.id, r.amendments[to.confirmedCount:min(end, to.confirmedCount+maxMessageAmendments)])
	}
}

func (r *Relay) sendUpdate(to node.ID, amendments []protocol.LiveAmendment) {
	r.environment.Send(to, encodeMessage(update{r.confirmedCount, amendments}, r.updateExtension))
}

// ListConfirmed returns the amendments that have f + 1 confirmations.
func (r *Relay) ListConfirmed() []protocol.LiveAmendment {
	return append([]protocol.LiveAmendment{}, r.amendments[:r.confirmedCount]...)
}

// ListScheduled returns the amendments that wait for their entry batch, the earliest first.
func (r *Relay) ListScheduled() []Scheduled { return r.scheduler.list() }

// Submit checks amendment, and schedules it or, from its entry batch on, asks every matcher once to put it in a block.
// The caller repeats that until ListConfirmed has it, or ListScheduled has it as durable.
func (r *Relay) Submit(amendment protocol.LiveAmendment) error {
	network, batch := r.config.Network, r.Status().Batch
	if slices.ContainsFunc(network.LiveAmendments(), func(held protocol.LiveAmendment) bool { return held.HasSameContent(&amendment) }) {
		return nil
	}
	if err := errors.Join(amendment.ValidateProposal(network, network.LiveAmendments(), batch), amendment.VerifyApproval(network, batch)); err != nil {
		return fmt.Errorf("live amendment %d: %w", amendment.Sequence, err)
	}
	if err := amendment.CheckRemainingSigners(network, network, math.MaxUint64); err != nil {
		return fmt.Errorf("live amendment %d: clients would refuse it, because %w; add the signatures of other operators, or propose it again after that batch", amendment.Sequence, err)
	}
	if batch < amendment.GetEntryBatch(network, network.LiveAmendments()) {
		return r.scheduler.add(amendment)
	}
	message := encodeProposal(amendment)
	for index := range network.Matchers {
		if id := node.Matcher(index); id == r.config.ID {
			r.Core.HandleMessage(id, message)
		} else {
			r.environment.Send(id, message)
		}
	}
	return nil
}
