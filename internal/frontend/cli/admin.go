package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/protocol"
)

// AdminCommand is `kiwara admin`.
type AdminCommand struct {
	Roles        listRolesCommand     `cmd:"" help:"List the holders and the threshold of each role."`
	Grant        setRoleCommand       `cmd:"" help:"Governance: give a role to a trader."`
	Revoke       setRoleCommand       `cmd:"" help:"Governance: take a role from a trader, with its pending approvals."`
	SetThreshold setThresholdCommand  `cmd:"" help:"Governance: set the number of approvals that a role needs."`
	Pending      listProposalsCommand `cmd:"" help:"List the proposals that wait for approvals."`
	Approve      approveCommand       `cmd:"" help:"Add your approval to a proposal."`
	Log          adminLogCommand      `cmd:"" help:"Print every operation that the holders of a role have sent."`
}

// adminFlags serve the commands that need a role.
type adminFlags struct {
	Propose time.Duration `placeholder:"DURATION" help:"Send it as a proposal that other holders of the role can approve for this long, at most 24h."`
	submitFlags
}

// AfterApply is a hook of kong.
func (f *adminFlags) AfterApply() error {
	f.proposalLifetime = f.Propose
	return protocol.CheckRange("--propose", f.Propose, 0, protocol.MaxProposalLifetimeMS*time.Millisecond)
}

// errApprovalPending ends a command that has printed its pending proposal. It is no failure.
var errApprovalPending = errors.New("the proposal needs more approvals")

// executeProposal is executeOperations for the result of client.NewProposal. Its result omits the approval.
func (f *submitFlags) executeProposal(ctx context.Context, s *session, proposal []client.Operation) (*client.Result, error) {
	id := client.ComputeProposalID(proposal)
	reportProgress("proposal %s", id)
	result, err := f.executeEnvelope(ctx, s, proposal...)
	if client.IsApprovalPending(err) {
		reportProgress("other holders can now run: kiwara admin approve %s", id)
		if err := f.printRow([]string{"proposal", "result", "batch"}, id, client.ResultApprovalPending, result.Batch); err != nil {
			return nil, err
		}
		return nil, errApprovalPending
	}
	if result != nil && len(result.Codes) > 0 {
		result.Codes = result.Codes[1:]
		for i := range result.Creations {
			result.Creations[i].Index--
		}
	}
	return result, err
}

type listRolesCommand struct{ traderFlags }

func (c *listRolesCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		reply, err := s.Client.GetRoles(ctx)
		if err != nil {
			return err
		}
		roles := newTable("role", "threshold", "holders")
		for _, holders := range reply.Roles {
			roles.addRow(client.Role(holders.Role), holders.Threshold, holders.Traders)
		}
		return c.printState(roles, reply.Batch)
	})
}

type setRoleCommand struct {
	Role   client.Role     `arg:"" help:"operations, listing, compliance or governance."`
	Target client.TraderID `arg:"" name:"trader-id" help:"The trader."`
	adminFlags
}

func (c *setRoleCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.runFixedOperation(ctx, client.NewSetRole(c.Target, c.Role, parsed.Selected().Name == "grant"))
}

type setThresholdCommand struct {
	Role      client.Role `arg:"" help:"operations, listing, compliance or governance."`
	Threshold int         `arg:"" help:"From 1 to the number of holders."`
	adminFlags
}

func (c *setThresholdCommand) Run(ctx context.Context) error {
	if err := protocol.CheckRange("threshold", c.Threshold, 1, protocol.MaxRoleHolders); err != nil {
		return err
	}
	return c.runFixedOperation(ctx, client.NewSetThreshold(c.Role, c.Threshold))
}

// visitAdminLog calls visit for each action that query selects, until it returns false. timeout bounds each page.
func (s *session) visitAdminLog(ctx context.Context, query client.HistoryQuery, timeout time.Duration, visit func(*client.Settlement, []client.AdminAction) (bool, error)) error {
	query.AdminActions = true
	for next := &query; next != nil; {
		pageContext, cancel := context.WithTimeout(ctx, timeout)
		page, err := s.Client.GetHistory(pageContext, *next)
		cancel()
		if err != nil {
			return err
		}
		for _, settlement := range page.Settlements {
			var actions []client.AdminAction
			for _, records := range settlement.Traders {
				for record := range records.All() {
					actions = append(actions, record.Action)
				}
			}
			if continues, err := visit(settlement, actions); err != nil || !continues {
				return err
			}
		}
		next = page.Next
	}
	return nil
}

type adminLogCommand struct {
	FirstBatch uint64 `placeholder:"N" help:"Default: the first batch."`
	LastBatch  uint64 `placeholder:"N" help:"Default: the latest settled batch."`
	traderFlags
}

func (c *adminLogCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(_ context.Context, s *session) error {
		log := newTable("time", "batch", "sender", "role", "result", "approvals", "operation", "proposal")
		query := client.HistoryQuery{FirstBatch: c.FirstBatch, LastBatch: c.LastBatch}
		err := s.visitAdminLog(ctx, query, c.Timeout, func(settlement *client.Settlement, actions []client.AdminAction) (bool, error) {
			for _, action := range actions {
				var sender, approvalCount, id any
				if action.Sender != client.AmendmentSender {
					sender = action.Sender
				}
				if action.ProposalID != (client.ProposalID{}) {
					approvalCount, id = action.ApprovalCount, action.ProposalID
				}
				log.addRow(batchrange.FormatTime(settlement.TimeMS), settlement.Batch, sender, action.Role, action.Result, approvalCount, action.Operation.Describe(), id)
			}
			return true, nil
		})
		if err != nil {
			return err
		}
		return c.printTable(log)
	})
}

// loggedProposal is a proposal as of its latest recorded approval.
type loggedProposal struct {
	client.AdminAction
	// operations starts with the approval.
	operations []client.Operation
}

// visitProposals calls visit once for each proposal of the last 24 hours, the most recently approved first, until it returns false.
func (s *session) visitProposals(ctx context.Context, timeout time.Duration, visit func(*loggedProposal) bool) error {
	findContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	firstBatch, err := s.Client.FindBatch(findContext, time.Now().Add(-protocol.MaxProposalLifetimeMS*time.Millisecond))
	if err != nil {
		return err
	}
	isVisited := map[client.ProposalID]bool{}
	query := client.HistoryQuery{FirstBatch: firstBatch, NewestFirst: true}
	return s.visitAdminLog(ctx, query, timeout, func(_ *client.Settlement, actions []client.AdminAction) (bool, error) {
		for index, action := range slices.Backward(actions) {
			isRecorded := action.Result == client.ResultOK || action.Result == client.ResultApprovalPending
			if action.Operation.Kind != protocol.OperationApprove || !isRecorded || isVisited[action.ProposalID] {
				continue
			}
			isVisited[action.ProposalID] = true
			proposal := loggedProposal{AdminAction: action}
			for _, guarded := range actions[index:min(len(actions), index+1+action.Operation.GuardedCount)] {
				proposal.operations = append(proposal.operations, *guarded.Operation)
			}
			if client.ComputeProposalID(proposal.operations) != action.ProposalID {
				return false, fmt.Errorf("the gateway has sent operations that do not match proposal %s", action.ProposalID)
			}
			if !visit(&proposal) {
				return false, nil
			}
		}
		return true, nil
	})
}

type listProposalsCommand struct{ traderFlags }

func (c *listProposalsCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(_ context.Context, s *session) error {
		pending := newTable("proposal", "role", "approvals", "deadline", "operations")
		err := s.visitProposals(ctx, c.Timeout, func(proposal *loggedProposal) bool {
			deadlineMS := proposal.Operation.DeadlineMS
			if proposal.Result == client.ResultApprovalPending && deadlineMS > time.Now().UnixMilli() {
				var descriptions []string
				for _, operation := range proposal.operations[1:] {
					descriptions = append(descriptions, operation.Describe())
				}
				pending.addRow(proposal.ProposalID, proposal.Role, proposal.ApprovalCount, batchrange.FormatTime(deadlineMS), strings.Join(descriptions, "; "))
			}
			return true
		})
		if err != nil {
			return err
		}
		return c.printTable(pending)
	})
}

type approveCommand struct {
	ID client.ProposalID `arg:"" name:"proposal" help:"As printed by 'kiwara admin pending'. It is the hash of the deadline and the operations."`
	submitFlags
}

func (c *approveCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(_ context.Context, s *session) error {
		var operations []client.Operation
		err := s.visitProposals(ctx, c.Timeout, func(proposal *loggedProposal) bool {
			if proposal.ProposalID == c.ID {
				operations = proposal.operations
			}
			return operations == nil
		})
		if err != nil {
			return err
		}
		if operations == nil {
			return fmt.Errorf("proposal %s has no approval in the last 24 hours", c.ID)
		}
		ctx, cancel := context.WithTimeout(ctx, c.Timeout)
		defer cancel()
		result, err := c.executeProposal(ctx, s, operations)
		if result == nil {
			return err
		}
		return errors.Join(c.printTable(tabulateResults(operations[1:], result)), err)
	})
}

func tabulateResults(operations []client.Operation, result *client.Result) *table {
	createdIDs := map[int]any{}
	for _, creation := range result.Creations {
		createdIDs[creation.Index] = creation.ID
	}
	results := newTable("operation", "result", "batch", "id")
	for index, code := range result.Codes {
		results.addRow(operations[index].Describe(), code, result.Batch, createdIDs[index])
	}
	return results
}

type proveAdminCommand struct {
	Batch uint64 `arg:"" help:"As printed by 'kiwara admin log'."`
	proofFlags
}

func (c *proveAdminCommand) Run(ctx context.Context) error {
	return c.saveRecords(ctx, c.Batch, func(record *client.Record) bool { return record.Kind == client.RecordAdminAction })
}
