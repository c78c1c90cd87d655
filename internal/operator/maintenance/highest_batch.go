package maintenance

import (
	"encoding/json"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
)

// highestBatch is the highest batch that any node reports. A wipe requires that the other nodes have it.
type highestBatch struct {
	batch    uint64
	reporter node.ID
}

func (h *highestBatch) addStatus(status admin.Status, wipedNode node.ID) {
	var details struct {
		CertifiedBatch uint64 `json:"certified_batch"`
		Watermark      uint64 `json:"watermark"`
	}
	_ = json.Unmarshal(status.Details, &details) // A node without details still reports status.Batch.
	batch := max(details.CertifiedBatch, details.Watermark)
	// A matcher's Batch is cleared, and may be neither certified nor cleared elsewhere.
	if status.Node.Role != node.RoleMatcher || status.Node == wipedNode {
		batch = max(batch, status.Batch)
	}
	if batch > h.batch {
		*h = highestBatch{batch, status.Node}
	}
}

// isHighestBatchConfirmed reports whether c.highest includes the word of f + 1 matchers, directly or through a ledger
// node. Otherwise stale replicas may agree on a batch that is below the last one on a silent node's disk.
func (c check) isHighestBatchConfirmed() bool {
	matcherCount := 0
	for id, status := range c.statuses {
		var details ledger.Details
		if id.Role == node.RoleLedger && json.Unmarshal(status.Details, &details) == nil && details.IsConfirmedByMatchers {
			return true
		}
		if id.Role == node.RoleMatcher && status.Ready {
			matcherCount++
		}
	}
	return matcherCount > c.network.MaxFaulty()
}
