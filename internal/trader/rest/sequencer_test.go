package rest

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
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

// addRequest records a request whose upload takes no time.
func (s *sequencer) addRequest(isKeyedOrder bool) *sequencedRequest {
	r := s.startRequest(isKeyedOrder)
	r.enterQueue()
	return r
}

// attemptSubmission returns "waiting", "refused" or "submitted". The envelope is final at once.
func attemptSubmission(request *sequencedRequest, operations ...protocol.Operation) string {
	outcome, envelopeDone := "refused", make(chan struct{})
	close(envelopeDone)
	blocker, _ := request.trySubmit(operations, func() (<-chan struct{}, error) {
		outcome = "submitted"
		return envelopeDone, nil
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
		require.ErrorIs(t, earlier.submitInOrder(t.Context(), []protocol.Operation{operation}, func() (<-chan struct{}, error) { return nil, errOverloaded }), errOverloaded)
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

func TestLaterTransferDoesNotRefuseAKeyedOrder(t *testing.T) {
	s := &sequencer{}
	keyed := s.addRequest(true)
	require.Equal(t, "submitted", attemptSubmission(s.addRequest(false), deposit))
	require.Equal(t, "submitted", attemptSubmission(keyed, firstOrder))
}

func TestLaterBundleRefusesAKeyedOrderOnlyForItsOtherOperations(t *testing.T) {
	for _, test := range []struct {
		bundled  protocol.Operation
		expected string
	}{{secondOrder, "submitted"}, {firstOrder, "refused"}, {firstCancel, "refused"}, {cancelAll, "refused"}} {
		s := &sequencer{}
		keyed := s.addRequest(true)
		require.Equal(t, "submitted", attemptSubmission(s.addRequest(false), deposit, test.bundled))
		require.Equal(t, test.expected, attemptSubmission(keyed, firstOrder), "%+v", test.bundled)
	}
}

func TestKeyedOrderWaitsForTheEnvelopeOfARequestThatHasTimedOut(t *testing.T) {
	s, envelopeDone := &sequencer{}, make(chan struct{})
	earlier := s.addRequest(false)
	require.NoError(t, earlier.submitInOrder(t.Context(), []protocol.Operation{cancelAll}, func() (<-chan struct{}, error) { return envelopeDone, nil }))
	earlier.finishRequest()
	keyed := s.addRequest(true)
	require.Equal(t, "waiting", attemptSubmission(keyed, firstOrder))
	close(envelopeDone)
	<-earlier.placementsResolved
	require.Equal(t, "submitted", attemptSubmission(keyed, firstOrder))
}

func TestKeyedOrderWaitsForAReplaceOfAnotherOrder(t *testing.T) {
	s := &sequencer{}
	earlier, keyed := s.addRequest(false), s.addRequest(true)
	require.Equal(t, "submitted", attemptSubmission(earlier, protocol.Operation{Kind: protocol.OperationReplaceOrder, Order: secondOrder.Order}))
	require.Equal(t, "waiting", attemptSubmission(keyed, firstOrder))
	earlier.finishRequest()
	require.Equal(t, "submitted", attemptSubmission(keyed, firstOrder))
}

func TestKeyedOrderWaitsForACancelOfAnotherOrderUntilItsReplyStarts(t *testing.T) {
	s := &sequencer{}
	earlier, keyed := s.addRequest(false), s.addRequest(true)
	require.Equal(t, "submitted", attemptSubmission(earlier, firstCancel))
	require.Equal(t, "waiting", attemptSubmission(keyed, secondOrder))
	writeJSON(finishingWriter{httptest.NewRecorder(), earlier}, http.StatusOK, 0)
	require.Equal(t, "submitted", attemptSubmission(keyed, secondOrder))
	require.Nil(t, earlier.precedingSubmission)
	earlier.finishRequest()
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestRequestIsNumberedBeforeItsBodyIsRead(t *testing.T) {
	s := &server{}
	var requestCounts []uint64
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/orders", readerFunc(func([]byte) (int, error) {
		requestCounts = append(requestCounts, s.sequencer.requestCount)
		return 0, io.ErrUnexpectedEOF
	}))
	request.Header.Set("Content-Type", "application/json")
	s.newRouter().ServeHTTP(httptest.NewRecorder(), request)
	require.NotEmpty(t, requestCounts)
	require.EqualValues(t, 1, requestCounts[0])
}

func TestOnlyALaterCancelRefusesAnUpload(t *testing.T) {
	for _, test := range []struct {
		uploaded, other protocol.Operation
		expected        string
	}{
		{firstOrder, cancelAll, "refused"}, {firstOrder, firstCancel, "refused"}, {secondOrder, firstCancel, "submitted"},
		{firstOrder, secondOrder, "submitted"}, {deposit, firstOrder, "submitted"}, {cancelAll, firstOrder, "submitted"},
	} {
		s := &sequencer{}
		uploading := s.startRequest(false)
		require.Equal(t, "submitted", attemptSubmission(s.addRequest(false), test.other))
		uploading.enterQueue()
		require.Equal(t, test.expected, attemptSubmission(uploading, test.uploaded), "%s during %s", test.other.Kind, test.uploaded.Kind)
	}
	s := &sequencer{}
	cancel, order := s.startRequest(false), s.startRequest(false)
	cancel.enterQueue()
	require.Equal(t, "submitted", attemptSubmission(cancel, cancelAll))
	order.enterQueue()
	require.Equal(t, "submitted", attemptSubmission(order, firstOrder))
}
