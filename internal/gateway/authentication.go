package gateway

import (
	"errors"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// credentialBytes is the least encoded length of a valid Credential.
	credentialBytes = len(protocol.PublicKey{}) + len(signature.Signature{})
	// maxTraderLogins bounds one trader's connections to one gateway.
	maxTraderLogins = 256
	// maxKeyLookups bounds the concurrent ledger reads of one Authenticate.
	maxKeyLookups = 64
	// authenticationQueueCount bounds the threads that verify credentials. All
	// traders of a failed gateway authenticate at once.
	authenticationQueueCount = 3
	// credentialGroupSize is the number of credentials at which no further session joins a verification.
	credentialGroupSize = 128
)

// traderState is what the sessions of one trader share.
type traderState struct {
	usage
	suspicion
	throttle throttle
	logins   []login
	// lastRevocationBatch is the last scanned batch that revoked one of its keys.
	lastRevocationBatch uint64
}

type login struct {
	session *Session
	key     protocol.PublicKey
}

func (g *Gateway) getTrader(id protocol.TraderID) *traderState {
	if g.traders[id] == nil {
		g.traders[id] = &traderState{}
	}
	return g.traders[id]
}

// authenticator verifies credentials apart from all other work, because anyone can send them.
type authenticator struct {
	idleQueues []node.Queue
	// waiting has at most one entry per session.
	waiting []*authentication
}

func newAuthenticator(environment node.Environment) (pool authenticator) {
	for range authenticationQueueCount {
		pool.idleQueues = append(pool.idleQueues, environment.NewQueue())
	}
	return pool
}

// authentication is one Authenticate in progress.
type authentication struct {
	session     *Session
	requestID   uint64
	credentials []*kiwarav1.Credential
	// invalidIndex is set by verifyCredentials: the index of an invalid credential, or -1.
	invalidIndex int
	// minBatch covers what the client may have seen settle through another gateway.
	// A key is rejected only as of that batch, for which the lookup waits until deadline.
	minBatch uint64
	deadline time.Duration
	// startedCount and finishedCount count the key lookups.
	startedCount, finishedCount int
	failures                    []*kiwarav1.CredentialFailure
}

// authenticateTraders suspends the session's input until every credential is
// checked. An invalid signature closes the session, because no correct client
// sends one and each costs a verification.
func (g *Gateway) authenticateTraders(session *Session, request *kiwarav1.ClientMessage) {
	requestID, credentials, parameters := request.RequestId, request.GetAuthenticate().GetCredentials(), &g.network.Parameters
	if failure := checkArgument("credential count", len(credentials), 0, kiwarav1.MaxCredentials); failure != nil {
		session.send(requestID, newErrorMessage(failure))
		return
	}
	session.suspended, session.hasSentCredentials = true, true
	g.authenticator.waiting = append(g.authenticator.waiting, &authentication{
		session: session, requestID: requestID, credentials: credentials, minBatch: max(request.MinBatch, g.notices.cutBatch),
		deadline: g.environment.Now() + time.Duration(parameters.MaxUnsettledBatches)*parameters.BatchInterval(),
	})
	g.verifyWaitingCredentials()
}

// takeGroup removes the sessions that share one verification. It skips those that have closed
// meanwhile, so that clients that time out and reconnect do not multiply the work.
func (a *authenticator) takeGroup() (group []*authentication) {
	for credentialCount := 0; credentialCount < credentialGroupSize && len(a.waiting) > 0; {
		attempt := a.waiting[0]
		a.waiting[0], a.waiting = nil, a.waiting[1:]
		if attempt.session.closed || len(attempt.credentials) == 0 {
			attempt.finish()
			continue
		}
		group, credentialCount = append(group, attempt), credentialCount+len(attempt.credentials)
	}
	return group
}

func (g *Gateway) verifyWaitingCredentials() {
	pool := &g.authenticator
	for len(pool.idleQueues) > 0 && len(pool.waiting) > 0 {
		queue := pool.idleQueues[0]
		pool.idleQueues = pool.idleQueues[1:]
		group := pool.takeGroup()
		queue.Run(func() { verifyCredentials(g.config, group) }, func() {
			pool.idleQueues = append(pool.idleQueues, queue)
			for _, attempt := range group {
				attempt.lookUpKeys()
			}
			g.verifyWaitingCredentials()
		})
	}
}

// lookUpKeys continues after verifyCredentials.
func (a *authentication) lookUpKeys() {
	if a.invalidIndex >= 0 {
		a.session.fail(newError(kiwarav1.ErrorCode_ERROR_CODE_BAD_SIGNATURE, "credentials[%d] has an invalid key or signature", a.invalidIndex))
		a.finish()
		return
	}
	for range maxKeyLookups {
		a.lookUpNextKey()
	}
}

// verifyCredentials sets each invalidIndex in group. It runs off the event loop.
func verifyCredentials(config Config, group []*authentication) {
	var items []signature.Item
	for _, attempt := range group {
		if attempt.invalidIndex = slices.IndexFunc(attempt.credentials, isMalformedCredential); attempt.invalidIndex >= 0 {
			continue
		}
		for _, credential := range attempt.credentials {
			key := protocol.PublicKey(credential.Key)
			digest := protocol.AuthenticationDigest(config.Network, config.Key.PublicKey(), attempt.session.challenge, protocol.TraderID(credential.Trader), key)
			items = append(items, signature.Item{Key: key, Digest: digest, Signature: signature.Signature(credential.Signature)})
		}
	}
	verdicts := signature.VerifyBatch(items)
	for _, attempt := range group {
		if count := len(attempt.credentials); attempt.invalidIndex < 0 {
			attempt.invalidIndex, verdicts = slices.Index(verdicts[:count], false), verdicts[count:]
		}
	}
}

func isMalformedCredential(credential *kiwarav1.Credential) bool {
	return len(credential.Key) != len(protocol.PublicKey{}) || len(credential.Signature) != len(signature.Signature{})
}

func (a *authentication) lookUpNextKey() {
	if a.startedCount == len(a.credentials) {
		return
	}
	a.startedCount++
	a.lookUpKey(a.credentials[a.startedCount-1])
}

func (a *authentication) lookUpKey(credential *kiwarav1.Credential) {
	ledger, trader := a.session.gateway.ledger, protocol.TraderID(credential.Trader)
	batch := ledger.Watermark()
	ledger.ReadTrader(batch, trader, func(record ledgerrpc.Trader, err error) {
		switch failure := checkKeyRegistration(credential, record, err); {
		case failure == nil:
			a.finishLookup(credential, a.session.addLogin(trader, protocol.PublicKey(credential.Key), batch))
		case failure.Code == kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED && batch < a.minBatch:
			a.repeatLookupAtMinBatch(credential)
		default:
			a.finishLookup(credential, failure)
		}
	})
}

func (a *authentication) repeatLookupAtMinBatch(credential *kiwarav1.Credential) {
	switch g := a.session.gateway; {
	case g.ledger.Watermark() >= a.minBatch:
		a.lookUpKey(credential)
	case g.environment.Now() >= a.deadline || a.session.closed:
		a.finishLookup(credential, newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the key is not registered as of batch %d, and batch %d has not settled here", g.ledger.Watermark(), a.minBatch))
	default:
		g.environment.After(g.network.Parameters.BatchInterval()/2, func() { a.repeatLookupAtMinBatch(credential) })
	}
}

func (a *authentication) finishLookup(credential *kiwarav1.Credential, failure *kiwarav1.Error) {
	if failure != nil {
		a.failures = append(a.failures, &kiwarav1.CredentialFailure{Trader: credential.Trader, Error: failure})
	}
	if a.finishedCount++; a.finishedCount == len(a.credentials) {
		a.finish()
	}
	a.lookUpNextKey()
}

func checkKeyRegistration(credential *kiwarav1.Credential, record ledgerrpc.Trader, readErr error) *kiwarav1.Error {
	if readErr != nil && !errors.Is(readErr, ledgerclient.ErrNotFound) {
		return convertReadError(readErr)
	}
	key := protocol.PublicKey(credential.Key)
	if readErr != nil || !record.HasKey(key) {
		return newError(kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "key %s is not registered for trader %d", key, credential.Trader)
	}
	return nil
}

func (a *authentication) finish() {
	a.session.send(a.requestID, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Authenticated{
		Authenticated: &kiwarav1.Authenticated{Failures: a.failures},
	}})
	a.session.resumeInput()
}

// addLogin adds the trader id to s, given that key was registered as of batch.
func (s *Session) addLogin(id protocol.TraderID, key protocol.PublicKey, batch uint64) *kiwarav1.Error {
	trader := s.gateway.getTrader(id)
	switch {
	case s.closed || slices.Contains(trader.logins, login{s, key}):
		return nil
	case trader.lastRevocationBatch > batch:
		return newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "batch %d changed the keys of trader %d", trader.lastRevocationBatch, id)
	case len(trader.logins) >= maxTraderLogins:
		return s.gateway.newOverloadedError("trader %d has %d connections", id, len(trader.logins))
	case len(s.traders) >= kiwarav1.MaxConnectionTraders:
		return newError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the connection already has %d traders", len(s.traders))
	}
	if len(s.traders) == 0 {
		s.firstTrader, s.throttle = id, &trader.throttle
	}
	trader.logins = append(trader.logins, login{s, key})
	s.traders[id] = trader
	return nil
}

// applyRevocation closes the sessions that authenticated with a key that batch revoked.
func (g *Gateway) applyRevocation(batch uint64, revoked ledgerrpc.Revocation) {
	trader := g.getTrader(revoked.Trader)
	trader.lastRevocationBatch = batch
	for _, login := range slices.Clone(trader.logins) {
		if login.key == revoked.Key {
			login.session.fail(newError(kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
				"batch %d revoked key %s of trader %d", batch, revoked.Key, revoked.Trader))
		}
	}
}
