// Package survey collects the statuses of a network's nodes through their authenticated links. It performs no I/O.
//
// A node asks every connected peer. If some peer stays silent, it asks the others again, so that their statuses
// are recent and of one moment. Only a matcher has a link to every node, so in that second round any other node
// also asks one matcher to relay the statuses of its own role.
package survey

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
)

const (
	roundTimeout = time.Second
	// relayTimeout and pause together are below roundTimeout.
	relayTimeout = 500 * time.Millisecond
	// pause exceeds the interval of the peers' limits. It is no multiple of a batch interval, so repeated
	// surveys do not all meet a batch in transit.
	pause = 230 * time.Millisecond
	// MaxDuration bounds a survey, including its wait for an earlier one.
	MaxDuration = 2*(2*roundTimeout) + pause
)

// Config connects a Core to its node. Its functions run on the event loop.
type Config struct {
	// ID has the generation of a ledger node's key.
	ID node.ID
	// GetStatus returns this node's status as JSON.
	GetStatus func() (json.RawMessage, error)
	// ListExpectedPeers returns the peers that should be connected.
	ListExpectedPeers func() []node.ID
}

// Core is a node.Core that handles surveys, and passes all else to the core that it wraps.
type Core struct {
	node.Core
	config      Config
	environment node.Environment
	connected   map[node.ID]bool
	rounds      map[uint64]*round

	surveys, relays pacer
	// callbacks await the next survey.
	callbacks []func([]Answer)
	// relayRoundIDs holds the newest request of each peer that awaits the next relay.
	relayRoundIDs map[node.ID]uint64
}

// New wraps core.
func New(environment node.Environment, config Config, core node.Core) *Core {
	c := &Core{Core: core, config: config, environment: environment, connected: map[node.ID]bool{}, rounds: map[uint64]*round{}, relayRoundIDs: map[node.ID]uint64{}}
	c.surveys, c.relays = pacer{environment: environment, run: c.runSurvey}, pacer{environment: environment, run: c.runRelay}
	return c
}

// HandleConnection implements node.Core.
func (c *Core) HandleConnection(peer node.ID, connected bool) {
	if connected {
		c.connected[peer] = true
	} else {
		delete(c.connected, peer)
	}
	c.Core.HandleConnection(peer, connected)
}

// HandleMessage implements node.Core.
func (c *Core) HandleMessage(from node.ID, message node.Message) {
	var err error
	switch message.Kind {
	case node.KindStatusRequest:
		err = c.handleRequest(from, message.Payload)
	case node.KindStatusReply:
		var reply Reply
		if err = json.Unmarshal(message.Payload, &reply); err == nil {
			c.addReply(from, reply)
		}
	default:
		c.Core.HandleMessage(from, message)
	}
	if err != nil {
		node.RejectMessage(c.environment, from, err)
	}
}

func (c *Core) handleRequest(from node.ID, payload []byte) error {
	request, err := decodeRequest(payload)
	switch {
	case err != nil:
		return err
	case request.IsRelayed && c.config.ID.Role == node.RoleMatcher && from.Role != node.RoleMatcher:
		c.relayRoundIDs[from] = request.RoundID
		c.relays.requestRun()
	default:
		c.sendReply(from, request.RoundID, nil)
	}
	return nil
}

func (c *Core) buildReply() (reply Reply) {
	var err error
	if reply.Status, err = c.config.GetStatus(); err != nil {
		return Reply{Error: "cannot send its status: " + err.Error()}
	}
	return reply
}

func (c *Core) sendReply(to node.ID, roundID uint64, relayed []Answer) {
	reply := c.buildReply()
	reply.RoundID, reply.Relayed = roundID, relayed
	c.environment.Send(to, node.Message{Kind: node.KindStatusReply, Payload: reply.Encode()})
}

func sortProcesses[V any](byProcess map[node.ID]V) []node.ID {
	return slices.SortedFunc(maps.Keys(byProcess), node.ID.Compare)
}

func (c *Core) runRelay(done func()) {
	roundIDs, isRequested := c.relayRoundIDs, map[node.Role]bool{}
	c.relayRoundIDs = map[node.ID]uint64{}
	for requester := range roundIDs {
		isRequested[requester.Role] = true
	}
	peers := slices.DeleteFunc(sortProcesses(c.connected), func(peer node.ID) bool { return !isRequested[peer.Role] })
	c.startRound(peers, node.ID{}, relayTimeout, func(replies map[node.ID]Reply) {
		for _, requester := range sortProcesses(roundIDs) {
			answers := slices.DeleteFunc(c.listAnswers(replies), func(answer Answer) bool { return answer.Node.Role != requester.Role })
			c.sendReply(requester, roundIDs[requester], answers)
		}
		done()
	})
}

// Collect calls callback within MaxDuration, with an answer for this node and for each other that is or should be
// running. Every status is from after the call. callback must not modify its argument.
func (c *Core) Collect(callback func([]Answer)) {
	c.callbacks = append(c.callbacks, callback)
	c.surveys.requestRun()
}

func (c *Core) runSurvey(done func()) {
	callbacks, peers, own, relay := c.callbacks, sortProcesses(c.connected), c.buildReply(), node.ID{}
	c.callbacks = nil
	finish := func(replies map[node.ID]Reply) {
		replies[c.config.ID] = own
		answers := c.addRelayed(c.listAnswers(replies), relay, replies[relay].Relayed)
		for _, callback := range callbacks {
			callback(answers)
		}
		done()
	}
	c.startRound(peers, node.ID{}, roundTimeout, func(replies map[node.ID]Reply) {
		responsive := sortProcesses(replies)
		relay = c.selectRelay(responsive)
		if len(responsive) == len(peers) && relay == (node.ID{}) {
			finish(replies)
			return
		}
		own = c.buildReply()
		c.startRound(responsive, relay, roundTimeout, finish)
	})
}

// selectRelay returns a random matcher of peers, so that a faulty one spoils few surveys, or else the zero ID.
func (c *Core) selectRelay(peers []node.ID) node.ID {
	matchers := slices.DeleteFunc(slices.Clone(peers), func(peer node.ID) bool { return peer.Role != node.RoleMatcher })
	if c.config.ID.Role == node.RoleMatcher || len(matchers) == 0 {
		return node.ID{}
	}
	var random [1]byte
	c.environment.FillRandom(random[:])
	return matchers[int(random[0])%len(matchers)]
}

// listAnswers covers the processes that have replied, are connected or are expected.
func (c *Core) listAnswers(replies map[node.ID]Reply) (answers []Answer) {
	processes := slices.Concat(sortProcesses(replies), sortProcesses(c.connected), c.config.ListExpectedPeers())
	slices.SortFunc(processes, node.ID.Compare)
	for _, process := range slices.Compact(processes) {
		answer := newAnswer(process)
		switch reply, hasReplied := replies[process]; {
		case hasReplied:
			answer.Status, answer.Error = reply.Status, reply.Error
		case c.connected[process]:
			answer.Error = "did not answer " + c.config.ID.String() + " in time"
		default:
			answer.Error = "is not connected to " + c.config.ID.String()
		}
		answers = append(answers, answer)
	}
	return answers
}

// addRelayed lets relay speak only of this node's role, and of no process that has a link to this node.
func (c *Core) addRelayed(answers []Answer, relay node.ID, relayed []Answer) []Answer {
	isListed := map[node.ID]bool{}
	for _, answer := range answers {
		isListed[answer.GetProcess()] = true
	}
	for _, answer := range relayed {
		if process := answer.GetProcess(); process.Role == c.config.ID.Role && !isListed[process] {
			answer.Relay, isListed[process] = &relay, true
			answers = append(answers, answer)
		}
	}
	return answers
}
