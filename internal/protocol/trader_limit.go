package protocol

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// LimitKind names a limit that the administrator can set for each trader. docs/market-rules.md has the defaults.
type LimitKind uint8

// The limit kinds.
const (
	// LimitQuotaSlots bounds the trader's slots in one batch.
	LimitQuotaSlots LimitKind = iota + 1
	LimitOpenOrders
	LimitAccounts
	// LimitBalances bounds the trader's non-zero balances that no other trader sponsors.
	LimitBalances
	// LimitSponsoredBalances bounds the non-zero balances that the trader's movements created for other traders.
	LimitSponsoredBalances
	// LimitMovementIDs bounds the movement IDs that the trader used within MovementIDRetentionMS.
	LimitMovementIDs
	// LimitHistoryRate bounds the trader's operations per batch, on average. docs/market-rules.md says which count.
	LimitHistoryRate
	// LimitUniqueOrderIDs bounds the IDs of the trader's unique orders within UniqueOrderIDRetentionMS, from rules 5 on.
	LimitUniqueOrderIDs
	// LimitSelfTradeScope is 1 if the self-trade check covers all of the trader's accounts, and not only that of the order.
	LimitSelfTradeScope
	// LimitFeeDiscountPPM is the refunded share of each fee, and LimitMakerDiscountPPM a further share for maker fills.
	LimitFeeDiscountPPM
	LimitMakerDiscountPPM
	LastLimitKind = LimitMakerDiscountPPM
)

var limitKindNames = []string{
	LimitQuotaSlots:        "quota_slots",
	LimitOpenOrders:        "open_orders",
	LimitAccounts:          "accounts",
	LimitBalances:          "balances",
	LimitSponsoredBalances: "sponsored_balances",
	LimitMovementIDs:       "movement_ids",
	LimitHistoryRate:       "history_rate",
	LimitUniqueOrderIDs:    "unique_order_ids",
	LimitSelfTradeScope:    "self_trade_scope",
	LimitFeeDiscountPPM:    "fee_discount_ppm",
	LimitMakerDiscountPPM:  "maker_discount_ppm",
}

func (k LimitKind) String() string { return formatEnum(k, limitKindNames) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *LimitKind) UnmarshalText(text []byte) error {
	index := slices.Index(limitKindNames, string(text))
	if index < 1 {
		return fmt.Errorf("limit is %.64q, expected one of %q", text, limitKindNames[1:])
	}
	*k = LimitKind(index)
	return nil
}

// MaxLimitValue bounds Limit.Value.
const MaxLimitValue = 1 << 28

// GetMaxValue returns the highest Limit.Value of k.
func (k LimitKind) GetMaxValue() uint32 {
	switch k {
	case LimitSelfTradeScope:
		return 1
	case LimitFeeDiscountPPM: // With more, the takers' fees would not cover the makers' rebates.
		return FeeRateDenominator / 2
	case LimitMakerDiscountPPM:
		return FeeRateDenominator
	}
	return MaxLimitValue
}

// Limit is one limit of one trader.
type Limit struct {
	Kind LimitKind
	// Value is 0 for the default.
	Value uint32
}

// Limits holds the limits of one trader, indexed by LimitKind.
type Limits [LastLimitKind + 1]uint32

// ListSet returns those that are not 0, in order of kind.
func (l *Limits) ListSet() (set []Limit) {
	for kind, value := range l {
		if value != 0 {
			set = append(set, Limit{LimitKind(kind), value})
		}
	}
	return set
}

// laterLimitsFlag is added to the first value if a list of the set limits of rules 5 or later follows the other values.
// Without such a limit, the bytes are those of rules 2.
const laterLimitsFlag = 2 * MaxLimitValue

// Append appends the canonical bytes of l.
func (l *Limits) Append(buffer []byte) []byte {
	fixed, later := *l, *l
	clear(later[:LimitUniqueOrderIDs])
	hasLater := later != Limits{}
	if hasLater {
		fixed[LimitQuotaSlots] += laterLimitsFlag
	}
	for _, value := range fixed[LimitQuotaSlots:LimitUniqueOrderIDs] {
		buffer = appendUvarint(buffer, value)
	}
	if hasLater {
		return codec.AppendList(buffer, later.ListSet(), (*Limit).Append)
	}
	return buffer
}

// ReadLimits reads what Limits.Append wrote.
func ReadLimits(decoder *codec.Decoder) (limits Limits) {
	flagged := decoder.Uvarint()
	limits[LimitQuotaSlots] = uint32(decoder.CheckMaximum(flagged&^laterLimitsFlag, MaxLimitValue))
	for kind := LimitQuotaSlots + 1; kind < LimitUniqueOrderIDs; kind++ {
		limits[kind] = uint32(decoder.Int(MaxLimitValue))
	}
	if flagged&laterLimitsFlag != 0 {
		limits.readLater(decoder)
	}
	return limits
}

func (l *Limits) readLater(decoder *codec.Decoder) {
	previous := LimitUniqueOrderIDs - 1
	for _, limit := range codec.ReadList(decoder, readLimit) {
		if limit.Kind <= previous || limit.Value == 0 || limit.Value > limit.Kind.GetMaxValue() {
			decoder.Failf("limit %s is %d after %s, expected increasing kinds and a value from 1 to %d", limit.Kind, limit.Value, previous, limit.Kind.GetMaxValue())
		}
		l[limit.Kind], previous = limit.Value, limit.Kind
	}
	if previous < LimitUniqueOrderIDs {
		decoder.Failf("the later limits are flagged but empty")
	}
}

// Append appends the canonical bytes of l.
func (l *Limit) Append(buffer []byte) []byte {
	return appendUvarint(append(buffer, byte(l.Kind)), l.Value)
}

func readLimit(decoder *codec.Decoder) Limit {
	return Limit{readEnum[LimitKind](decoder, "limit kind", limitKindNames), decoder.Uvarint32()}
}
