package protocoltest

import "kiwara.example/kiwara/internal/protocol"

// drawScopedKey adds a spare key whose scope excludes some of the orders of DrawOperation, and often expires soon.
func (s OperationSource) drawScopedKey(trader protocol.TraderID, timeMS int64) protocol.Operation {
	random := s.Random
	scope := &protocol.KeyScope{LastAccount: protocol.MaxAccounts - 1, MaxOrderValue: random.Int64N(2) * 400}
	if random.IntN(2) == 0 {
		scope.FirstAccount = s.drawAccount(trader)
		scope.LastAccount = scope.FirstAccount + protocol.AccountID(random.IntN(2))
	}
	scope.Instruments = [][]protocol.InstrumentID{nil, nil, {0}, {1, 3}}[random.IntN(4)]
	if random.IntN(3) > 0 {
		scope.ExpiryMS = max(0, timeMS-200+random.Int64N(6000))
	}
	isReadOnly := random.IntN(8) == 0
	return protocol.Operation{
		Kind: protocol.OperationAddKey, Key: DeriveKey("spare", random.IntN(SpareKeyCount)).PublicKey(), TradeOnly: !isReadOnly, ReadOnly: isReadOnly, Scope: scope,
	}
}
