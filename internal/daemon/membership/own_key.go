package membership

import (
	"cmp"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// findOwnKey returns the index of this process's key among those that share its links from batch on, or -1.
// The live replacement of a ledger key leaves that at 0, because package ledger handles it.
func (m *Core) findOwnKey(batch uint64) int {
	return slices.IndexFunc(m.listMembers(m.id, batch), func(member protocol.Member) bool { return member.Key == m.key })
}

func (m *Core) isKeyReplaced(batch uint64) bool { return m.findOwnKey(batch) < 0 }

func (m *Core) describeUnusableKey(batch uint64) string {
	if m.retiredErr != nil {
		return "an amendment has replaced this key; the process exits once a store has each object in its spool"
	}
	switch index := m.findOwnKey(batch + 1); {
	case index == 0:
		return ""
	case index > 0:
		return fmt.Sprintf("waiting for the effective batch of the amendment that gives %s this key; this process has reached batch %d", m.id, batch)
	}
	return fmt.Sprintf("an amendment replaces this key by batch %d; the process exits once the others no longer need it", batch+1)
}

// checkRetirement returns the first error of checkOwnKey, once the process holds no object that every store lacks.
func (m *Core) checkRetirement(status node.Status) error {
	err := cmp.Or(m.retiredErr, m.checkOwnKey(status))
	if details, _ := status.Details.(matcher.Details); details.Archive != nil && details.Archive.UnstoredCount > 0 {
		m.retiredErr = err
		return nil
	}
	return err
}

// checkOwnKey fails for a revoked gateway, and if another key has taken over this process's links, unless the other matchers
// still use this one for its votes until its handover, and for its unsettled batches.
func (m *Core) checkOwnKey(status node.Status) error {
	if m.id.Role == node.RoleGateway && m.network.IsGatewayRevoked(m.id.Index, m.progress.HighestBatch+1) {
		return fmt.Errorf("%w: an amendment has revoked %s as of batch %d", node.ErrRetired, m.id, m.progress.HighestBatch+1)
	}
	details, _ := status.Details.(matcher.Details)
	batch := max(status.Batch, details.CutBatch)
	if m.id.Role == node.RoleMatcher {
		batch = max(batch, m.network.GetVoterBatch(m.id.Index, batch, 0))
	}
	// A matcher that has missed its handover gets no more batches from its peers.
	knownBatch := max(batch, m.watermark.CertifiedBatch())
	if !m.isKeyReplaced(knownBatch) {
		return nil
	}
	// After a restart, an unsettled batch needs a quorum of its own keys again.
	isNeeded := m.id.Role == node.RoleMatcher && (!m.isKeyReplaced(m.network.GetVoterBatch(m.id.Index, batch, protocol.KeyHandoverBatches)) ||
		details.Watermark > 0 && !m.isKeyReplaced(details.Watermark+1))
	if isNeeded && (m.countLinks(m.id.Role) > 0 || m.getTime()-m.siblingLostAt < siblingTimeout) {
		return nil
	}
	// A partition looks the same as siblings that have closed their links.
	return fmt.Errorf("%w: an amendment has replaced the key of %s as of batch %d; keep this data directory until the new process is ready", node.ErrRetired, m.id, knownBatch)
}
