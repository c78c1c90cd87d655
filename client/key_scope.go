package client

import "kiwara.example/kiwara/internal/protocol"

// LastAccountID is the highest possible account.
const LastAccountID AccountID = protocol.MaxAccounts - 1

// KeyScope restricts a trade-only or read-only key further.
type KeyScope struct {
	// FirstAccount and LastAccount bound the accounts that the key can trade and read, inclusively. For all, set only
	// LastAccount, to LastAccountID.
	FirstAccount, LastAccount AccountID
	// Instruments lists up to 8 markets that it can trade, in increasing order. It is empty for all.
	Instruments []InstrumentID
	// MaxOrderValue bounds an order's notional, in units of its quote asset. It and ExpiryMS are 0 for none.
	MaxOrderValue int64
	// ExpiryMS is the Unix time at which the exchange revokes the key.
	ExpiryMS int64
}

// WithScope restricts the key of NewAddKey or NewAddReadOnlyKey to scope. A key with a scope is never a full key. It needs rules version 5.
func (o Operation) WithScope(scope KeyScope) Operation {
	o.Scope, o.TradeOnly = &scope, !o.ReadOnly
	return o
}

func newTraderKey(key protocol.TraderKey) TraderKey {
	return TraderKey{key.Key, key.TradeOnly, key.ReadOnly, (*KeyScope)(key.Scope)}
}
