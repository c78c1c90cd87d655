// Package escrowtest derives an epoch's keys for tests that run no epoch setup.
package escrowtest

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// ListMasterKeys returns a deterministic master key for each set.
func ListMasterKeys(network *protocol.Network, epoch uint32) (keys []escrow.Key) {
	for _, set := range escrow.ListSets(network) {
		digest := sha256.Sum256(fmt.Appendf(nil, "master:%d:%d", epoch, set))
		keys = append(keys, escrow.Key(digest[:]))
	}
	return keys
}

// NewKeyring returns the part of ListMasterKeys that matcher holds.
func NewKeyring(network *protocol.Network, epoch uint32, matcher int) *escrow.Keyring {
	all, held := ListMasterKeys(network, epoch), []escrow.Key{}
	for _, setIndex := range escrow.ListHeldSetIndexes(network, matcher) {
		held = append(held, all[setIndex])
	}
	return escrow.NewKeyring(network, epoch, matcher, held)
}

// NewSubkeys returns the subkeys of trader and key under ListMasterKeys.
func NewSubkeys(network *protocol.Network, epoch uint32, trader protocol.TraderID, key protocol.PublicKey) *escrow.Subkeys {
	return &escrow.Subkeys{Epoch: epoch, Keys: escrow.DeriveSubkeys(network, epoch, ListMasterKeys(network, epoch), trader, key)}
}

// NewGenesis returns protocoltest.NewGenesis with escrow and matcherCount matchers.
func NewGenesis(matcherCount int) *protocol.Genesis {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealMode = protocol.RevealEscrow
	genesis.Matchers = slices.Repeat(genesis.Matchers[:1], matcherCount)
	for i := range genesis.Matchers {
		genesis.Matchers[i].Name, genesis.Matchers[i].Key = fmt.Sprintf("matcher-%d", i), protocoltest.DeriveKey("matcher", i).PublicKey()
	}
	return genesis
}

// NewDefinition returns certified dealings that give ListMasterKeys to the epoch that is requested at batch.
func NewDefinition(network *protocol.Network, batch uint64) (definition escrow.Definition) {
	epoch, setupBatch := network.EscrowSetupAt(batch)
	keys := ListMasterKeys(network, epoch)
	for dealer := range network.MaxFaulty() + 1 {
		dealing := escrow.NewDealing(network, dealer, epoch, setupBatch, func(id escrow.KeyID) escrow.Key {
			return keys[slices.Index(escrow.ListSets(network), id.Set)]
		})
		dealing.Signatures = protocoltest.SignQuorum(network, setupBatch, dealing.Digest(network))
		definition = append(definition, *dealing)
	}
	return definition
}
