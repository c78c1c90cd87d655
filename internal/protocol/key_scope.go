package protocol

import (
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// MaxScopeInstruments bounds KeyScope.Instruments.
const MaxScopeInstruments = 8

// maxScopeInstrumentID lets an operation with any scope fit one slot.
const maxScopeInstrumentID = 1<<instrumentBits - 1

// KeyScope restricts a trade-only or read-only key, from rules 5 on. It is never modified.
type KeyScope struct {
	// FirstAccount and LastAccount bound the accounts that the key can trade and read, inclusively.
	FirstAccount, LastAccount AccountID
	// Instruments lists the markets that it can trade, in increasing order. It is empty for all.
	Instruments []InstrumentID
	// MaxOrderValue bounds an order's notional, in units of its quote asset. It and ExpiryMS are 0 for none.
	MaxOrderValue int64
	// ExpiryMS is the Unix time from which the key is revoked.
	ExpiryMS int64
}

// Validate returns an error unless s has an encoding.
func (s *KeyScope) Validate() error {
	for i, id := range s.Instruments {
		if id > maxScopeInstrumentID || (i > 0 && id <= s.Instruments[i-1]) {
			return fmt.Errorf("the scope's instruments are %v, expected increasing IDs up to %d", s.Instruments, maxScopeInstrumentID)
		}
	}
	return errors.Join(
		CheckRange("the scope's last account", s.LastAccount, s.FirstAccount, MaxAccounts-1),
		CheckRange("the number of the scope's instruments", len(s.Instruments), 0, MaxScopeInstruments),
		CheckRange("the scope's max order value", s.MaxOrderValue, 0, MaxOrderUnits),
		CheckRange("the scope's expiry", s.ExpiryMS, 0, MaxPhaseTimeMS),
	)
}

// HasAccount reports whether account is in the range of s.
func (s *KeyScope) HasAccount(account AccountID) bool {
	return account >= s.FirstAccount && account <= s.LastAccount
}

// HasAllAccounts reports whether the range of s has every possible account.
func (s *KeyScope) HasAllAccounts() bool {
	return s.FirstAccount == 0 && s.LastAccount == MaxAccounts-1
}

// HasInstrument reports whether s allows orders in instrument.
func (s *KeyScope) HasInstrument(instrument InstrumentID) bool {
	return len(s.Instruments) == 0 || slices.Contains(s.Instruments, instrument)
}

// IsExpired reports whether k counts as revoked at timeMS.
func (k *TraderKey) IsExpired(timeMS int64) bool {
	return k.Scope != nil && k.Scope.ExpiryMS != 0 && k.Scope.ExpiryMS <= timeMS
}

func (s *KeyScope) appendFields(buffer []byte) []byte {
	buffer = codec.AppendCount(appendUvarint(appendUvarint(buffer, s.FirstAccount), s.LastAccount), len(s.Instruments))
	for _, id := range s.Instruments {
		buffer = appendUvarint(buffer, id)
	}
	return appendUvarint(appendUvarint(buffer, s.MaxOrderValue), s.ExpiryMS)
}

func readKeyScope(decoder *codec.Decoder) *KeyScope {
	scope := &KeyScope{FirstAccount: AccountID(decoder.Uvarint()), LastAccount: AccountID(decoder.Uvarint())}
	for range decoder.Int(MaxScopeInstruments) {
		scope.Instruments = append(scope.Instruments, InstrumentID(decoder.Uvarint32()))
	}
	scope.MaxOrderValue, scope.ExpiryMS = int64(decoder.Uvarint()), int64(decoder.Uvarint())
	if err := scope.Validate(); err != nil {
		decoder.Failf("%w", err)
	}
	return scope
}
