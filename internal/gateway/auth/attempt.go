package auth

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// attempt is one Authenticate in progress.
type attempt struct {
	authenticator *Authenticator
	session       *session.Session
	requestID     uint64
	done          func()
	// minBatch covers what the client may have seen settle through another gateway.
	// A key is rejected only as of that batch, for which the lookup waits until deadline.
	minBatch uint64
	deadline time.Duration

	remaining []*kiwarav1.Credential
	// postponed has the credentials that met their trader's limit of logins before the session had another trader.
	postponed       []*kiwarav1.Credential
	failures        []*kiwarav1.CredentialFailure
	quotas          []*kiwarav1.TraderQuota
	readOnlyTraders []uint32
}

// checkNextGroup is a budget.Job.
func (a *attempt) checkNextGroup(finishJob func(cost time.Duration)) {
	if len(a.remaining) == 0 || a.session.IsClosed() {
		finishJob(0)
		a.sendResult()
		return
	}
	group := a.remaining[:min(len(a.remaining), groupSize)]
	a.remaining = a.remaining[len(group):]
	a.authenticator.verifier.verifyCredentials(a.session, group, func(invalidIndex int) {
		if invalidIndex >= 0 {
			a.session.Fail(session.NewError(kiwarav1.ErrorCode_ERROR_CODE_BAD_SIGNATURE,
				"the credential of trader %d has an invalid key or signature", group[invalidIndex].Trader))
			a.checkNextGroup(finishJob)
			return
		}
		a.lookUpKeys(group, finishJob)
	})
}

func (a *attempt) lookUpKeys(group []*kiwarav1.Credential, finishJob func(cost time.Duration)) {
	runningCount, cost := len(group), time.Duration(0)
	for _, credential := range group {
		a.lookUpKey(credential, func(isAdded bool, failure *kiwarav1.Error) {
			if failure != nil {
				a.addFailure(credential, failure)
			}
			if !isAdded {
				cost += uselessCredentialCost
			}
			if runningCount--; runningCount > 0 {
				return
			}
			finishJob(cost)
			if len(a.remaining) == 0 {
				a.resumePostponed()
			}
			if len(a.remaining) > 0 {
				a.authenticator.scheduler.SubmitJob(a.session, groupEstimate, a.checkNextGroup)
			} else {
				a.sendResult()
			}
		})
	}
}

// resumePostponed checks the postponed credentials again if the session has a trader now, and fails them otherwise.
func (a *attempt) resumePostponed() {
	if a.session.GetFirstTrader() != nil {
		a.remaining, a.postponed = a.postponed, nil
	}
	for _, credential := range a.postponed {
		a.addFailure(credential, newLoginLimitError(protocol.TraderID(credential.Trader)))
	}
}

func (a *attempt) addFailure(credential *kiwarav1.Credential, failure *kiwarav1.Error) {
	a.failures = append(a.failures, &kiwarav1.CredentialFailure{Trader: credential.Trader, Error: failure})
	if failure.IsTransient() {
		a.session.RecordUncheckedCredential(protocol.TraderID(credential.Trader))
	}
}

func (a *attempt) lookUpKey(credential *kiwarav1.Credential, done func(isAdded bool, failure *kiwarav1.Error)) {
	a.authenticator.lookups.addLookup(a.session.Source, func(finishLookup func()) {
		if a.session.IsClosed() {
			finishLookup()
			done(false, nil)
			return
		}
		a.readKey(credential, finishLookup, done)
	})
}

func (a *attempt) readKey(credential *kiwarav1.Credential, finishLookup func(), done func(isAdded bool, failure *kiwarav1.Error)) {
	ledger, trader, key := a.authenticator.ledger, protocol.TraderID(credential.Trader), protocol.PublicKey(credential.Key)
	batch := ledger.Watermark()
	ledger.ReadTrader(batch, trader, func(record ledgerrpc.Trader, err error) {
		switch finishLookup(); {
		case err != nil && !errors.Is(err, ledgerclient.ErrNotFound):
			done(false, records.ConvertError(err))
		case err == nil && record.HasKey(key):
			registered := record.Keys[slices.IndexFunc(record.Keys, func(other protocol.TraderKey) bool { return other.Key == key })]
			isAdded, failure := a.authenticator.addLogin(a.session, trader, registered, batch)
			if failure.GetCode() == kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED && a.session.GetFirstTrader() == nil {
				a.postponed, failure = append(a.postponed, credential), nil
			}
			if registered.ReadOnly && isAdded {
				a.readOnlyTraders = append(a.readOnlyTraders, credential.Trader)
			}
			if added := a.session.FindTrader(trader); added != nil {
				a.authenticator.storeQuota(added, record)
			}
			if slots := record.Limits[protocol.LimitQuotaSlots]; isAdded && (slots != 0 || a.authenticator.mayUseResetQuota(batch)) {
				a.addQuota(trader, slots, batch, func() { done(true, nil) })
				return
			}
			done(isAdded, failure)
		case batch < a.minBatch:
			a.repeatLookupAtMinBatch(credential, done)
		default:
			done(false, session.NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "key %s is not registered for trader %d", key, trader))
		}
	})
}

// addQuota takes the trader's own quota after batch, or 0 for the default. The next verdicts use that of max_unsettled_batches before them,
// so it announces the lower of the two. It waits at most one batch interval for the earlier one.
func (a *attempt) addQuota(trader protocol.TraderID, slots uint32, batch uint64, done func()) {
	network, isDone := a.authenticator.network, false
	earlierBatch := batch + 1 - min(batch+1, network.Parameters.MaxUnsettledBatches)
	finish := func(earlierSlots uint32) {
		if isDone {
			return
		}
		isDone = true
		if slots != 0 || earlierSlots != 0 && earlierSlots < network.ParametersAt(batch).TraderQuotaSlots {
			lowerSlots := min(cmp.Or(slots, earlierSlots), cmp.Or(earlierSlots, network.ParametersAt(earlierBatch).TraderQuotaSlots))
			a.quotas = append(a.quotas, &kiwarav1.TraderQuota{Trader: uint32(trader), QuotaSlots: lowerSlots})
		}
		done()
	}
	a.authenticator.environment.After(network.ParametersAt(batch).BatchInterval(), func() { finish(slots) })
	a.authenticator.lookups.addLookup(a.session.Source, func(finishLookup func()) {
		a.authenticator.ledger.ReadTrader(earlierBatch, trader, func(record ledgerrpc.Trader, err error) {
			finishLookup()
			if err != nil && !errors.Is(err, ledgerclient.ErrNotFound) {
				finish(slots)
				return
			}
			finish(record.Limits[protocol.LimitQuotaSlots])
		})
	})
}

func (a *attempt) repeatLookupAtMinBatch(credential *kiwarav1.Credential, done func(isAdded bool, failure *kiwarav1.Error)) {
	environment, watermark := a.authenticator.environment, a.authenticator.ledger.Watermark()
	switch {
	case watermark >= a.minBatch:
		a.lookUpKey(credential, done)
	case environment.Now() >= a.deadline || a.session.IsClosed():
		done(false, session.NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the key is not registered as of batch %d, and batch %d has not settled here", watermark, a.minBatch))
	default:
		environment.After(a.authenticator.network.ParametersAt(watermark).BatchInterval()/2, func() { a.repeatLookupAtMinBatch(credential, done) })
	}
}

func (a *attempt) sendResult() {
	result := &kiwarav1.Authenticated{Failures: a.failures, Quotas: a.quotas, ReadOnlyTraders: a.readOnlyTraders}
	a.session.SendMessage(a.requestID, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Authenticated{Authenticated: result}})
	a.done()
}
