package maintenance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestWipeNeedsTheHighestBatchThatAnyNodeKnows(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	newStatus := func(id node.ID, batch uint64, details string) admin.Status {
		return admin.Status{Node: id, Network: network.ID, Ready: true, Batch: batch, Details: []byte(details)}
	}
	newLedger := func(index int, heldBatch uint64, isConfirmed bool) admin.Status {
		return newStatus(node.Ledger(index), 11, string(encodeDetails(11, func(details *ledger.Details) {
			details.IsConfirmedByMatchers, details.Holdings[0].Verified = isConfirmed, ledgerrpc.NewBatchPrefix(heldBatch)
		})))
	}
	newMatchers := func(count int, watermark uint64) (statuses []admin.Status) {
		for index := 1; index <= count; index++ {
			statuses = append(statuses, newStatus(node.Matcher(index), watermark+1, fmt.Sprintf(`{"watermark": %d}`, watermark)))
		}
		return statuses
	}
	unconfirmed := []admin.Status{newLedger(1, 11, false), newLedger(2, 11, false)}
	for _, test := range []struct {
		wipedNode        node.ID
		statuses, others []admin.Status
		expectedError    string
	}{
		{node.Ledger(0), unconfirmed, []admin.Status{newLedger(0, 11, false)}, ""},
		{node.Ledger(0), unconfirmed, nil, "too few matchers confirm"},
		{node.Ledger(0), unconfirmed, []admin.Status{newStatus(node.Ledger(0), 0, `{"missing_count": 1}`)}, "too few matchers confirm"},
		{node.Ledger(0), unconfirmed, newMatchers(2, 11), "too few matchers confirm"},
		{node.Ledger(0), unconfirmed, newMatchers(3, 11), "too few matchers confirm"},
		{node.Ledger(0), []admin.Status{newLedger(1, 11, true), newLedger(2, 11, false)}, nil, "ledger:2 may lack batches"},
		{node.Ledger(0), unconfirmed, newMatchers(3, 85), "the highest batch is 85, which matcher:1 reports"},
		{node.Ledger(0), unconfirmed, []admin.Status{newStatus(node.Gateway(0), 85, `{}`)}, "the highest batch is 85, which gateway:0 reports"},
		{node.Ledger(0), unconfirmed, []admin.Status{newStatus(node.Ledger(0), 5, `{"shards": [0, 1, 2, 3], "certified_batch": 85}`)}, "the highest batch is 85"},
		{node.Ledger(0), []admin.Status{newLedger(1, 11, true), newLedger(2, 11, true)}, nil, ""},
		{node.Ledger(0), []admin.Status{newLedger(1, 11, true), newLedger(2, 3, true)}, nil, "ledger:2 has no verified copy of the batches 4 to 11"},
		{node.Matcher(0), newMatchers(5, 10), unconfirmed, ""},
		{node.Matcher(0), newMatchers(5, 5), unconfirmed, "is at batch 6, behind batch 11 of ledger:1"},
	} {
		err := Action{Node: test.wipedNode, Wipe: true}.Check(network, append(test.others, test.statuses...))
		if test.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
	}
}
