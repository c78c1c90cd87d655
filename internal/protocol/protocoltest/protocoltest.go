// Package protocoltest builds small deterministic networks for tests.
package protocoltest

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
)

// The population of NewGenesis.
const (
	MatcherCount      = 7
	LedgerCount       = 3
	GatewayCount      = 2
	TraderCount       = 8
	AccountsPerTrader = 2
	// InitialBalance is what each account of traders 1 and up holds of each asset.
	InitialBalance = 1_000_000_000
)

// DeriveKey returns the key of the "matcher", "ledger", "gateway" or "trader" at index.
func DeriveKey(role string, index int) *signature.PrivateKey {
	return signature.NewPrivateKey(sha256.Sum256(fmt.Appendf(nil, "%s:%d", role, index)))
}

// NewGenesis returns a test network with 4 shards, the assets USD, AAA and BBB,
// and the instruments AAA-USD and BBB-USD. Trader 0 is the administrator; its
// account 0 issues every asset, and its account 1 receives the fees.
func NewGenesis() *protocol.Genesis {
	parameters := protocol.DefaultParameters()
	parameters.TestNetwork, parameters.ShardCount = true, 4
	// Released fixtures depend on these limits, which suit a market maker.
	parameters.TraderQuotaSlots, parameters.MaxOpenOrdersPerTrader = 1<<18, 1<<20
	genesis := &protocol.Genesis{
		Version: protocol.GenesisVersion,
		Topology: protocol.Topology{
			Name: "test", Parameters: parameters, Matchers: newMembers("matcher", MatcherCount),
			Ledgers: newMembers("ledger", LedgerCount), Gateways: newMembers("gateway", GatewayCount),
		},
		FeeAccount: 1,
		Assets:     []protocol.Asset{{Symbol: "USD", Decimals: 2}, {Symbol: "AAA"}, {Symbol: "BBB"}},
		Instruments: []protocol.Instrument{
			{Symbol: "AAA-USD", Base: 1, LotUnits: 1, TickUnits: 1, FeeRatePPM: 1000},
			{Symbol: "BBB-USD", Base: 2, LotUnits: 10, TickUnits: 5, FeeRatePPM: 250},
		},
		Allocations: []protocol.Allocation{{
			FirstAccount: AccountsPerTrader, AccountCount: (TraderCount - 1) * AccountsPerTrader,
			AccountStride: 1, AssetCount: 3, Amount: InitialBalance,
		}},
	}
	for i := range TraderCount {
		trader := protocol.GenesisTrader{Key: DeriveKey("trader", i).PublicKey(), AccountCount: AccountsPerTrader}
		genesis.Traders = append(genesis.Traders, trader)
	}
	return genesis
}

func newMembers(role string, count int) []protocol.Member {
	members := make([]protocol.Member, count)
	for i := range members {
		members[i] = protocol.Member{Name: fmt.Sprintf("%s-%d", role, i), Key: DeriveKey(role, i).PublicKey()}
	}
	return members
}

// NewNetwork returns the Network of genesis, and panics if genesis is invalid.
func NewNetwork(genesis *protocol.Genesis) *protocol.Network {
	return mustSucceed(genesis.NewNetwork())
}

// NewFixtureNetwork returns the members of NewGenesis under a constant network
// ID, so that byte-level fixtures do not depend on the default parameters.
// It has the rules of release 0.2.0.
func NewFixtureNetwork() *protocol.Network {
	topology := NewGenesis().Topology
	topology.Parameters.RulesVersion = 0
	return mustSucceed(protocol.NewNetwork(protocol.NetworkFile{
		Version: protocol.GenesisVersion, ID: sha256.Sum256([]byte("fixture")), Topology: topology,
	}))
}

func mustSucceed(network *protocol.Network, err error) *protocol.Network {
	if err != nil {
		panic(err)
	}
	return network
}

// SignQuorum signs digest as the first Quorum matchers.
func SignQuorum(network *protocol.Network, batch uint64, digest protocol.Hash) protocol.Signatures {
	signatures := make(protocol.Signatures, network.Quorum())
	for i := range signatures {
		signatures[i] = network.SignAsMatcher(DeriveKey("matcher", i), i, batch, digest)
	}
	return signatures
}

// BuildStoredAmendment returns network's next amendment of the type that release 0.3.0 created, unsigned.
func BuildStoredAmendment(network *protocol.Network, id internode.ID, member protocol.Member, effectiveBatch uint64) *protocol.Amendment {
	previous := network.GetMember(id)
	member.Epoch = previous.Epoch
	if id.Role == internode.RoleMatcher && member.Key != previous.Key {
		member.Epoch++
	}
	return &protocol.Amendment{Sequence: uint32(len(network.Amendments) + 1), EffectiveBatch: effectiveBatch, Node: id, Previous: previous, Member: member}
}

// SignAmendment is BuildStoredAmendment, signed by the first Quorum matchers with their original keys.
func SignAmendment(network *protocol.Network, id internode.ID, member protocol.Member, effectiveBatch uint64) *protocol.Amendment {
	amendment := BuildStoredAmendment(network, id, member, effectiveBatch)
	amendment.Signatures = SignQuorum(network, effectiveBatch-1, amendment.Digest(network))
	return amendment
}

// SignLiveAmendment returns network's next live amendment, signed but not confirmed.
func SignLiveAmendment(network *protocol.Network, effectiveBatch uint64, change protocol.Change) *protocol.LiveAmendment {
	amendment := &protocol.LiveAmendment{Sequence: uint32(len(network.LiveAmendments()) + 1), EffectiveBatch: effectiveBatch, Change: change}
	amendment.Signatures = SignQuorum(network, 0, amendment.Digest(network))
	return amendment
}

// Amend makes change take effect on network, in place, from effectiveBatch on. It panics if change is invalid.
func Amend(network *protocol.Network, effectiveBatch uint64, change protocol.Change) {
	amendment := SignLiveAmendment(network, effectiveBatch, change)
	amendment.Confirmations = SignQuorum(network, 0, amendment.ConfirmationDigest(network))
	if err := errors.Join(network.Adopt(amendment), network.CheckSupported(effectiveBatch)); err != nil {
		panic(err)
	}
}
