package session

import (
	"container/list"
	"sync"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Registry holds the open sessions of one gateway.
type Registry struct {
	metrics        node.Metrics
	maxSessions    int
	anonymousOwner *Owner

	// mutex guards the lists, which are oldest first. It is taken after a Session's.
	mutex                    sync.Mutex
	anonymous, authenticated list.List
}

// NewRegistry returns a Registry for at most maxSessions sessions.
func NewRegistry(metrics node.Metrics, maxSessions int) *Registry {
	return &Registry{metrics: metrics, maxSessions: maxSessions, anonymousOwner: newOwner()}
}

// OpenSession adds an anonymous session. Beyond the limit it closes the oldest anonymous
// one, possibly the new one, so that anonymous clients cannot keep a trader out.
func (r *Registry) OpenSession(connection Connection, challenge protocol.Challenge) *Session {
	opened := &Session{Challenge: challenge, registry: r, connection: connection}
	opened.MarkActive()
	r.mutex.Lock()
	opened.element = r.anonymous.PushBack(opened)
	oldest, isFull := r.anonymous.Front().Value.(*Session), r.anonymous.Len()+r.authenticated.Len() > r.maxSessions
	r.mutex.Unlock()
	if isFull {
		oldest.Fail(NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the gateway has reached its limit of %d connections", r.maxSessions))
	}
	return opened
}

func (r *Registry) markAuthenticated(element *list.Element) *list.Element {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.authenticated.PushBack(r.anonymous.Remove(element))
}

func (r *Registry) removeSession(element *list.Element) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A list ignores an element of the other one.
	r.anonymous.Remove(element)
	r.authenticated.Remove(element)
}

// CountSessions returns the number of open sessions.
func (r *Registry) CountSessions() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.anonymous.Len() + r.authenticated.Len()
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
	for _, open := range r.listSessions(&r.anonymous, &r.authenticated) {
		open.SendFrame(frame)
	}
}

// FailSessions closes every session with failure.
func (r *Registry) FailSessions(failure *kiwarav1.Error) {
	for _, open := range r.listSessions(&r.anonymous, &r.authenticated) {
		open.Fail(failure)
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
