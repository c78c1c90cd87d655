package limits

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
)

// Two liars' reports make a correct leader's block 420 KB, which it repeats while its view lasts.
func TestRepeatedLargeBlockDelaysNoLaterProposal(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		const blockBytes = 420_000
		r.requireReadAtOnce(node.Matcher(0), peers.KindConsensus, blockBytes)
		go r.flood(node.Matcher(0), 1, blockBytes, peers.KindConsensus)
		synctest.Wait()
		_, delay := r.admit(node.Matcher(0), peers.KindConsensus, 2*SmallMessageBytes)
		knownissue.ExpectFailure(r.t, 220, func(t testing.TB) { require.Zero(t, delay) })
		time.Sleep(r.getInterval())
	})
}
