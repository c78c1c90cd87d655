package trading

import (
	"cmp"
	"errors"
	"fmt"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// explanations has the result codes whose names do not say what to do.
var explanations = map[client.ResultCode]string{
	client.ResultNotAuthorized:      "it needs a role, that role's approvals (--propose), the asset's issuer or a key that is not trade-only, or it is outside the key's scope",
	client.ResultUnknownAccount:     "an account does not exist, or the debited or trading account is not yours",
	client.ResultUnknownOrder:       "no open order has that ID; it may have filled or closed",
	client.ResultInvalidPrice:       "the price is not a multiple of the market's current tick size",
	client.ResultInvalidQuantity:    "the quantity is not a multiple of the market's lot size, or is outside its limits",
	client.ResultNotionalTooLarge:   "quantity times price exceeds the market's maximum order value",
	client.ResultInvalidTime:        "the order expired before its batch; choose a later expiry, and check your clock",
	client.ResultInvalidDefinition:  "check that the issuer account or the assets exist",
	client.ResultDuplicateOrderID:   "one of your open orders has that ID",
	client.ResultLimitExceeded:      "you have reached a limit; the administrator can raise those of a trader",
	client.ResultSelfTrade:          "it would trade with an open order of the same account, or of the same trader under self_trade_scope; cancel that order or change the price",
	client.ResultInsufficientFunds:  "the available balance, which excludes what open orders reserve, does not cover it and any fee",
	client.ResultReplaceMismatch:    "the order no longer has the expected open quantity",
	client.ResultTraderSuspended:    "you are suspended, or the account is blocked or frozen",
	client.ResultLastKey:            "add another full key first",
	client.ResultMovementIDConflict: "a different transfer, issuance or redemption used that ID in the last 24 hours",
	client.ResultInstrumentHalted:   "the market is halted, or closed by its calendar",
	client.ResultWouldCross:         "a post-only order must not reach the best published opposite price; choose a less aggressive one",
	client.ResultPriceOutsideBand:   "the price is too far from the market's reference price and best quote; check it",
}

type rejectedKind struct {
	kind client.OperationKind
	code client.ResultCode
}

// kindExplanations takes precedence over explanations.
var kindExplanations = map[rejectedKind]string{
	{protocol.OperationApprove, client.ResultInvalidTime}:              "the deadline has passed, or is over 24 hours after the batch time; check your clock",
	{protocol.OperationApprove, client.ResultNotAuthorized}:            "you do not hold the role, or your key is trade-only",
	{protocol.OperationApprove, client.ResultLimitExceeded}:            "you have approved 1,024 proposals whose deadline has not passed, or sent too many operations in one batch",
	{protocol.OperationPlaceOrder, client.ResultNotAuthorized}:         "the account is not on the allowlist of this restricted asset, or the order is outside the key's scope",
	{protocol.OperationTransfer, client.ResultNotAuthorized}:           "the credited account is not on the allowlist of this restricted asset, or your key is trade-only",
	{protocol.OperationIssue, client.ResultNotAuthorized}:              "it needs the issuer's full key, and for a restricted asset an account on its allowlist",
	{protocol.OperationSetHolder, client.ResultNotAuthorized}:          "it needs a restricted asset, and its issuer's full key",
	{protocol.OperationForceTransfer, client.ResultNotAuthorized}:      "it needs the compliance role's approvals, a restricted asset, a source that was frozen and a destination that was allowed before this batch",
	{protocol.OperationListInstrument, client.ResultInvalidDefinition}: "check that the assets exist, and that the quote asset is not restricted",
	{protocol.OperationSetRole, client.ResultLimitExceeded}:            "a role has at most 32 holders, and at least as many as its threshold",
	{protocol.OperationSchedulePhase, client.ResultInvalidTime}:        "the transition's time is not after the batch time; choose a later one, and check your clock",
	{protocol.OperationSchedulePhase, client.ResultLimitExceeded}:      "a calendar has at most 256 pending transitions",
	{protocol.OperationAddKey, client.ResultInvalidTime}:               "the key expired before its batch; choose a later expiry, and check your clock",
	{protocol.OperationSetThreshold, client.ResultInvalidAmount}:       "the role has fewer holders than that",
}

// explainedRejection is a rejection whose message has the operation's fields.
type explainedRejection struct {
	rejection *client.OperationError
	message   string
}

func (e *explainedRejection) Error() string { return e.message }

func (e *explainedRejection) Unwrap() error { return e.rejection }

// ExplainRejection adds to the error of a submission of operations the rejected one's fields, and what the user can do next.
func (s *Service) ExplainRejection(err error, operations []client.Operation) error {
	rejection, isRejection := errors.AsType[*client.OperationError](err)
	if !isRejection {
		return err
	}
	description := describeOperationFields(s.catalog.Load(), &operations[rejection.Index])
	message := fmt.Sprintf("operation %d (%s) was rejected in batch %d: %s", rejection.Index, description, rejection.Batch, rejection.Code)
	if explanation := cmp.Or(kindExplanations[rejectedKind{rejection.Kind, rejection.Code}], explanations[rejection.Code]); explanation != "" {
		message += ": " + explanation
	}
	return &explainedRejection{rejection, message}
}
