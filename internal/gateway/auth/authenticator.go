// Package auth lets sessions act as traders: it verifies credentials, looks their keys up
// in the ledger, and closes the sessions of a revoked key.
package auth

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/budget"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// maxTraderLogins bounds one trader's connections to one gateway with each kind of key.
	maxTraderLogins = 256
	// maxSharedLogins bounds a trader's connections beyond that, for each other trader that authenticated first on them.
	// So a trader cannot lock out a broker's client, which needs all of its traders on one connection.
	maxSharedLogins = 16
	// groupSize is the number of one Authenticate's credentials that are checked at a time.
	groupSize = 64
	// After the first group, the credentials that add no login are charged to the session's
	// budget, because anyone can make valid signatures of unregistered keys.
	groupEstimate         = time.Millisecond
	uselessCredentialCost = 100 * time.Microsecond
)

// Ledger is the part of a ledgerclient.Reader that an Authenticator uses.
type Ledger interface {
	Watermark() uint64
	ReadTrader(batch uint64, trader protocol.TraderID, done func(ledgerrpc.Trader, error))
}

// Authenticator holds the traders that have authenticated. One event loop must make all calls.
type Authenticator struct {
	environment node.Environment
	network     *protocol.Network
	ledger      Ledger
	scheduler   *budget.Scheduler
	verifier    *verifier
	lookups     lookupQueue
	traders     map[protocol.TraderID]*traderLogins
	// No batch after resetBatch and through publishedBatch has reset a quota to the default.
	resetBatch, publishedBatch uint64
}

type traderLogins struct {
	// shared is indexed by keyKind, and nil before the first login with that kind of key.
	shared [keyKindCount]*session.Trader
	// logins may hold closed sessions.
	logins []login
	// lastRevocationBatch is the last published batch that revoked one of the trader's keys.
	lastRevocationBatch uint64
}

// keyKind separates the connections, credit and budgets of a trader's keys, so that the holder of a
// weaker key cannot keep a full key from revoking it.
type keyKind uint8

const (
	fullKey keyKind = iota
	tradeOnlyKey
	readOnlyKey
	keyKindCount
)

func getKeyKind(key protocol.TraderKey) keyKind {
	switch {
	case key.ReadOnly:
		return readOnlyKey
	case key.TradeOnly:
		return tradeOnlyKey
	}
	return fullKey
}

type login struct {
	session *session.Session
	key     protocol.PublicKey
	kind    keyKind
}

// New returns the Authenticator of the gateway that has gatewayKey.
func New(environment node.Environment, network *protocol.Network, gatewayKey protocol.PublicKey, ledger Ledger, scheduler *budget.Scheduler) *Authenticator {
	return &Authenticator{
		environment: environment, network: network, ledger: ledger, scheduler: scheduler,
		verifier: newVerifier(environment, network, gatewayKey), traders: map[protocol.TraderID]*traderLogins{},
	}
}

// AuthenticateSession answers an Authenticate, and then calls done. cutBatch is the latest
// cut. An invalid signature closes the session, because no correct client sends one.
func (a *Authenticator) AuthenticateSession(client *session.Session, request *kiwarav1.ClientMessage, cutBatch uint64, done func()) {
	credentials := request.GetAuthenticate().GetCredentials()
	if failure := session.CheckArgument("credential count", len(credentials), 0, kiwarav1.MaxCredentials); failure != nil {
		client.SendError(request.RequestId, failure)
		done()
		return
	}
	parameters := a.network.ParametersAt(cutBatch)
	started := &attempt{
		authenticator: a, session: client, requestID: request.RequestId, remaining: credentials, minBatch: max(request.MinBatch, cutBatch),
		deadline: a.environment.Now() + time.Duration(parameters.MaxUnsettledBatches)*parameters.BatchInterval(), done: done,
	}
	started.checkNextGroup(func(time.Duration) {})
}

func (a *Authenticator) getTrader(id protocol.TraderID) *traderLogins {
	if a.traders[id] == nil {
		a.traders[id] = &traderLogins{}
	}
	return a.traders[id]
}

func (a *Authenticator) useShared(id protocol.TraderID, kind keyKind) *session.Trader {
	shared := &a.getTrader(id).shared
	if shared[kind] == nil {
		shared[kind] = session.NewTrader(id)
		shared[kind].IsReadOnly = kind == readOnlyKey
	}
	return shared[kind]
}

// canAddLogin reports whether client is within the limits of trader id, whose logins t has.
func (t *traderLogins) canAddLogin(client *session.Session, id protocol.TraderID, kind keyKind) bool {
	first, count, sharedCount := client.GetFirstTrader(), 0, 0
	for _, current := range t.logins {
		if current.kind != kind {
			continue
		}
		count++
		if other := current.session.GetFirstTrader(); first != nil && other != nil && other.ID == first.ID {
			sharedCount++
		}
	}
	return count < maxTraderLogins || first != nil && first.ID != id && sharedCount < maxSharedLogins
}

func newLoginLimitError(id protocol.TraderID) *kiwarav1.Error {
	return session.NewOverloadedError(session.RetryDelay, "trader %d has %d connections with this kind of key", id, maxTraderLogins)
}

// addLogin adds the trader id to client, given that it had the key registered as of batch.
func (a *Authenticator) addLogin(client *session.Session, id protocol.TraderID, registered protocol.TraderKey, batch uint64) (isAdded bool, failure *kiwarav1.Error) {
	trader, key, kind := a.getTrader(id), registered.Key, getKeyKind(registered)
	trader.logins = slices.DeleteFunc(trader.logins, func(old login) bool { return old.session.IsClosed() })
	switch {
	case client.IsClosed() || slices.Contains(trader.logins, login{client, key, kind}):
		return false, nil
	case trader.lastRevocationBatch > batch:
		return false, session.NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "batch %d changed the keys of trader %d", trader.lastRevocationBatch, id)
	case !trader.canAddLogin(client, id, kind):
		return false, newLoginLimitError(id)
	}
	client.RestrictReads(id, registered)
	if failure = client.AddTrader(a.useShared(id, kind)); failure != nil {
		return false, failure
	}
	trader.logins = append(trader.logins, login{client, key, kind})
	return true, nil
}

// RefreshQuota reads the quota of trader again. After an error the previous one applies.
func (a *Authenticator) RefreshQuota(trader *session.Trader) {
	a.ledger.ReadTrader(a.ledger.Watermark(), trader.ID, func(record ledgerrpc.Trader, err error) {
		if err == nil {
			a.storeQuota(trader, record)
		}
	})
}

func (a *Authenticator) storeQuota(trader *session.Trader, record ledgerrpc.Trader) {
	trader.Credit.QuotaSlots.Store(int64(record.Limits[protocol.LimitQuotaSlots]))
}

// ObserveBatch takes each published batch. mayResetQuota must be set if it has reset a trader's quota to the default.
func (a *Authenticator) ObserveBatch(batch uint64, mayResetQuota bool) {
	if mayResetQuota || batch != a.publishedBatch+1 {
		a.resetBatch = batch
	}
	a.publishedBatch = batch
}

// mayUseResetQuota reports whether the verdicts after batch may still use a quota that was reset to the default by then.
func (a *Authenticator) mayUseResetQuota(batch uint64) bool {
	isRecent := batch > a.publishedBatch || a.resetBatch > 0 && batch < a.resetBatch+a.network.Parameters.MaxUnsettledBatches
	return isRecent && a.network.RulesAt(batch) >= protocol.Rules3
}

// ApplyRevocations closes the sessions that authenticated with a key that batch revoked.
func (a *Authenticator) ApplyRevocations(batch uint64, revocations []ledgerrpc.Revocation) {
	var trader *traderLogins
	var loginKeys map[protocol.PublicKey]bool
	for i, revoked := range revocations {
		if i == 0 || revoked.Trader != revocations[i-1].Trader {
			trader, loginKeys = a.getTrader(revoked.Trader), map[protocol.PublicKey]bool{}
			trader.lastRevocationBatch = batch
			for _, current := range trader.logins {
				loginKeys[current.key] = true
			}
		}
		if loginKeys[revoked.Key] {
			delete(loginKeys, revoked.Key)
			trader.closeLogins(batch, revoked)
		}
	}
}

func (t *traderLogins) closeLogins(batch uint64, revoked ledgerrpc.Revocation) {
	for _, current := range t.logins {
		if current.key == revoked.Key {
			current.session.RecordForcedClose(&revoked.Trader)
			current.session.Fail(session.NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
				"batch %d revoked key %s of trader %d", batch, revoked.Key, revoked.Trader))
		}
	}
}
