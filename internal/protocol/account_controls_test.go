package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// The values are also in the tests of the TypeScript SDK.
func TestAccountControlFixtures(t *testing.T) {
	asset := protocol.Asset{Symbol: "SHARE", Decimals: 2, IssuerAccount: 300, Restricted: true}
	operations := []protocol.Operation{
		{Kind: protocol.OperationRegisterAsset, NewAsset: &asset},
		{Kind: protocol.OperationSetAccountStatus, Account: 300, Flag: protocol.AccountFrozen, Enabled: true},
		{Kind: protocol.OperationSetHolder, Asset: 7, Account: 301, Enabled: true},
		{Kind: protocol.OperationForceTransfer, Account: 300, Destination: 301, Asset: 7, Amount: 500, Reference: "order 12"},
	}
	body := protocol.AppendBody(nil, operations...)
	fixture.CheckBytes(t, "body_account_controls", body)
	decoded, err := protocol.DecodeBody(nil, body)
	require.NoError(t, err)
	require.Equal(t, operations, decoded)
	for _, operation := range decoded {
		require.Equal(t, protocol.Rules5, operation.GetMinRules())
	}

	status, change := protocol.AccountStatus{Account: 300, Frozen: true}, protocol.HolderChange{Account: 301, Asset: 7, Allowed: true}
	checkRecordsFixture(t, "records_account_controls", []protocol.Record{
		{Kind: protocol.RecordAccountStatusChanged, AccountStatus: status}, {Kind: protocol.RecordHolderChanged, Holder: change},
	})
	fixture.CheckBytes(t, "restricted_asset", asset.Append(nil))
	require.Equal(t, asset, protocol.ReadAsset(codec.NewDecoder(asset.Append(nil))))

	row := ledgerrpc.Trader{Roles: protocol.NewRoleTable(1), Accounts: []ledgerrpc.AccountRange{{First: 300, Count: 2}}}
	row.Controls = row.Controls.ApplyStatus(1, status).ApplyHolderChange(1, change)
	fixture.CheckBytes(t, "trader_row_with_controls", row.Append(nil))
	require.Equal(t, row.Append(nil), new(ledgerrpc.ReadTrader(codec.NewDecoder(row.Append(nil)))).Append(nil))
}

// Under earlier rules, such decimals give invalid_definition.
func TestLargeDecimalsDoNotRestrictAnAsset(t *testing.T) {
	operations := []protocol.Operation{{Kind: protocol.OperationRegisterAsset, NewAsset: &protocol.Asset{Symbol: "A", Decimals: 130}}}
	decoded, err := protocol.DecodeBody(nil, protocol.AppendBody(nil, operations...))
	require.NoError(t, err)
	require.Equal(t, operations, decoded)
}

func TestForcedTransferNeedsAReference(t *testing.T) {
	_, err := protocol.DecodeBody(nil, protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationForceTransfer, Amount: 1}))
	require.ErrorContains(t, err, "reference of a force_transfer is empty")
}

func TestGenesisHasNoRestrictedAsset(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	genesis.Assets[1].Restricted = true
	_, err := genesis.NewNetwork()
	require.ErrorContains(t, err, "assets[1]: restricted is true")
}

func TestLaterBatchLeavesTheAccountControlsUnchanged(t *testing.T) {
	var earlier *protocol.AccountControls
	for account := range protocol.AccountID(4) {
		earlier = earlier.ApplyStatus(1, protocol.AccountStatus{Account: account, Blocked: true}).ApplyHolderChange(1, protocol.HolderChange{Account: account, Allowed: true})
	}
	expected, later := earlier.Append(nil), earlier
	for account := range protocol.AccountID(4) {
		later = later.ApplyStatus(2, protocol.AccountStatus{Account: account}).ApplyHolderChange(2, protocol.HolderChange{Account: account})
	}
	require.Nil(t, later)
	require.Equal(t, expected, earlier.Append(nil))
}
