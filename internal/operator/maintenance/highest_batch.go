package maintenance

import (
	"cmp"
	"encoding/json"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/protocol"
)

// highestBatch is the highest batch that any node reports. A wipe requires that the other nodes have it.
type highestBatch struct {
	batch    uint64
	reporter node.ID
	// voters are the latest that any node reports, which are those of votersBatch.
	voters      *protocol.Voters
	votersBatch uint64
}

func (h *highestBatch) addStatus(status admin.Status, wipedNode node.ID) {
	var details struct {
		CertifiedBatch uint64           `json:"certified_batch"`
		Watermark      uint64           `json:"watermark"`
		Voters         *protocol.Voters `json:"voters"`
	}
	_ = json.Unmarshal(status.Details, &details) // A node without details still reports status.Batch.
	batch := max(details.CertifiedBatch, details.Watermark)
	// A matcher's Batch is cleared, and may be neither certified nor cleared elsewhere.
	if status.Node.Role != node.RoleMatcher || status.Node == wipedNode {
		batch = max(batch, status.Batch)
	}
	if batch > h.batch {
		h.batch, h.reporter = batch, status.Node
	}
	// A node without shards has a batch, and no voters. Current never falls, but Next does when a transition is cancelled.
	if voters := details.Voters; voters != nil && (h.voters == nil || cmp.Or(cmp.Compare(voters.Current, h.voters.Current), cmp.Compare(status.Batch, h.votersBatch), cmp.Compare(voters.Next, h.voters.Next)) > 0) {
		h.voters, h.votersBatch = voters, status.Batch
	}
}

// getVoters returns the configuration in force if no status names the voters.
func (h highestBatch) getVoters(network *protocol.Network) protocol.Voters {
	if h.voters == nil {
		return network.GetImpliedVoters(h.batch)
	}
	return *h.voters
}
