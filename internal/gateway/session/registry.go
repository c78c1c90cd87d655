package session

import (
	"container/list"
	"reflect"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/fairqueue"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// standbyRetryDelay keeps the handshakes of evicted clients to a few percent of a core.
const standbyRetryDelay = 5 * time.Minute

// Registry holds the open sessions of one gateway.
type Registry struct {
	metrics        node.Metrics
	maxSessions    int
	anonymousOwner *Owner
	anonymousInput anonymousInput

	// mutex guards the lists, which are oldest first. It is taken after a Session's.
	mutex                             sync.Mutex
	anonymous, standby, authenticated list.List
	// bySource holds the elements of anonymous that have a source, at the positions in sourceItems.
	bySource    fairqueue.Queue[Source, *list.Element]
	sourceItems map[*list.Element]*fairqueue.Item[Source, *list.Element]
}

// NewRegistry returns a Registry for at most maxSessions sessions.
func NewRegistry(metrics node.Metrics, maxSessions int) *Registry {
	return &Registry{
		metrics: metrics, maxSessions: maxSessions, anonymousOwner: newOwner(), anonymousInput: anonymousInput{sources: map[Source]*sourceInput{}},
		sourceItems: map[*list.Element]*fairqueue.Item[Source, *list.Element]{},
	}
}

// OpenSession adds an anonymous session. Beyond the limit it closes the oldest standby or the oldest
// anonymous session of the source that has the most, or else the new one, so that neither kind can keep a trader out.
func (r *Registry) OpenSession(connection Connection, challenge protocol.Challenge) *Session {
	opened := &Session{Challenge: challenge, registry: r, connection: connection}
	opened.connectionRange = memory.GetRange(reflect.ValueOf(connection), maxPrefetchedBytes)
	opened.owner.Store(r.anonymousOwner)
	opened.MarkActive()
	r.mutex.Lock()
	opened.element = r.anonymous.PushBack(opened)
	evicted, failure := r.selectEviction()
	r.mutex.Unlock()
	if evicted != nil {
		evicted.Fail(failure)
	}
	return opened
}

// selectEviction needs the mutex. It removes the result from its list, so that concurrent callers select different sessions.
func (r *Registry) selectEviction() (*Session, *kiwarav1.Error) {
	// Every session is anonymous at first, so those keep this part of the limit against standbys.
	const anonymousDivisor = 16
	const format = "the gateway has reached its limit of %d connections"
	switch {
	case r.anonymous.Len()+r.standby.Len()+r.authenticated.Len() <= r.maxSessions:
		return nil, nil
	case r.standby.Len() > 0 && r.anonymous.Len() <= 1+r.maxSessions/anonymousDivisor:
		return r.standby.Remove(r.standby.Front()).(*Session), NewOverloadedError(standbyRetryDelay, format, r.maxSessions)
	}
	element := r.anonymous.Front()
	if r.bySource.Len() > 0 {
		element = r.bySource.Evict()
	}
	r.removeElement(element)
	return element.Value.(*Session), NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, format, r.maxSessions)
}

// SetSource sets the Source of a new session.
func (s *Session) SetSource(source Source) {
	s.Source = source
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.IsClosed() {
		return
	}
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	s.registry.sourceItems[s.element] = s.registry.bySource.Push(source, s.element)
}

// moveSession takes the element of an authenticated session, and returns its new one.
func (r *Registry) moveSession(element *list.Element, isStandby bool) *list.Element {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.removeElement(element); isStandby {
		return r.standby.PushBack(element.Value)
	}
	return r.authenticated.PushBack(element.Value)
}

func (r *Registry) removeSession(element *list.Element) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeElement(element)
}

// removeElement needs the mutex. A list ignores an element of another one.
func (r *Registry) removeElement(element *list.Element) {
	if item := r.sourceItems[element]; item != nil {
		r.bySource.Remove(item)
		delete(r.sourceItems, element)
	}
	r.anonymous.Remove(element)
	r.standby.Remove(element)
	r.authenticated.Remove(element)
}

// CountSessions returns the number of open sessions.
func (r *Registry) CountSessions() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.anonymous.Len() + r.standby.Len() + r.authenticated.Len()
}

func (r *Registry) listSessions(lists ...*list.List) (sessions []*Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, listed := range lists {
		for element := listed.Front(); element != nil; element = element.Next() {
			sessions = append(sessions, element.Value.(*Session))
		}
	}
	return sessions
}

// BroadcastMessage sends message to every session.
func (r *Registry) BroadcastMessage(message *kiwarav1.ServerMessage) {
	frame := EncodeFrame(0, message)
	for _, open := range r.listSessions(&r.anonymous, &r.standby, &r.authenticated) {
		open.SendFrame(frame)
	}
}

// FailSessions closes every session with failure, except the standbys, which wait for nothing.
func (r *Registry) FailSessions(failure *kiwarav1.Error) {
	for _, open := range r.listSessions(&r.anonymous, &r.authenticated) {
		open.Fail(failure)
	}
}

// CloseSessions closes every session.
func (r *Registry) CloseSessions() {
	for _, open := range r.listSessions(&r.anonymous, &r.standby, &r.authenticated) {
		open.Close()
	}
}

// CloseIdleSessions closes the anonymous sessions that have had no frame since the previous call.
func (r *Registry) CloseIdleSessions() {
	for _, open := range r.listSessions(&r.anonymous) {
		if !open.isActive.Swap(false) {
			open.Fail(NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the connection is idle and has not authenticated"))
		}
	}
}
