package governance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// An amendment that no block may carry yet is scheduled: every node stores it and passes it on, and each matcher proposes it from its
// entry batch on. It changes nothing until then. Any other amendment that takes its sequence number voids it.

const (
	scheduledFileName = "scheduled"
	scheduledVersion  = 1
	// maxScheduledCount bounds the amendments that compete for one sequence number. None is evicted, so a replayed one cannot displace another.
	maxScheduledCount       = 8
	scheduledResendInterval = time.Second
)

// Scheduled is an amendment that a node holds until a block may carry it.
type Scheduled struct {
	Amendment protocol.LiveAmendment `json:"amendment"`
	// EntryBatch is the first cut after which a block may carry it.
	EntryBatch uint64 `json:"entry_batch"`
	// IsDurable is set if f + 1 matchers, among this node and its connected peers, have stored it.
	IsDurable bool `json:"is_durable"`

	digest   protocol.Hash
	isStored bool
}

// scheduledUpdate is the payload of node.KindScheduledAmendments, and the content of the stored file.
type scheduledUpdate struct {
	// predecessor is the digest of the writer's last adopted amendment, or zero. It keeps an amendment from following a
	// recovery that has replaced the one for which the operators signed it.
	predecessor protocol.Hash
	// storedDigests names the scheduled amendments that the sender has stored.
	storedDigests []protocol.Hash
	amendments    []protocol.LiveAmendment
}

func (u scheduledUpdate) encode() []byte {
	buffer := codec.AppendList(append([]byte{scheduledVersion}, u.predecessor[:]...), u.storedDigests, func(digest *protocol.Hash, buffer []byte) []byte {
		return append(buffer, digest[:]...)
	})
	return codec.AppendList(buffer, u.amendments, (*protocol.LiveAmendment).Append)
}

func decodeScheduledUpdate(data []byte, maxAmendments int) (scheduledUpdate, error) {
	decoder := codec.NewDecoder(data)
	decoder.Version(scheduledVersion)
	decoded := scheduledUpdate{
		decoder.Hash(),
		codec.ReadBoundedList(decoder, maxScheduledCount, (*codec.Decoder).Hash),
		codec.ReadBoundedList(decoder, maxAmendments, protocol.ReadLiveAmendment),
	}
	return decoded, decoder.Finish()
}

// scheduledPeer is what a scheduler knows of a connected node.
type scheduledPeer struct {
	id            node.ID
	storedDigests []protocol.Hash
	// awaitsDigests is set if the peer has sent an amendment, or this node has stored one, since the last message to it.
	awaitsDigests bool
	nextResendAt  time.Duration
	// resendCount rotates the resends, so that an amendment which the peer refuses does not block the others.
	resendCount int
}

// scheduler holds a node's scheduled amendments.
type scheduler struct {
	config      Config
	environment node.Environment
	store       *store
	// predecessor is that of every element of held.
	predecessor protocol.Hash
	// held is in increasing order of the effective batch.
	held  []*Scheduled
	peers []*scheduledPeer
}

func (s *scheduler) load() error {
	merge := func(content []byte) error {
		stored, err := decodeScheduledUpdate(content, maxScheduledCount)
		// A void or expired amendment stays in the file until the next one is stored.
		_ = s.addUpdate(stored)
		return err
	}
	err := s.store.loadFile(scheduledFileName, merge, s.encodeFile)
	for _, held := range s.held {
		held.isStored = true
	}
	return err
}

func (s *scheduler) encodeFile() []byte {
	content := scheduledUpdate{predecessor: s.predecessor}
	for _, held := range s.held {
		content.amendments = append(content.amendments, held.Amendment)
	}
	return content.encode()
}

// removeVoid drops every amendment once the network has adopted one with their sequence number.
func (s *scheduler) removeVoid() {
	network := s.config.Network
	adopted := network.LiveAmendments()
	if len(adopted) == 0 {
		return
	}
	predecessor := adopted[len(adopted)-1].Digest(network)
	if predecessor == s.predecessor {
		return
	}
	for _, held := range s.held {
		if !slices.ContainsFunc(adopted, func(other protocol.LiveAmendment) bool { return other.HasSameContent(&held.Amendment) }) {
			s.log("another amendment has voided a scheduled one", held)
		}
	}
	s.predecessor, s.held = predecessor, nil
}

func (s *scheduler) removeExpired(batch uint64) {
	for len(s.held) > 0 && s.held[0].Amendment.EffectiveBatch < s.config.Network.GetMinEffectiveBatch(batch) {
		s.log("a scheduled amendment has expired", s.held[0])
		s.held = s.held[1:]
	}
}

func (s *scheduler) log(message string, held *Scheduled) {
	s.environment.Logger().Info(message,
		"sequence", held.Amendment.Sequence, "effective_batch", held.Amendment.EffectiveBatch, "change", held.Amendment.Change.String())
}

// add accepts an amendment that it already holds.
func (s *scheduler) add(amendment protocol.LiveAmendment) error {
	s.removeVoid()
	network := s.config.Network
	digest, previous := amendment.Digest(network), network.LiveAmendments()
	if slices.ContainsFunc(s.held, func(held *Scheduled) bool { return held.digest == digest }) {
		return nil
	}
	if len(s.held) == maxScheduledCount {
		return fmt.Errorf("%d amendments with sequence %d are scheduled already; cancel them first", maxScheduledCount, len(previous)+1)
	}
	if err := amendment.ValidateScheduled(network, previous); err != nil {
		return err
	}
	amendment.Confirmations = nil
	added := &Scheduled{Amendment: amendment, EntryBatch: amendment.GetEntryBatch(network, previous), digest: digest}
	s.held = append(s.held, added)
	slices.SortStableFunc(s.held, func(a, b *Scheduled) int { return cmp.Compare(a.Amendment.EffectiveBatch, b.Amendment.EffectiveBatch) })
	s.log("scheduled a live amendment", added)
	return nil
}

func (s *scheduler) addUpdate(received scheduledUpdate) (err error) {
	s.removeVoid()
	if received.predecessor != s.predecessor {
		return nil
	}
	for _, amendment := range received.amendments {
		err = errors.Join(err, s.add(amendment))
	}
	return err
}

func (s *scheduler) updatePeer(id node.ID, connected bool) {
	s.peers = slices.DeleteFunc(s.peers, func(other *scheduledPeer) bool { return other.id == id })
	if connected {
		s.peers = append(s.peers, &scheduledPeer{id: id})
	}
}

func (s *scheduler) handleMessage(from node.ID, payload []byte) error {
	received, err := decodeScheduledUpdate(payload, 1)
	if err != nil {
		return err
	}
	for _, sender := range s.peers {
		if sender.id == from {
			sender.storedDigests = received.storedDigests
			sender.awaitsDigests = sender.awaitsDigests || len(received.amendments) > 0
		}
	}
	return s.addUpdate(received)
}

// isIdle reports whether advance has nothing to do. A peer that awaits digests repeats its message.
func (s *scheduler) isIdle() bool { return len(s.held) == 0 }

// advance stores and spreads the held amendments. It returns those that the block after batch may carry.
func (s *scheduler) advance(batch uint64) (due []protocol.LiveAmendment) {
	s.removeVoid()
	s.removeExpired(batch)
	s.writeIfChanged()
	for _, to := range s.peers {
		s.sendMissing(to)
	}
	for _, held := range s.held {
		if held.EntryBatch <= batch {
			due = append(due, held.Amendment)
		}
	}
	return due
}

func (s *scheduler) writeIfChanged() {
	if !slices.ContainsFunc(s.held, func(held *Scheduled) bool { return !held.isStored }) {
		return
	}
	written := slices.Clone(s.held)
	s.store.startWrite(scheduledFileName, s.encodeFile, func() {
		for _, held := range written {
			held.isStored = true
		}
		for _, to := range s.peers {
			to.awaitsDigests = true
		}
	})
}

func (s *scheduler) sendMissing(to *scheduledPeer) {
	sent := scheduledUpdate{predecessor: s.predecessor}
	var missing []protocol.LiveAmendment
	for _, held := range s.held {
		if held.isStored {
			sent.storedDigests = append(sent.storedDigests, held.digest)
		}
		if !slices.Contains(to.storedDigests, held.digest) {
			missing = append(missing, held.Amendment)
		}
	}
	if now := s.environment.Now(); len(missing) > 0 && now >= to.nextResendAt {
		sent.amendments = []protocol.LiveAmendment{missing[to.resendCount%len(missing)]}
		to.nextResendAt = now + scheduledResendInterval
		to.resendCount++
	} else if !to.awaitsDigests {
		return
	}
	to.awaitsDigests = false
	s.environment.Send(to.id, node.Message{Kind: node.KindScheduledAmendments, Payload: sent.encode()})
}

func (s *scheduler) list() []Scheduled {
	s.removeVoid()
	listed := []Scheduled{}
	for _, held := range s.held {
		matcherCount := 0
		if held.isStored && s.config.ID.Role == node.RoleMatcher {
			matcherCount++
		}
		for _, other := range s.peers {
			if other.id.Role == node.RoleMatcher && slices.Contains(other.storedDigests, held.digest) {
				matcherCount++
			}
		}
		held.IsDurable = matcherCount > s.config.Network.MaxFaulty()
		listed = append(listed, *held)
	}
	return listed
}
