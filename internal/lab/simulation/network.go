package simulation

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
)

const (
	minMessageDelay = 100 * time.Microsecond
	normalJitter    = time.Millisecond

	messagesPerSample  = 16
	maxSampledMessages = 128
)

// sampledMessage is a recent message that a faulty matcher may replay.
type sampledMessage struct {
	to node.ID
	node.Message
}

// conditions describes the network between nodes. The zero value is a healthy one.
type conditions struct {
	// extraJitter adds a random delay to each message, which reorders them.
	extraJitter             time.Duration
	lossRate, duplicateRate float64
	// A partition blocks the messages between machines of different sides. A
	// oneWay partition lets those from the higher side through, and a reported
	// one closes the connections.
	oneWay, reported bool
	// shouldDrop, if not nil, selects further messages to lose.
	shouldDrop func(from, to node.ID, message node.Message) bool
	// getTransferTime, if not nil, adds to the delay of each message.
	getTransferTime func(from node.ID, message node.Message) time.Duration
	// silentLink, if not nil, carries no message, and the first of its nodes notices no change of it, not even a restart of the second.
	silentLink *[2]node.ID
}

func (c *conditions) isSilent(observer, peer node.ID) bool {
	return c.silentLink != nil && *c.silentLink == [2]node.ID{observer, peer}
}

func (c *conditions) isBlocked(from, to *machine) bool {
	return from.side < to.side || from.side > to.side && !c.oneWay
}

func (s *simulation) drawDelay() time.Duration {
	return minMessageDelay + s.drawDuration(normalJitter+s.conditions.extraJitter)
}

// sendMessage delivers message to the processes that run the node to, if they
// are still running on arrival.
func (s *simulation) sendMessage(from *machine, to node.ID, message node.Message) {
	if message.Kind == peers.KindMasterKeys || message.Kind == node.KindSubkeyResponses {
		s.addToTrace(nil) // HPKE takes its ephemeral key from the operating system.
	} else {
		s.addToTrace(message.Payload)
	}
	if s.traceChecksum%messagesPerSample == 0 {
		s.sampledMessages = append(s.sampledMessages[len(s.sampledMessages)/maxSampledMessages:], sampledMessage{to, message})
	}
	if s.conditions.shouldDrop != nil && s.conditions.shouldDrop(from.id, to, message) {
		return
	}
	if s.conditions.isSilent(from.id, to) || s.conditions.isSilent(to, from.id) {
		return
	}
	for _, destination := range s.machinesByID[to] {
		receiver := destination.process
		if receiver == nil || isEntryOf(message, destination.withheldBatches) || s.conditions.isBlocked(from, destination) || s.drawChance(s.conditions.lossRate) {
			continue
		}
		disconnectionCount := receiver.disconnectionCounts[from.id]
		deliver := func() {
			if !s.dropsMessagesOfClosedLinks || receiver.disconnectionCounts[from.id] == disconnectionCount {
				receiver.relay.HandleMessage(from.id, message)
				s.monitor.observeDelivery(receiver, message)
			}
		}
		delay := from.sendDelay + s.drawDelay()
		if s.getDistance != nil {
			delay += s.getDistance(from.id, to)
		}
		if s.conditions.getTransferTime != nil {
			delay += s.conditions.getTransferTime(from.id, message)
		}
		// A real process loses its connections within 3 s of a pause, so it has no such backlog to read or to answer.
		arrivalTime, answersBacklog := s.now+delay, from.process != nil && s.now < from.process.backlogEndsAt
		receiver.post(delay, func() {
			if s.now == arrivalTime && !answersBacklog {
				receiver.checkVoteRates(from, message)
			}
			deliver()
		})
		if s.drawChance(s.conditions.duplicateRate) {
			receiver.post(s.drawDuration(time.Second), deliver)
		}
	}
}

// addToTrace makes the trace checksum depend on data and on when it was sent.
func (s *simulation) addToTrace(data []byte) {
	binary.BigEndian.PutUint64(s.traceBuffer[:], uint64(s.now))
	s.traceChecksum = crc32.Update(crc32.Update(s.traceChecksum, traceTable, s.traceBuffer[:]), traceTable, data)
}

var traceTable = crc32.MakeTable(crc32.Castagnoli)

// updateConnections tells each process and client about the links that changed.
func (s *simulation) updateConnections() {
	for _, m := range s.machines {
		p := m.process
		if p == nil {
			continue
		}
		for _, peer := range s.nodeIDs {
			if connected := s.isLinkUp(m, peer); connected != p.connected[peer] {
				p.connected[peer] = connected
				if !connected {
					p.disconnectionCounts[peer]++
				}
				p.post(0, func() { p.relay.HandleConnection(peer, connected) })
			}
		}
	}
	for _, c := range s.clients {
		for _, link := range c.links {
			if link.gateway.process == nil && !link.gateway.poweredOff {
				link.Close()
			}
		}
	}
}

func (s *simulation) isLinkUp(m *machine, peer node.ID) bool {
	if s.conditions.isSilent(m.id, peer) {
		return m.process.connected[peer]
	}
	return slices.ContainsFunc(s.machinesByID[peer], func(other *machine) bool {
		if s.conditions.reported && other.side != m.side || !m.process.acceptsPeer(other) {
			return false
		}
		if other.process == nil {
			return other.poweredOff && m.process.connected[peer]
		}
		// An open link stays open while neither end would dial it.
		return other.process.acceptsPeer(m) && (m.process.connected[peer] || m.process.links[peer].IsDialer || other.process.links[m.id].IsDialer)
	})
}
