// Package cli implements the commands of traders, issuers and the administrator on the public Go SDK. Each
// exported type is a kong command. Results go to stdout as a table or as JSON, and progress goes to stderr. Prices,
// quantities and amounts are decimal strings.
package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

// networkFlags serve commands that need no connection.
type networkFlags struct {
	Network string `required:"" env:"KIWARA_NETWORK" placeholder:"FILE" help:"The network file that the operators publish."`
	outputFlags
}

// publicFlags serve commands that read public data.
type publicFlags struct {
	networkFlags
	Timeout time.Duration `default:"30s" help:"Limit on connecting, and on waiting for a reply or for settlement."`
}

// traderFlags serve commands that read a trader's data.
type traderFlags struct {
	publicFlags
	Trader client.TraderID `required:"" env:"KIWARA_TRADER" placeholder:"ID" help:"Your trader ID."`
	Key    string          `required:"" env:"KIWARA_KEY" placeholder:"FILE" help:"Your private key file."`
}

// submitFlags serve commands that send an envelope.
type submitFlags struct {
	traderFlags
	SaveAcknowledgment string `placeholder:"FILE" help:"Write the matchers' acknowledgment to this file, which must not exist."`
	// proposalLifetime is 0 unless the operations are sent as a proposal.
	proposalLifetime time.Duration
}

// session is one command's connection.
type session struct {
	*trading.Service
	Client *client.Client
}

// sessionFunc is the body of a command. ctx ends at --timeout; a command that streams uses its own context instead.
type sessionFunc func(ctx context.Context, s *session) error

func (f *publicFlags) runSession(ctx context.Context, run sessionFunc) error {
	return f.runSessionAs(ctx, nil, run)
}

func (f *publicFlags) runSessionAs(ctx context.Context, traders []client.Trader, run sessionFunc) (err error) {
	if f.Timeout <= 0 {
		return fmt.Errorf("--timeout is %s, expected a positive duration", f.Timeout)
	}
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	defer func() { err = f.explainError(err) }()
	sdk, closeClient, err := f.dialGateway(ctx, traders)
	if err != nil {
		return err
	}
	defer closeClient()
	var trader client.TraderID
	if len(traders) > 0 {
		trader = traders[0].ID
	}
	service := trading.NewService(sdk, trader)
	service.DialGateway = trading.NewGatewayDialer(sdk, traders...)
	return run(ctx, &session{service, sdk})
}

// explainError names the flag or the command that err calls for.
func (f *publicFlags) explainError(err error) error {
	if errors.Is(err, errApprovalPending) {
		return nil
	}
	if invalid, isInvalid := errors.AsType[*trading.FieldError](err); isInvalid {
		return fmt.Errorf("--%s %s", strings.ReplaceAll(invalid.Field, "_", "-"), invalid.Problem)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("the timeout of %s has passed: %w", f.Timeout, err)
	}
	if failure, isFailure := errors.AsType[*client.EnvelopeError](err); isFailure && failure.Handle != "" {
		return fmt.Errorf("%w; it may still take effect, so before a retry run: kiwara resolve %s", err, failure.Handle)
	}
	return err
}

func (f *traderFlags) runTraderSession(ctx context.Context, run sessionFunc) error {
	key, err := client.ReadKey(f.Key)
	if err != nil {
		return err
	}
	return f.runSessionAs(ctx, []client.Trader{{ID: f.Trader, Key: key}}, run)
}

// executeOperations is executeEnvelope, or executeProposal if --propose is set.
func (f *submitFlags) executeOperations(ctx context.Context, s *session, operations ...client.Operation) (*client.Result, error) {
	if f.proposalLifetime == 0 {
		return f.executeEnvelope(ctx, s, operations...)
	}
	now := time.Now()
	deadline := now.Add(f.proposalLifetime)
	if earliest := findEarliestTime(operations, now); !earliest.IsZero() && earliest.Before(deadline) {
		deadline = earliest
		reportProgress("the proposal expires at %s, the first time that it names", batchrange.FormatTime(deadline.UnixMilli()))
	}
	return f.executeProposal(ctx, s, client.NewProposal(deadline, operations...))
}

// findEarliestTime returns the first transition or end of a call after now, or the zero time. An approval after it would skip that phase.
func findEarliestTime(operations []client.Operation, now time.Time) (earliest time.Time) {
	for _, operation := range operations {
		var timeMS int64
		switch {
		case operation.Kind == protocol.OperationSchedulePhase:
			timeMS = operation.Transition.TimeMS
		case operation.Kind == protocol.OperationSetMarket && operation.Setting == client.SettingCallUntilMS:
			timeMS = operation.Amount
		}
		if instant := time.UnixMilli(timeMS); instant.After(now) && (earliest.IsZero() || instant.Before(earliest)) {
			earliest = instant
		}
	}
	return earliest
}

// executeEnvelope sends operations in one envelope, and prints its progress until it has settled.
func (f *submitFlags) executeEnvelope(ctx context.Context, s *session, operations ...client.Operation) (*client.Result, error) {
	if f.SaveAcknowledgment != "" {
		release, err := reserveFile(f.SaveAcknowledgment)
		if err != nil {
			return nil, fmt.Errorf("nothing was sent: --save-acknowledgment: %w", err)
		}
		defer release()
	}
	submission, err := s.Client.Submit(s.Trader, operations...)
	if err != nil {
		return nil, err
	}
	// Without an acknowledgment, WaitSettled reports the reason.
	acknowledgment, saveErr := submission.WaitAcknowledged(ctx)
	if saveErr == nil {
		reportProgress("acknowledged in batch %d", acknowledgment.Batch)
		if acknowledgment.GatewayProof.Certificate.Header.Epoch == 0 {
			reportProgress("revealed")
		}
		if f.SaveAcknowledgment != "" {
			saveErr = jsonfile.Write(f.SaveAcknowledgment, acknowledgment)
		}
	}
	result, err := submission.WaitSettled(ctx)
	if err != nil {
		return result, s.ExplainRejection(err, operations)
	}
	reportProgress("settled in batch %d", result.Batch)
	if saveErr != nil && f.SaveAcknowledgment != "" {
		return nil, fmt.Errorf("the operation took effect, but --save-acknowledgment failed: %s", saveErr.Error())
	}
	return result, nil
}

// runOperation executes the operation that build returns, and prints its batch and the IDs that it assigned.
func (f *submitFlags) runOperation(ctx context.Context, build func(context.Context, *trading.Service) (client.Operation, error)) error {
	return f.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		operation, err := build(ctx, s.Service)
		if err != nil {
			return err
		}
		result, err := f.executeOperations(ctx, s, operation)
		if err != nil {
			return err
		}
		return printObject(&f.outputFlags, trading.DescribeOperation(operation.Kind, result))
	})
}

// runFixedOperation is runOperation for an operation that needs no query.
func (f *submitFlags) runFixedOperation(ctx context.Context, operation client.Operation) error {
	return f.runOperation(ctx, func(context.Context, *trading.Service) (client.Operation, error) { return operation, nil })
}
