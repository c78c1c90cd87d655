package rest

import (
	"context"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
)

// exchange is the part of the SDK that the bridge uses. Tests supply a modelexchange.Client.
type exchange interface {
	trading.Exchange
	// SubmitOperations is client.Client.Submit, and so never blocks.
	SubmitOperations(trader client.TraderID, operations []client.Operation) (submission, error)
	WaitForEarlierBatches(ctx context.Context) error
	Done() <-chan struct{}
	Err() error
}

// submission is the part of client.Submission that the bridge uses.
type submission interface {
	WaitSettled(ctx context.Context) (*client.Result, error)
}

type sdkExchange struct{ *client.Client }

func (e sdkExchange) SubmitOperations(trader client.TraderID, operations []client.Operation) (submission, error) {
	return e.Submit(trader, operations...)
}
