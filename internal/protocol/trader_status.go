package protocol

import (
	"cmp"
	"fmt"
	"strconv"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// TraderStatus holds what others have imposed on a trader.
type TraderStatus struct {
	Suspended bool
	// ReplacementKey replaces all of the trader's keys at ReplacementTimeMS, unless the trader objects. Both are zero if
	// no replacement is pending.
	ReplacementKey    PublicKey
	ReplacementTimeMS int64
}

// Append appends the canonical bytes of s.
func (s *TraderStatus) Append(buffer []byte) []byte {
	if buffer = appendUvarint(codec.AppendBool(buffer, s.Suspended), s.ReplacementTimeMS); s.ReplacementTimeMS == 0 {
		return buffer
	}
	return append(buffer, s.ReplacementKey[:]...)
}

// ReadTraderStatus reads what TraderStatus.Append wrote.
func ReadTraderStatus(decoder *codec.Decoder) TraderStatus {
	status := TraderStatus{Suspended: decoder.Bool(), ReplacementTimeMS: int64(decoder.Uvarint())}
	if status.ReplacementTimeMS != 0 {
		decoder.Fill(status.ReplacementKey[:])
	}
	return status
}

// KeyReplacement is the operators' decision, in force from Batch, that Key becomes the only key of Trader.
type KeyReplacement struct {
	Batch  uint64
	Trader TraderID
	Key    PublicKey
}

// ReplaceTraderKey returns the change that makes key, in hexadecimal, the only key of trader, a decimal ID.
func ReplaceTraderKey(trader, key string) Change {
	return Change{Kind: ChangeTraderKey, Arguments: map[string]string{"trader": trader, "key": key}}
}

func applyTraderKey(_ *Topology, next *Period, arguments map[string]string) error {
	if next.Parameters.RulesVersion < Rules2 {
		return fmt.Errorf("kind %s requires rules_version %d, but it is %d in batch %d", ChangeTraderKey, Rules2, Rules1, next.FirstBatch)
	}
	trader, err := strconv.ParseUint(arguments["trader"], 10, 32)
	if err != nil || len(arguments) != 2 {
		return fmt.Errorf("kind %s takes the arguments trader, which is an ID, and key, got %.200q", ChangeTraderKey, arguments)
	}
	next.KeyReplacement = KeyReplacement{Batch: next.FirstBatch, Trader: TraderID(trader)}
	key := &next.KeyReplacement.Key
	err = key.UnmarshalText([]byte(arguments["key"]))
	if err = cmp.Or(err, key.Validate()); err != nil {
		return fmt.Errorf("key: %w", err)
	}
	return nil
}

// GetKeyReplacementDelayMS returns the batch time for which a trader can object to a KeyReplacement.
func (p *Parameters) GetKeyReplacementDelayMS() int64 {
	return cmp.Or(p.KeyReplacementDelayMS, 7*24*60*60*1000)
}
