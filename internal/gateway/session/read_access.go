package session

import (
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// RestrictReads makes the scope of key apply to the later reads of trader on s. It must precede the AddTrader of each login.
func (s *Session) RestrictReads(trader protocol.TraderID, key protocol.TraderKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if key.Scope == nil || key.Scope.HasAllAccounts() {
		delete(s.restrictedKeys, trader)
		return
	}
	if s.restrictedKeys == nil {
		s.restrictedKeys = map[protocol.TraderID]*protocol.TraderKey{}
	}
	s.restrictedKeys[trader] = new(key)
}

// GetReadAccess returns an error unless trader has authenticated on s. restriction is nil if s may read all of its accounts.
// Otherwise it is the key whose scope the caller must apply.
func (s *Session) GetReadAccess(trader uint32) (restriction *protocol.TraderKey, failure *kiwarav1.Error) {
	if s.FindTrader(protocol.TraderID(trader)) == nil {
		return nil, NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "trader %d has not authenticated on this connection", trader)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.restrictedKeys[protocol.TraderID(trader)], nil
}

// CheckTrader returns an error unless s may read all data of trader.
func (s *Session) CheckTrader(trader uint32) *kiwarav1.Error {
	restriction, failure := s.GetReadAccess(trader)
	if restriction != nil {
		return NewScopeError(restriction, "this request")
	}
	return failure
}

// NewScopeError refuses subject to a session with restriction.
func NewScopeError(restriction *protocol.TraderKey, subject string) *kiwarav1.Error {
	return NewError(kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		"%s is outside the scope of the key, which reads only the accounts %d to %d", subject, restriction.Scope.FirstAccount, restriction.Scope.LastAccount)
}
