package rest

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

var (
	firstOrder    = protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{ClientOrderID: 1, Account: 2}}
	secondOrder   = protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{ClientOrderID: 2, Account: 2}}
	firstCancel   = protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: 1}
	cancelAll     = protocol.Operation{Kind: protocol.OperationCancelAll}
	deadManSwitch = protocol.Operation{Kind: protocol.OperationSetDeadManSwitch}
	deposit       = protocol.Operation{Kind: protocol.OperationTransfer, Account: 3, Destination: 2}
)

// attemptSubmission returns "waiting", "refused" or "submitted".
func attemptSubmission(request *sequencedRequest, operation protocol.Operation) string {
	outcome := "refused"
	blocker, _ := request.trySubmit([]protocol.Operation{operation}, func() error {
		outcome = "submitted"
		return nil
	})
	if blocker != nil {
		return "waiting"
	}
	return outcome
}

func TestDelayedRequestNeverFollowsACancelThatSelectsIt(t *testing.T) {
	for _, isKeyed := range []bool{false, true} {
		s := &sequencer{}
		selected, unrelated := s.addRequest(isKeyed), s.addRequest(isKeyed)
		require.Equal(t, "submitted", attemptSubmission(s.addRequest(false), firstCancel))
		require.Equal(t, "refused", attemptSubmission(selected, firstOrder))
		selected.finishRequest()
		require.Equal(t, "submitted", attemptSubmission(unrelated, secondOrder))

		selected = s.addRequest(isKeyed)
		require.Equal(t, "submitted", attemptSubmission(s.addRequest(false), cancelAll))
		require.Equal(t, "refused", attemptSubmission(selected, firstOrder))
	}
}

func TestLocallyRefusedRequestKeepsItsPosition(t *testing.T) {
	for _, operation := range []protocol.Operation{firstOrder, cancelAll, deposit} {
		s, errOverloaded := &sequencer{}, errors.New("overloaded")
		earlier, later, keyed := s.addRequest(false), s.addRequest(false), s.addRequest(true)
		require.ErrorIs(t, earlier.submitInOrder(t.Context(), []protocol.Operation{operation}, func() error { return errOverloaded }), errOverloaded)
		require.Equal(t, "waiting", attemptSubmission(later, secondOrder))
		require.Equal(t, "waiting", attemptSubmission(keyed, secondOrder))
		require.Equal(t, "submitted", attemptSubmission(earlier, operation))
		require.Equal(t, "submitted", attemptSubmission(later, secondOrder))
	}
}

func TestRequestIsNotSubmittedAgainAfterALaterOne(t *testing.T) {
	for _, test := range []struct {
		earlier, later protocol.Operation
		expected       string
	}{
		{firstOrder, cancelAll, "refused"}, {cancelAll, firstOrder, "refused"}, {firstOrder, secondOrder, "refused"},
		{deadManSwitch, deadManSwitch, "refused"}, {deposit, firstOrder, "refused"},
		{firstCancel, secondOrder, "submitted"}, {firstCancel, cancelAll, "submitted"}, {secondOrder, deadManSwitch, "submitted"},
	} {
		s := &sequencer{}
		earlier := s.addRequest(false)
		require.Equal(t, "submitted", attemptSubmission(earlier, test.earlier))
		require.Equal(t, "submitted", attemptSubmission(s.addRequest(false), test.later))
		require.Equal(t, test.expected, attemptSubmission(earlier, test.earlier), "%s before %s", test.earlier.Kind, test.later.Kind)
	}
}

func TestKeyedOrderWaitsForTheReplyToAConflictingRequest(t *testing.T) {
	for _, operation := range []protocol.Operation{cancelAll, deposit} {
		s := &sequencer{}
		earlier, keyed := s.addRequest(false), s.addRequest(true)
		require.Equal(t, "submitted", attemptSubmission(earlier, operation))
		require.Equal(t, "waiting", attemptSubmission(keyed, firstOrder))
		earlier.finishRequest()
		require.Equal(t, "submitted", attemptSubmission(keyed, firstOrder))
	}
}
