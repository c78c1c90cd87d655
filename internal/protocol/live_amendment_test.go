package protocol_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func replaceMatcherKey(t *testing.T, network *protocol.Network, index int, effectiveBatch uint64) *protocol.Network {
	replacement := protocol.Member{Name: "new", Key: protocoltest.DeriveKey("replacement", index).PublicKey()}
	amended, err := network.Amend(protocoltest.SignAmendment(network, internode.Matcher(index), replacement, effectiveBatch))
	require.NoError(t, err)
	return amended
}

func TestLiveAmendmentFixture(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	protocoltest.Amend(network, 500, protocol.SetParameters("rules_version", "2", "batch_interval_ms", "100"))
	encoded := network.LiveAmendments()[0].Append(nil)
	fixture.CheckBytes(t, "live_amendment", encoded)
	fixture.CheckText(t, "live_amendment.json", string(network.EncodeLiveAmendments()[0])+"\n")
	decoder := codec.NewDecoder(encoded)
	require.Equal(t, network.LiveAmendments()[0], protocol.ReadLiveAmendment(decoder))
	require.NoError(t, decoder.Finish())
}

func TestParametersChangeAtTheEffectiveBatch(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	unamended := network.Clone()
	protocoltest.Amend(network, 100, protocol.SetParameters("rules_version", "2", "reveal_window_ms", "300"))
	protocoltest.Amend(network, 200, protocol.SetParameters("reveal_mode", "escrow"))
	protocoltest.Amend(network, 300, protocol.Change{Kind: protocol.ChangeEscrowEpoch})
	protocoltest.Amend(network, 500, protocol.SetParameters("reveal_mode", "trader"))
	protocoltest.Amend(network, 600, protocol.SetParameters("reveal_mode", "escrow"))
	network = replaceMatcherKey(t, network, 6, 400)

	require.Equal(t, unamended.ParametersAt(1000), network.ParametersAt(99))
	require.Equal(t, protocol.Rules2, network.RulesAt(100))
	require.Equal(t, 300, network.ParametersAt(1000).RevealWindowMS)
	for batch, expected := range map[uint64][2]uint64{199: {}, 200: {1, 200}, 299: {1, 200}, 300: {2, 300}, 499: {3, 400}, 500: {}, 600: {4, 600}} {
		epoch, setupBatch := network.EscrowSetupAt(batch)
		require.Equal(t, expected, [2]uint64{uint64(epoch), setupBatch}, "batch %d", batch)
	}
}

func TestInvalidChangesAreRefusedByName(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	for expected, change := range map[string]protocol.Change{
		"parameter shard_count is fixed by the genesis": protocol.SetParameters("shard_count", "8"),
		`parameter "speed" is unknown to this release`:  protocol.SetParameters("speed", "8"),
		"rules_version 99 is unknown to this release":   protocol.SetParameters("rules_version", "99"),
		`kind "merge" is unknown to this release`:       {Kind: "merge"},
		"rules_version is 0, but it cannot fall":        protocol.SetParameters("rules_version", "0"),
		"batch_interval_ms is 5, expected 10 to":        protocol.SetParameters("batch_interval_ms", "5"),
		`batch_interval_ms is "null"`:                   protocol.SetParameters("batch_interval_ms", "null"),
		`batch_interval_ms is "1.5"`:                    protocol.SetParameters("batch_interval_ms", "1.5"),
		`reveal_mode is "none"`:                         protocol.SetParameters("reveal_mode", "none"),
		"reveal_mode escrow requires rules_version 2":   protocol.SetParameters("reveal_mode", "escrow"),
		"kind escrow-epoch requires reveal_mode escrow": {Kind: protocol.ChangeEscrowEpoch},
		"arguments is empty":                            protocol.SetParameters(),
		"the size of change in bytes":                   protocol.SetParameters("reveal_mode", strings.Repeat("x", 1<<14)),
	} {
		err := protocoltest.SignLiveAmendment(network, 100, change).Validate(network, nil, 0)
		require.ErrorContains(t, err, expected)
		require.Equal(t, strings.Contains(expected, "unknown"), errors.Is(err, protocol.ErrUnsupported), expected)
	}
}

func TestEffectiveBatchIsAtMostThirtyDaysAhead(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	amendment := protocoltest.SignLiveAmendment(network, 30*432_000+1, protocol.SetParameters("rules_version", "2"))
	require.ErrorContains(t, amendment.Validate(network, nil, 0), "expected at most 12960000")
	require.NoError(t, amendment.Validate(network, nil, 1))
}

func TestAdoptRequiresSignaturesConfirmationsAndOrder(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	amendment := protocoltest.SignLiveAmendment(network, 100, protocol.SetParameters("rules_version", "99"))
	forged := *amendment
	forged.Confirmations = amendment.Signatures
	require.ErrorContains(t, network.Adopt(&forged), "signature of matcher 0 is invalid")
	for index := range 3 {
		require.ErrorContains(t, network.Adopt(amendment), "confirmation count")
		require.NoError(t, amendment.Confirm(network, protocoltest.DeriveKey("matcher", index)))
	}
	forged = *amendment
	forged.Signatures = forged.Signatures[1:]
	require.ErrorContains(t, network.Adopt(&forged), "signature count is 4")

	// A key replacement before the effective batch stops a pending amendment, but not a finalized one.
	network = replaceMatcherKey(t, network, 0, 50)
	require.NoError(t, amendment.VerifyApproval(network, 49))
	require.ErrorContains(t, amendment.VerifyApproval(network, 50), "the key of matcher 0 does not verify")
	require.NoError(t, errors.Join(network.Adopt(amendment), network.Adopt(amendment)))
	forged.EffectiveBatch++
	require.ErrorContains(t, network.Adopt(&forged), "sequence is 1, expected 2")

	require.NoError(t, network.CheckSupported(99))
	require.ErrorContains(t, network.CheckSupported(100), "batch 100 needs a release after "+protocol.Release)
}
