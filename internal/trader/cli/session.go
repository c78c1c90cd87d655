// Package cli implements the commands of traders, issuers and the administrator on the public Go SDK. Each
// exported type is a kong command. Results go to stdout as a table or as JSON, and progress goes to stderr. Prices,
// quantities and amounts are decimal strings.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/jsonfile"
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
	// connection, if set, is used instead of a new one.
	connection *Connection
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
}

// session is one command's connection.
type session struct {
	*client.Client
	outputFlags
	connection *Connection
	trader     client.TraderID
	// catalog may be old or empty.
	catalog *client.Catalog
}

func newSession(connection *Connection, output outputFlags) *session {
	return &session{connection.Client, output, connection, connection.Trader, cmp.Or(connection.catalog.Load(), &client.Catalog{})}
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
	defer func() {
		if errors.Is(err, context.DeadlineExceeded) {
			err = fmt.Errorf("the timeout of %s has passed: %w", f.Timeout, err)
		}
	}()
	connection := f.connection
	if connection == nil {
		sdk, closeClient, err := f.dialGateway(ctx, traders)
		if err != nil {
			return err
		}
		defer closeClient()
		connection = &Connection{Client: sdk}
		if len(traders) > 0 {
			connection.Trader = traders[0].ID
		}
	}
	return run(ctx, newSession(connection, f.outputFlags))
}

func (f *traderFlags) runTraderSession(ctx context.Context, run sessionFunc) error {
	if f.connection != nil {
		return f.runSessionAs(ctx, nil, run)
	}
	key, err := client.ReadKey(f.Key)
	if err != nil {
		return err
	}
	return f.runSessionAs(ctx, []client.Trader{{ID: f.Trader, Key: key}}, run)
}

// executeOperations sends operations in one envelope, and prints its progress until it has settled.
func (f *submitFlags) executeOperations(ctx context.Context, s *session, operations ...client.Operation) (*client.Result, error) {
	if f.SaveAcknowledgment != "" {
		release, err := reserveFile(f.SaveAcknowledgment)
		if err != nil {
			return nil, fmt.Errorf("nothing was sent: --save-acknowledgment: %w", err)
		}
		defer release()
	}
	submission, err := s.submitWithRetries(ctx, operations)
	if err != nil {
		return nil, err
	}
	// Without an acknowledgment, WaitSettled reports the reason.
	acknowledgment, saveErr := submission.WaitAcknowledged(ctx)
	if saveErr == nil {
		f.reportProgress("acknowledged in batch %d", acknowledgment.Batch)
		if acknowledgment.GatewayProof.Certificate.Header.Epoch == 0 {
			f.reportProgress("revealed")
		}
		if f.SaveAcknowledgment != "" {
			saveErr = jsonfile.Write(f.SaveAcknowledgment, acknowledgment)
		}
	}
	result, err := submission.WaitSettled(ctx)
	if err != nil {
		return result, explainFailure(err)
	}
	f.reportProgress("settled in batch %d", result.Batch)
	if saveErr != nil && f.SaveAcknowledgment != "" {
		return nil, fmt.Errorf("the operation took effect, but --save-acknowledgment failed: %w", saveErr)
	}
	return result, nil
}

// submitWithRetries submits operations again while they are refused as overloaded, for up to overloadRetryTimeout.
func (s *session) submitWithRetries(ctx context.Context, operations []client.Operation) (*client.Submission, error) {
	const overloadRetryTimeout, retryInterval = 5 * time.Second, 100 * time.Millisecond
	for deadline := time.Now().Add(overloadRetryTimeout); ; {
		submission, err := s.Submit(s.trader, operations...)
		failure := err
		if err == nil {
			_, failure = submission.WaitAcknowledged(ctx)
		}
		if !client.IsOverloaded(failure) || time.Now().After(deadline) {
			return submission, err
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return nil, failure
		}
	}
}

// runOperation executes the operation that build returns, and prints its batch and the IDs that it assigned.
func (f *submitFlags) runOperation(ctx context.Context, build func(context.Context, *session) (client.Operation, error)) error {
	return f.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		operation, err := build(ctx, s)
		if err != nil {
			return err
		}
		result, err := f.executeOperations(ctx, s, operation)
		if err != nil {
			return err
		}
		columns, values := appendCreations([]string{"operation", "result", "batch"}, []any{operation.Kind, result.Codes[0], result.Batch}, result.Creations)
		return f.printRow(columns, values...)
	})
}

// appendCreations adds the IDs that a single operation assigned to a row.
func appendCreations(columns []string, values []any, creations []client.Creation) ([]string, []any) {
	if len(creations) == 1 {
		if columns, values = append(columns, "id"), append(values, creations[0].ID); creations[0].Account != 0 {
			columns, values = append(columns, "account"), append(values, creations[0].Account)
		}
	}
	return columns, values
}

// runFixedOperation is runOperation for an operation that needs no query.
func (f *submitFlags) runFixedOperation(ctx context.Context, operation client.Operation) error {
	return f.runOperation(ctx, func(context.Context, *session) (client.Operation, error) { return operation, nil })
}

// resolveAccount returns *account, or the trader's first account if account is nil.
func (s *session) resolveAccount(ctx context.Context, account *client.AccountID) (client.AccountID, error) {
	if account = cmp.Or(account, s.connection.firstAccount.Load()); account != nil {
		return *account, nil
	}
	trader, err := s.GetTrader(ctx, s.trader)
	if err != nil {
		return 0, err
	}
	if len(trader.Accounts) == 0 {
		return 0, fmt.Errorf("trader %d has no account as of batch %d", s.trader, trader.Batch)
	}
	first := client.AccountID(trader.Accounts[0].First)
	s.connection.firstAccount.Store(&first)
	return first, nil
}
