package survey_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/node/survey"
)

var processes = []node.ID{node.Matcher(0), node.Matcher(1), node.Ledger(0).WithGeneration(1), node.Gateway(0), node.Gateway(1)}

func hasLink(a, b node.ID) bool { return a != b && (a.Role != b.Role || a.Role == node.RoleMatcher) }

// idleCore ignores every event.
type idleCore struct{ node.Core }

func (idleCore) Start()                         {}
func (idleCore) HandleConnection(node.ID, bool) {}

// linkedCore hides the connections that a real network lacks.
type linkedCore struct {
	*survey.Core
	id node.ID
}

func (c linkedCore) HandleConnection(peer node.ID, connected bool) {
	if hasLink(c.id, peer) {
		c.Core.HandleConnection(peer, connected)
	}
}

type network struct {
	*nodetest.Cluster
	t     *testing.T
	cores map[node.ID]*survey.Core
}

// startNetwork gives each process the time as its status.
func startNetwork(t *testing.T) *network {
	n := &network{nodetest.NewCluster(t), t, map[node.ID]*survey.Core{}}
	for _, id := range processes {
		n.StartNode(id, func(environment *nodetest.Environment) node.Core {
			n.cores[id] = survey.New(environment, survey.Config{
				ID:        id,
				GetStatus: func() (json.RawMessage, error) { return json.Marshal(n.Now()) },
				ListExpectedPeers: func() []node.ID {
					return slices.DeleteFunc(slices.Clone(processes), func(peer node.ID) bool { return !hasLink(id, peer) })
				},
			}, idleCore{})
			return linkedCore{n.cores[id], id}
		})
	}
	n.RunFor(time.Second)
	return n
}

// collect describes each answer, and requires that each status is recent.
func (n *network) collect(id node.ID) (descriptions []string) {
	n.cores[id].Collect(func(answers []survey.Answer) {
		for _, answer := range answers {
			description := strings.TrimSpace(answer.GetProcess().Describe() + " " + answer.Error)
			if answer.Relay != nil {
				description += " (relayed)"
			}
			descriptions = append(descriptions, description)
			if answer.Error == "" {
				var sampledAt time.Duration
				require.NoError(n.t, json.Unmarshal(answer.Status, &sampledAt))
				require.Less(n.t, n.Now()-sampledAt, 100*time.Millisecond, description)
			}
		}
	})
	require.True(n.t, n.RunUntil(survey.MaxDuration, func() bool { return descriptions != nil }))
	return descriptions
}

func TestEveryNodeAnswersForTheWholeNetwork(t *testing.T) {
	n := startNetwork(t)
	require.Equal(t, []string{"matcher:0", "matcher:1", "ledger:0 (key generation 1)", "gateway:0", "gateway:1"}, n.collect(node.Matcher(1)))
	require.Equal(t, []string{"matcher:0", "matcher:1", "ledger:0 (key generation 1)", "gateway:1", "gateway:0 (relayed)"}, n.collect(node.Gateway(1)))
}

func TestSilentAndDisconnectedPeersAreNamedAndAgeNoOtherStatus(t *testing.T) {
	n := startNetwork(t)
	n.StopNode(node.Gateway(1))
	n.RunFor(time.Second)
	n.Intercept = func(packet *nodetest.Packet) bool { return packet.From != node.Matcher(0) }
	require.Equal(t, []string{
		"matcher:0 did not answer gateway:0 in time", "matcher:1", "ledger:0 (key generation 1)", "gateway:0", "gateway:1 is not connected to matcher:1 (relayed)",
	}, n.collect(node.Gateway(0)))
}

func TestRelayCannotSpeakForALinkedProcessOrAnotherRole(t *testing.T) {
	n := startNetwork(t)
	n.Intercept = func(packet *nodetest.Packet) bool {
		var reply survey.Reply
		if packet.Kind == node.KindStatusReply && json.Unmarshal(packet.Payload, &reply) == nil {
			for _, id := range []node.ID{node.Gateway(0), node.Matcher(1), node.Ledger(5)} {
				reply.Relayed = slices.Insert(reply.Relayed, 0, survey.Answer{Node: id, Error: "is forged"})
			}
			packet.Payload = reply.Encode()
		}
		return true
	}
	require.NotContains(t, fmt.Sprint(n.collect(node.Gateway(0))), "forged")
}

func TestNoCallerOrPeerRaisesTheRateOfRequests(t *testing.T) {
	const maxRequestsPerSecond = 20 // The peers' limit is 4 in 200 ms.
	n, requestCount, answeredCount := startNetwork(t), 0, 0
	n.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == node.KindStatusRequest && packet.From == node.Matcher(0) && packet.To == node.Gateway(1) {
			requestCount++
		}
		return true
	}
	for range 100 {
		n.cores[node.Matcher(0)].Collect(func([]survey.Answer) { answeredCount++ })
		n.SendMessage(node.Gateway(0), node.Matcher(0), node.Message{Kind: node.KindStatusRequest, Payload: survey.Request{IsRelayed: true}.Encode()})
		n.RunFor(10 * time.Millisecond)
	}
	require.Positive(t, requestCount)
	require.LessOrEqual(t, requestCount, maxRequestsPerSecond)
	n.RunFor(survey.MaxDuration)
	require.Equal(t, 100, answeredCount)
}

func TestOversizedReplyBecomesAnError(t *testing.T) {
	payload := survey.Reply{RoundID: 7, Status: json.RawMessage(strings.Repeat("1", node.MaxStatusReplyBytes))}.Encode()
	require.JSONEq(t, `{"round_id": 7, "error": "cannot send its status: it has 1048600 bytes, expected at most 1048576"}`, string(payload))
}
