// Package epoch obtains and serves a matcher's escrow keys.
//
// When the amendments request an epoch, each matcher deals one random master key per set that it holds.
// Its peers fetch and store the keys that they hold, and sign the dealing. A matcher that has f + 1
// certified dealings adds them to its cut reports, until a finalized cut defines the epoch. It then
// fetches the epoch's keys that it lacks from their other holders.
//
// All methods are called on the event loop.
package epoch

import (
	"fmt"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// Config identifies a matcher to the components of this package.
type Config struct {
	Environment node.Environment
	Network     *protocol.Network
	Peers       *peers.Group
	Key         *signature.PrivateKey
}

// isCurrentAt reports whether Key is this matcher's key as of batch.
func (c *Config) isCurrentAt(batch uint64) bool {
	return c.Network.MatcherAt(c.Peers.Index(), batch).Key == c.Key.PublicKey()
}

// selectHeld returns the references whose keys matcher holds.
func selectHeld(references []escrow.KeyReference, matcher int) []escrow.KeyReference {
	return slices.DeleteFunc(slices.Clone(references), func(reference escrow.KeyReference) bool { return !reference.Set.IsHeldBy(matcher) })
}

// Manager runs epoch setups and keeps the keyrings of the finalized schedule.
type Manager struct {
	config  Config
	store   *keyStore
	fetcher *keyFetcher

	// nextBatch follows the cut of schedule. It is 0 before the first Advance.
	nextBatch uint64
	schedule  escrow.Schedule
	// highestEpoch is the highest epoch whose setup starts by nextBatch.
	highestEpoch uint32
	// setup is nil unless this matcher takes part in the setup of an undefined epoch.
	setup    *setup
	keyrings map[uint32]*escrow.Keyring
	// isRetryScheduled is set while a call of retransmit is pending, and retryCount counts the consecutive calls.
	isRetryScheduled bool
	retryCount       int
}

// Open reads the key store in the data directory root.
func Open(config Config, root storage.FS) (*Manager, error) {
	m := &Manager{config: config, keyrings: map[uint32]*escrow.Keyring{}}
	var err error
	if m.store, err = openKeyStore(config, root, m.useDurableKeys); err != nil {
		return nil, fmt.Errorf("open the escrow key store: %w", err)
	}
	m.fetcher = &keyFetcher{Config: config, store: m.store}
	return m, nil
}

// Advance takes the last finalized cut and its schedule.
func (m *Manager) Advance(cutBatch uint64, schedule escrow.Schedule) {
	if cutBatch < m.nextBatch {
		return
	}
	previous := m.schedule
	m.nextBatch, m.schedule = cutBatch+1, schedule
	requested, setupBatch := m.config.Network.EscrowSetupAt(m.nextBatch)
	m.highestEpoch = max(m.highestEpoch, requested)
	if requested == 0 || schedule.FindEpoch(requested) != nil || !m.config.isCurrentAt(setupBatch) {
		m.setup = nil
	} else if m.setup == nil || m.setup.own.Epoch != requested {
		m.setup = startSetup(m.config, m.store, m.fetcher, requested, setupBatch)
	}
	for i := range schedule.Epochs {
		if epoch := &schedule.Epochs[i]; previous.FindEpoch(epoch.Number) == nil {
			m.highestEpoch = max(m.highestEpoch, epoch.Number)
			m.fetcher.requestFromHolders(epoch.Keys)
		}
	}
	m.useDurableKeys()
	m.scheduleRetry()
}

// useDurableKeys signs the dealings and builds the keyrings whose keys are all on disk.
func (m *Manager) useDurableKeys() {
	if m.setup != nil {
		m.setup.signStoredDealings()
	}
	for _, epoch := range m.listIncompleteEpochs() {
		if keys := m.store.getDurable(epoch.Keys); keys != nil {
			m.keyrings[epoch.Number] = escrow.NewKeyring(m.config.Network, epoch.Number, m.config.Peers.Index(), keys)
			m.config.Environment.Logger().Info("stored the keys of an escrow epoch", "epoch", epoch.Number, "first_batch", epoch.FirstBatch)
		}
	}
}

func (m *Manager) listIncompleteEpochs() (epochs []escrow.Epoch) {
	for _, epoch := range m.schedule.Epochs {
		if m.keyrings[epoch.Number] == nil {
			epochs = append(epochs, epoch)
		}
	}
	return epochs
}

func (m *Manager) scheduleRetry() {
	if !m.isRetryScheduled && (m.setup != nil || len(m.listIncompleteEpochs()) > 0) {
		m.isRetryScheduled = true
		m.config.Environment.After(m.config.Peers.ComputeRetryDelay(m.config.Network, m.retryCount), m.retransmit)
	}
}

func (m *Manager) retransmit() {
	m.isRetryScheduled = false
	m.retryCount++
	if m.setup != nil {
		m.setup.sendDealing()
	}
	for _, epoch := range m.listIncompleteEpochs() {
		m.fetcher.requestFromHolders(epoch.Keys)
	}
	m.scheduleRetry()
	if !m.isRetryScheduled {
		m.retryCount = 0
	}
}

// HandleMessage takes a peer's message of a kind from peers.KindDealing to peers.KindMasterKeys.
func (m *Manager) HandleMessage(from int, message node.Message) error {
	switch {
	case message.Kind == peers.KindMasterKeyRequest:
		return m.fetcher.serveRequest(from, message.Payload, m.nextBatch, m.highestEpoch)
	case message.Kind == peers.KindMasterKeys:
		return m.fetcher.handleResponse(message.Payload, m.listRequiredKeys(), m.nextBatch)
	case m.setup == nil:
		return nil
	case message.Kind == peers.KindDealing:
		return m.setup.handleDealing(from, message.Payload)
	}
	return m.setup.handleSignature(from, message.Payload)
}

func (m *Manager) listRequiredKeys() (references []escrow.KeyReference) {
	if m.setup != nil {
		references = m.setup.listProposedKeys()
	}
	for _, epoch := range m.listIncompleteEpochs() {
		references = append(references, epoch.Keys...)
	}
	return references
}

// GetDefinition returns what this matcher's cut reports carry, which is usually nil.
func (m *Manager) GetDefinition() escrow.Definition {
	if m.setup == nil {
		return nil
	}
	return m.setup.buildDefinition()
}

// GetKeyring returns this matcher's keys of epoch, or nil if it does not have them all.
func (m *Manager) GetKeyring(epoch uint32) *escrow.Keyring { return m.keyrings[epoch] }

// getServedKeyring is GetKeyring for an epoch that the next cut may admit.
func (m *Manager) getServedKeyring(number uint32) *escrow.Keyring {
	if epoch := m.schedule.FindEpoch(number); epoch == nil || epoch.LastBatch < m.nextBatch || !m.config.isCurrentAt(m.nextBatch) {
		return nil
	}
	return m.keyrings[number]
}

// Prune deletes the keys that no batch after a stable snapshot, with cutBatch and schedule, needs.
func (m *Manager) Prune(cutBatch uint64, schedule escrow.Schedule) {
	requested, _ := m.config.Network.EscrowSetupAt(cutBatch)
	m.store.removeKeys(func(stored *storedKey) bool {
		return stored.knownAtBatch <= cutBatch && stored.id.Epoch != requested && schedule.FindEpoch(stored.id.Epoch) == nil
	})
	maps.DeleteFunc(m.keyrings, func(epoch uint32, _ *escrow.Keyring) bool { return !m.store.hasEpoch(epoch) })
}

// CountMissingKeys returns the number of master keys of the schedule that this matcher should hold, but has not synced.
func (m *Manager) CountMissingKeys() (count int) {
	for _, epoch := range m.listIncompleteEpochs() {
		count += m.store.countUnsynced(epoch.Keys)
	}
	return count
}

// FindUnreadyReason says why this matcher cannot yet contribute shares, or returns "".
func (m *Manager) FindUnreadyReason() string {
	if epochs := m.listIncompleteEpochs(); len(epochs) > 0 {
		return fmt.Sprintf("fetching %d keys of escrow epoch %d from the other matchers", m.store.countUnsynced(epochs[0].Keys), epochs[0].Number)
	}
	if m.highestEpoch > 0 && m.schedule.GetCurrent() == 0 && (m.nextBatch == 1 || !m.schedule.Admits(0)) {
		return "waiting for the first escrow epoch to start"
	}
	return ""
}
