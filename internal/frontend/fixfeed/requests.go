package fixfeed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/internal/frontend/fixsession"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	maxRequests = 4096
	// maxSubscriptions leaves one of the connection's streams to the SDK.
	maxSubscriptions = kiwarav1.MaxConnectionStreams - 1
	// otherBusinessReason is the BusinessRejectReason (380) for a request that cannot start.
	otherBusinessReason = 0
)

type (
	field   = fixsession.Field
	message = fixsession.Message
)

// requestKind describes one type of request.
type requestKind struct {
	// required starts with the request's ID. Any field outside required and optional could be a filter, and so rejects the request.
	required, optional []quickfix.Tag
	// answer runs until the request is complete or ctx ends.
	answer func(ctx context.Context, r *request) error
	// describeFailure returns the last message of a request that has failed. reason may be empty.
	describeFailure func(r *request, reason, text string) message
}

var requestKinds = map[enum.MsgType]*requestKind{enum.MsgType_MARKET_DATA_REQUEST: marketDataKind, enum.MsgType_TRADE_CAPTURE_REPORT_REQUEST: dropCopyKind}

// refusal is an error with the reason code of its request's rejection.
type refusal struct{ reason, text string }

func (r *refusal) Error() string { return r.text }

func newRefusal[Reason ~string](reason Reason, format string, arguments ...any) error {
	return &refusal{string(reason), fmt.Sprintf(format, arguments...)}
}

// request is one request in progress.
type request struct {
	*application
	message
	id             string
	isSubscription bool
}

// sendReport addresses a report to the sender of r. The fields without a value are omitted.
func (r *request) sendReport(ctx context.Context, messageType enum.MsgType, fields ...field) error {
	return r.queueReport(ctx, r.buildReport(messageType, fields...))
}

func (r *request) buildReport(messageType enum.MsgType, fields ...field) message {
	return fixsession.NewMessage(messageType, append(r.GetReplyRoute(), fields...)...)
}

// listValues returns the value of each instance of a group's member.
func (r *request) listValues(member quickfix.Tag) (values []string) {
	for _, current := range r.message {
		if current.Tag == member {
			values = append(values, current.Value)
		}
	}
	return values
}

func (a *application) HandleRequest(received message, _ time.Time) (quickfix.MessageRejectError, error) {
	kind := requestKinds[received.GetType()]
	for _, required := range kind.required {
		if received.GetValue(required) == "" {
			return quickfix.RequiredTagMissing(required), nil
		}
	}
	r := &request{application: a, message: received, id: received.GetValue(kind.required[0])}
	key := requestKey{received.GetType(), r.id}
	var err error
	switch subscriptionType := enum.SubscriptionRequestType(received.GetValue(tag.SubscriptionRequestType)); subscriptionType {
	case enum.SubscriptionRequestType_DISABLE_PREVIOUS_SNAPSHOT_PLUS_UPDATE_REQUEST:
		err = a.requests.endRequest(key)
	case "", enum.SubscriptionRequestType_SNAPSHOT, enum.SubscriptionRequestType_SNAPSHOT_PLUS_UPDATES:
		r.isSubscription = subscriptionType == enum.SubscriptionRequestType_SNAPSHOT_PLUS_UPDATES
		err = a.requests.startRequest(key, r.isSubscription, func(ctx context.Context) error { return kind.runRequest(ctx, r) }, func(ctx context.Context, cause error) {
			_ = a.queueReport(ctx, kind.describeError(r, cause)) // The connection may have ended.
		})
	default:
		return quickfix.ValueIsIncorrect(tag.SubscriptionRequestType), nil
	}
	if err != nil {
		return quickfix.NewBusinessMessageRejectErrorWithRefID(err.Error(), otherBusinessReason, r.id, nil), nil
	}
	a.nextTargetSequence++
	return nil, nil
}

func (k *requestKind) runRequest(ctx context.Context, r *request) error {
	for _, current := range r.message {
		if !current.Tag.IsHeader() && !current.Tag.IsTrailer() && !slices.Contains(k.required, current.Tag) && !slices.Contains(k.optional, current.Tag) {
			return fmt.Errorf("tag %d with value %.32q is not supported in this message type", current.Tag, current.Value)
		}
	}
	return k.answer(ctx, r)
}

func (k *requestKind) describeError(r *request, cause error) message {
	if refused, isRefused := errors.AsType[*refusal](cause); isRefused {
		return k.describeFailure(r, refused.reason, refused.text)
	}
	return k.describeFailure(r, "", cause.Error())
}

type requestKey struct {
	messageType enum.MsgType
	id          string
}

type runningRequest struct {
	isSubscription bool
	cancel         context.CancelFunc
	// ended is closed when the request queues no further report.
	ended chan struct{}
}

// requestTable runs each request of a connection on a goroutine. It is safe for concurrent use.
type requestTable struct {
	mutex sync.Mutex
	// byID has the requests whose ID is in use, and running also those that only wait to report a failure.
	byID    map[requestKey]*runningRequest
	running map[*runningRequest]bool
}

func newRequestTable() *requestTable {
	return &requestTable{byID: map[requestKey]*runningRequest{}, running: map[*runningRequest]bool{}}
}

// startRequest calls reportFailure if run fails by itself. The ID is free by then, so the initiator can repeat the request at once.
func (t *requestTable) startRequest(key requestKey, isSubscription bool, run func(context.Context) error, reportFailure func(context.Context, error)) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if previous := t.byID[key]; previous != nil && previous.isSubscription {
		return fmt.Errorf("the request ID %.64q belongs to a subscription", key.id)
	}
	if len(t.running) == maxRequests {
		return fmt.Errorf("%d requests are in progress, which is the limit", maxRequests)
	}
	if isSubscription && t.countSubscriptions() == maxSubscriptions {
		return fmt.Errorf("the session has %d subscriptions, which is the limit; name several symbols in one", maxSubscriptions)
	}
	ctx, cancel := context.WithCancel(context.Background())
	started := &runningRequest{isSubscription, cancel, make(chan struct{})}
	t.byID[key], t.running[started] = started, true
	go func() {
		defer cancel()
		err := run(ctx)
		t.runLocked(func() {
			if t.byID[key] == started {
				delete(t.byID, key)
			}
		})
		if err != nil && ctx.Err() == nil {
			reportFailure(ctx, err)
		}
		t.runLocked(func() { delete(t.running, started) })
		close(started.ended)
	}()
	return nil
}

func (t *requestTable) countSubscriptions() (count int) {
	for _, current := range t.byID {
		if current.isSubscription {
			count++
		}
	}
	return count
}

func (t *requestTable) runLocked(action func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	action()
}

// endRequest returns once the request queues no further report.
func (t *requestTable) endRequest(key requestKey) error {
	var found *runningRequest
	t.runLocked(func() { found = t.byID[key] })
	if found == nil {
		return fmt.Errorf("the request ID %.64q belongs to no subscription", key.id)
	}
	found.cancel()
	<-found.ended
	return nil
}

func (t *requestTable) endRequests() {
	var all []*runningRequest
	t.runLocked(func() { all = slices.Collect(maps.Keys(t.running)) })
	for _, current := range all {
		current.cancel()
	}
	for _, current := range all {
		<-current.ended
	}
}

func newField(fieldTag quickfix.Tag, value string) field { return field{Tag: fieldTag, Value: value} }
