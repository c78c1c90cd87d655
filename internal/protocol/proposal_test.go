package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
)

// sampleProposal is also in the tests of the TypeScript SDK.
var sampleProposal = []protocol.Operation{
	{Kind: protocol.OperationApprove, DeadlineMS: 1_800_000_000_000, GuardedCount: 2},
	{Kind: protocol.OperationSetRole, Trader: 300, Role: protocol.RoleCompliance, Enabled: true},
	{Kind: protocol.OperationSetThreshold, Role: protocol.RoleCompliance, Amount: 2},
}

// checkRecordsFixture also requires that each record decodes to itself.
func checkRecordsFixture(t *testing.T, name string, records []protocol.Record) {
	var encoded []byte
	for _, record := range records {
		var reader protocol.RecordReader
		reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: record.Append(nil)})
		require.True(t, reader.Next())
		require.Equal(t, record, reader.Record)
		encoded = record.Append(encoded)
	}
	fixture.CheckBytes(t, name, encoded)
}

func TestProposalFixtures(t *testing.T) {
	body := protocol.AppendBody(nil, sampleProposal...)
	fixture.CheckBytes(t, "body_proposal", body)
	decoded, err := protocol.DecodeBody(nil, body)
	require.NoError(t, err)
	require.Equal(t, sampleProposal, decoded)

	var records []protocol.Record
	for i := range sampleProposal {
		require.Equal(t, protocol.Rules5, sampleProposal[i].GetMinRules())
		records = append(records, protocol.Record{Kind: protocol.RecordAdminAction, Action: protocol.AdminAction{
			Sender: 300, Role: protocol.RoleGovernance, Result: protocol.ResultApprovalPending,
			ProposalID: protocol.ComputeProposalID(sampleProposal), ApprovalCount: 1, Operation: &sampleProposal[i],
		}})
	}
	halt := protocol.AdminAction{Sender: 4, Role: protocol.RoleOperations, Operation: &protocol.Operation{Kind: protocol.OperationSetHaltAll, Halted: true}}
	checkRecordsFixture(t, "records_admin_actions", append(records, protocol.Record{Kind: protocol.RecordAdminAction, Action: halt}))
	fixture.CheckBytes(t, "stored_proposal", (&protocol.Proposal{DeadlineMS: 300, Role: protocol.RoleListing, IsExecuted: true, Approvers: []protocol.TraderID{300, 1}}).Append(nil))
	fixture.CheckBytes(t, "role_table", protocol.NewRoleTable(1).ApplyChange(&sampleProposal[1]).ApplyChange(&sampleProposal[2]).Append(nil))
}

func TestApproveGuardsOnlyTheOperationsOfOneRole(t *testing.T) {
	approve, governance := sampleProposal[0], sampleProposal[1]
	request := protocol.Operation{Kind: protocol.OperationSessionRequest, GuardedCount: 1}
	for name, operations := range map[string][]protocol.Operation{
		"too few":        {approve, governance},
		"none":           {{Kind: protocol.OperationApprove}, governance},
		"two roles":      {approve, governance, {Kind: protocol.OperationSetHaltAll}},
		"an order":       {approve, governance, {Kind: protocol.OperationPlaceOrder}},
		"no role":        {approve, {Kind: protocol.OperationCreateAccount}, governance},
		"nested":         {approve, approve, governance, governance},
		"inside request": {request, approve, governance, governance},
	} {
		_, err := protocol.DecodeBody(nil, protocol.AppendBody(nil, operations...))
		require.Error(t, err, name)
	}
	halt := protocol.Operation{Kind: protocol.OperationSetHaltAll}
	_, err := protocol.DecodeBody(nil, protocol.AppendBody(nil, approve, governance, governance, protocol.Operation{Kind: protocol.OperationCancelOrder}, approve, halt, halt))
	require.NoError(t, err)
}
