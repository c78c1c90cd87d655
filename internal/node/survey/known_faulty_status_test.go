package survey_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/node/survey"
)

// newNestedStatus returns the deepest status that encoding/json, whose limit is 10,000 levels, decodes inside a survey.Reply.
func newNestedStatus() json.RawMessage {
	const depth = 9999
	return json.RawMessage(strings.Repeat("[", depth) + strings.Repeat("]", depth))
}

// collectWithFaultyStatus returns the answers of a survey by requester, in which gateway 1 sends status.
func (n *network) collectWithFaultyStatus(requester node.ID, status json.RawMessage) (answers []survey.Answer) {
	n.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From == node.Gateway(1) && packet.Kind == node.KindStatusReply {
			var reply survey.Reply
			require.NoError(n.t, json.Unmarshal(packet.Payload, &reply))
			packet.Payload = survey.Reply{RoundID: reply.RoundID, Status: status}.Encode()
		}
		return true
	}
	n.cores[requester].Collect(func(collected []survey.Answer) { answers = collected })
	require.True(n.t, n.RunUntil(survey.MaxDuration, func() bool { return answers != nil }))
	return answers
}

// The answers stay decodable as the JSON of GET /network, whatever one peer sends.
func TestNestedStatusLeavesTheSurveyDecodable(t *testing.T) {
	encoded, err := json.Marshal(startNetwork(t).collectWithFaultyStatus(node.Matcher(0), newNestedStatus()))
	require.NoError(t, err)
	var decoded []survey.Answer
	err = json.Unmarshal(encoded, &decoded)
	knownissue.ExpectFailure(t, 3019, func(t testing.TB) { require.NoError(t, err) })
}

// Relayed content suspends nobody.
func TestNestedStatusSuspendsNoRelay(t *testing.T) {
	n := startNetwork(t)
	n.collectWithFaultyStatus(node.Gateway(0), newNestedStatus())
	requester := n.GetEnvironment(node.Gateway(0))
	knownissue.ExpectFailure(t, 3019, func(t testing.TB) {
		for _, relay := range []node.ID{node.Matcher(0), node.Matcher(1)} {
			require.False(t, requester.IsPeerSuspended(relay), "%s is suspended", relay)
		}
	})
}

// A status that just fits into its own reply affects only its sender's answer.
func TestLongStatusDoesNotDisplaceThatOfItsRelay(t *testing.T) {
	const replyOverheadBytes = 50
	status, err := json.Marshal(strings.Repeat("x", node.MaxStatusReplyBytes-replyOverheadBytes))
	require.NoError(t, err)
	answers := startNetwork(t).collectWithFaultyStatus(node.Gateway(0), status)
	knownissue.ExpectFailure(t, 3019, func(t testing.TB) {
		for _, answer := range answers {
			if answer.Node != node.Gateway(1) {
				require.Empty(t, answer.Error, "the answer of %s", answer.Node)
			}
		}
	})
}
