package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

func TestNodeTellsANewNetworkFromOneThatItJoins(t *testing.T) {
	parameters := &protocol.Parameters{BatchIntervalMS: 200, MaxUnsettledBatches: 10}
	for name, test := range map[string]struct {
		status         node.Status
		uptime         time.Duration
		isNew, isKnown bool
	}{
		"no batch yet":                {node.Status{Ready: true}, time.Hour, false, false},
		"catching up":                 {node.Status{Batch: 5}, time.Second, false, false},
		"first start":                 {node.Status{Ready: true, Batch: 1}, time.Hour, true, true},
		"awaited by the other nodes":  {node.Status{Ready: true, Batch: 11}, 0, true, true},
		"ready late in a new network": {node.Status{Ready: true, Batch: 300}, time.Minute, true, true},
		"joined":                      {node.Status{Ready: true, Batch: 30}, time.Second, false, true},
		"joined and catching up":      {node.Status{Batch: 30}, time.Second, false, true},
	} {
		isNew, isKnown := classifyNetworkAge(parameters, test.status, test.uptime)
		require.Equal(t, []bool{test.isNew, test.isKnown}, []bool{isNew, isKnown}, name)
	}
}
