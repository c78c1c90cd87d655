package trading

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// maxCreatedAccounts keeps a request within a few seconds.
const maxCreatedAccounts = 8 * protocol.MaxBodyOperations

// CreatedAccount is the outcome for one requested account. Batch is 0 if no batch has decided it.
type CreatedAccount struct {
	Account *client.AccountID `json:"account"`
	Result  string            `json:"result"`
	Batch   uint64            `json:"batch"`
}

// CreateAccounts returns a row for each of count accounts. It fails only if none was created, or if an outcome is unknown.
// Each envelope follows the settlement of the previous one, because a batch accepts only 4 x history_rate such operations.
func CreateAccounts(ctx context.Context, count int, execute func(context.Context, []client.Operation) (*client.Result, error)) (rows []CreatedAccount, err error) {
	if count < 1 || count > maxCreatedAccounts {
		return nil, newFieldError("count", "is %d, expected 1 to %d", count, maxCreatedAccounts)
	}
	for len(rows) < count && err == nil {
		var result *client.Result
		result, err = execute(ctx, slices.Repeat([]client.Operation{client.NewCreateAccount()}, min(count-len(rows), protocol.MaxBodyOperations)))
		if failure, isFailure := errors.AsType[*client.EnvelopeError](err); isFailure && failure.Status == client.StatusUnknown {
			return nil, fmt.Errorf("after creating %d accounts: %w", len(rows), err)
		}
		if result != nil {
			rows = append(rows, describeAccounts(result)...)
		}
	}
	if !slices.ContainsFunc(rows, func(row CreatedAccount) bool { return row.Account != nil }) {
		return nil, err
	}
	return append(rows, slices.Repeat([]CreatedAccount{{Result: client.StatusRefused.String()}}, count-len(rows))...), nil
}

func describeAccounts(result *client.Result) []CreatedAccount {
	rows := make([]CreatedAccount, len(result.Codes))
	for i, code := range result.Codes {
		rows[i] = CreatedAccount{Result: code.String(), Batch: result.Batch}
	}
	for _, creation := range result.Creations {
		rows[creation.Index].Account = &creation.Account
	}
	return rows
}
