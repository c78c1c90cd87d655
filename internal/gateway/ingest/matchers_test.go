package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
)

type recipientRecorder struct {
	*nodetest.Environment
	recipients []node.ID
}

func (r *recipientRecorder) Send(to node.ID, _ node.Message) { r.recipients = append(r.recipients, to) }

func TestSuspendedMatcherStillGetsChunks(t *testing.T) {
	environment := &recipientRecorder{Environment: &nodetest.Environment{Counters: map[string]uint64{}}}
	links := newMatcherLinks(environment, 3)
	links.setConnected(0, true)
	environment.SuspendPeer(node.Matcher(2), nil)
	links.broadcastChunk([]byte{1})
	require.Equal(t, []node.ID{node.Matcher(0), node.Matcher(2)}, environment.recipients)
}
