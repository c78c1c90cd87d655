package clientcore

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// traderState holds each component's state for one trader.
type traderState struct {
	Trader
	// err is set once a gateway has rejected the trader's key.
	err error
	// queued holds the unsealed envelopes, oldest first.
	queued []*Envelope
	// lastObstacle is the latest reason why an envelope in queued had to wait, or nil.
	lastObstacle error
	// lastOperationCount is the size of the last sealed envelope.
	lastOperationCount int
	credit             creditAccount
	quota              quotaWindow
	order              submissionOrder
	// subkeys are the latest that the subkeyFetcher obtained, and fetch is its pending request. Both may be nil.
	subkeys *escrow.Subkeys
	fetch   *subkeyFetch
	// previousEpochUseCount counts the attempts to seal with subkeys since their epoch was replaced.
	previousEpochUseCount int
}

// getOpenEnvelope returns the envelope that accepts further operations, or nil.
func (t *traderState) getOpenEnvelope() *Envelope {
	if len(t.queued) == 0 {
		return nil
	}
	if last := t.queued[len(t.queued)-1]; last.isWaiting() && !last.submissions.isSplit {
		return last
	}
	return nil
}

// roster holds a client's traders.
type roster struct {
	// ids is sorted, and has the index of each trader in traders.
	ids     []protocol.TraderID
	traders []traderState
}

func (r *roster) addTraders(traders []Trader) error {
	for i, trader := range traders {
		if trader.Key == nil {
			return fmt.Errorf("Config.Traders[%d].Key is nil", i)
		}
		r.ids = append(r.ids, trader.ID)
	}
	slices.Sort(r.ids)
	r.traders = make([]traderState, len(r.ids))
	for _, trader := range traders {
		state := r.findTrader(trader.ID)
		if state.Key != nil {
			return fmt.Errorf("Config.Traders lists trader %d twice", trader.ID)
		}
		state.Trader = trader
	}
	return nil
}

// findTrader returns nil if id is not in Config.Traders.
func (r *roster) findTrader(id protocol.TraderID) *traderState {
	if index, isFound := slices.BinarySearch(r.ids, id); isFound {
		return &r.traders[index]
	}
	return nil
}

// listAcceptedIDs returns the traders whose keys have not been rejected.
func (r *roster) listAcceptedIDs() (ids []uint32) {
	for i := range r.traders {
		if trader := &r.traders[i]; trader.err == nil {
			ids = append(ids, uint32(trader.ID))
		}
	}
	return ids
}

// authenticate sends the credentials that have not been rejected.
func (r *roster) authenticate(target *link, view *chainView, challenge protocol.Challenge, needsImmediateAcknowledgments bool) {
	gatewayKey := view.network.GetGateway(target.gateway).Key
	for ids := range slices.Chunk(r.listAcceptedIDs(), kiwarav1.MaxCredentials) {
		request := &kiwarav1.Authenticate{ImmediateAcknowledgments: needsImmediateAcknowledgments}
		signed := make([]signature.Request, len(ids))
		for i, id := range ids {
			trader := r.findTrader(protocol.TraderID(id))
			signed[i] = signature.Request{Key: trader.Key, Digest: protocol.AuthenticationDigest(view.network, gatewayKey, challenge, trader.ID, trader.Key.PublicKey())}
		}
		for i, created := range signature.SignBatch(signed) {
			key := signed[i].Key.PublicKey()
			request.Credentials = append(request.Credentials, &kiwarav1.Credential{Trader: ids[i], Key: key[:], Signature: created[:]})
		}
		target.sendMessage(&kiwarav1.ClientMessage{MinBatch: view.settledBatch, Body: &kiwarav1.ClientMessage_Authenticate{Authenticate: request}})
	}
}
