package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// MaxGatewayBatchEnvelopes bounds Parameters.GatewayBatchEnvelopes.
const MaxGatewayBatchEnvelopes = 1 << 20

// DefaultStateLimitMiB suits a matcher with 8 GiB of memory.
const DefaultStateLimitMiB = 4 << 10

// Parameters are the values that every node of a network must agree on. A LiveAmendment can change
// the fields that are tagged amendable: read those through Network.ParametersAt.
//
// The zero value of a new field must mean the behaviour before it existed, because an older
// genesis has that value. The option omitzero keeps such a network's file readable by older clients.
type Parameters struct {
	// TestNetwork permits fault injection and lying behaviours.
	TestNetwork bool `json:"test_network"`

	BatchIntervalMS int `json:"batch_interval_ms" amendable:"true"`
	RevealWindowMS  int `json:"reveal_window_ms" amendable:"true"`
	// ViewTimeoutMS is the lowest timeout of a consensus view.
	ViewTimeoutMS int `json:"view_timeout_ms"`
	// MaxUnsettledBatches bounds the distance between a cut and the watermark.
	// It is also the lag of the exchange state that verdicts depend on.
	MaxUnsettledBatches uint64 `json:"max_unsettled_batches"`
	// MaxExpiryBatches bounds Envelope.ExpiryBatch minus the batch that includes it.
	MaxExpiryBatches uint64 `json:"max_expiry_batches"`
	// SnapshotIntervalBatches is the distance between certified matcher snapshots.
	SnapshotIntervalBatches uint64 `json:"snapshot_interval_batches"`

	ShardCount   int `json:"shard_count"`
	ReplicaCount int `json:"replica_count"`

	// GatewayBatchEnvelopes bounds one gateway's envelopes in one batch.
	GatewayBatchEnvelopes int `json:"gateway_batch_envelopes"`
	// GatewayRevealBytes bounds one gateway's reveal chunks for one batch.
	GatewayRevealBytes int `json:"gateway_reveal_bytes"`
	// TraderQuotaSlots and MaxOpenOrdersPerTrader are the defaults of LimitQuotaSlots and LimitOpenOrders.
	TraderQuotaSlots       uint32 `json:"trader_quota_slots" amendable:"true"`
	MaxOpenOrdersPerTrader int    `json:"max_open_orders_per_trader" amendable:"true"`
	// StateLimitMiB is 0 for DefaultStateLimitMiB. From rules 3 on, a larger state lowers the traders' default limits.
	StateLimitMiB int64 `json:"state_limit_mib,omitzero" amendable:"true"`

	// A trader's first FreeWithholdingIncidents incidents in any
	// WithholdingWindowBatches are free. Later ones cost WithholdingFeePerSlot
	// units of Genesis.WithholdingFeeAsset for each of its slots in the batch.
	FreeWithholdingIncidents int    `json:"free_withholding_incidents" amendable:"true"`
	WithholdingWindowBatches uint64 `json:"withholding_window_batches" amendable:"true"`
	WithholdingFeePerSlot    int64  `json:"withholding_fee_per_slot" amendable:"true"`

	// RulesVersion is 0, which means Rules1, in a genesis of release 0.2.0.
	RulesVersion RulesVersion `json:"rules_version,omitzero" amendable:"true"`
	RevealMode   RevealMode   `json:"reveal_mode,omitzero" amendable:"true"`
	// KeyReplacementDelayMS is 0 for seven days. It protects traders from the operators, so it is not amendable.
	KeyReplacementDelayMS int64 `json:"key_replacement_delay_ms,omitzero"`
	// AmendmentWindowMS is 0 for five minutes. It bounds the time for which a finalized amendment delays the next: see GetEntryBatch.
	AmendmentWindowMS int64 `json:"amendment_window_ms,omitzero"`
}

// DefaultParameters returns the parameters for a network within one site.
func DefaultParameters() Parameters {
	return Parameters{
		BatchIntervalMS:          defaultBatchIntervalMS,
		RevealWindowMS:           150,
		ViewTimeoutMS:            100,
		MaxUnsettledBatches:      10,
		MaxExpiryBatches:         50,
		SnapshotIntervalBatches:  150,
		ShardCount:               32,
		ReplicaCount:             3,
		GatewayBatchEnvelopes:    1 << 17,
		GatewayRevealBytes:       64 << 20,
		TraderQuotaSlots:         1 << 13,
		MaxOpenOrdersPerTrader:   1 << 16,
		FreeWithholdingIncidents: 3,
		WithholdingWindowBatches: 3000,
		WithholdingFeePerSlot:    1,
		RulesVersion:             LatestRules,
	}
}

// GetStateLimitBytes returns StateLimitMiB or its default in bytes.
func (p *Parameters) GetStateLimitBytes() int64 {
	const bytesPerMiB = 1 << 20
	return cmp.Or(p.StateLimitMiB, DefaultStateLimitMiB) * bytesPerMiB
}

// BatchInterval returns BatchIntervalMS as a duration.
func (p *Parameters) BatchInterval() time.Duration {
	return time.Duration(p.BatchIntervalMS) * time.Millisecond
}

// RevealWindow returns RevealWindowMS as a duration.
func (p *Parameters) RevealWindow() time.Duration {
	return time.Duration(p.RevealWindowMS) * time.Millisecond
}

// RevealDeadline returns the time from an acknowledgment until its gateway attests a missing
// reveal. The rest of the window is for the round trip between the matchers and the gateway.
func (p *Parameters) RevealDeadline() time.Duration { return p.RevealWindow() * 3 / 4 }

// ViewTimeout returns ViewTimeoutMS as a duration.
func (p *Parameters) ViewTimeout() time.Duration {
	return time.Duration(p.ViewTimeoutMS) * time.Millisecond
}

// Validate returns an error for each parameter that is out of range.
func (p *Parameters) Validate() error {
	return errors.Join(
		CheckRange("batch_interval_ms", p.BatchIntervalMS, 10, 60_000),
		CheckRange("reveal_window_ms", p.RevealWindowMS, 10, 60_000),
		CheckRange("view_timeout_ms", p.ViewTimeoutMS, 10, 60_000),
		CheckRange("max_unsettled_batches", p.MaxUnsettledBatches, 2, 100),
		CheckRange("max_expiry_batches", p.MaxExpiryBatches, 2, 1000),
		CheckRange("snapshot_interval_batches", p.SnapshotIntervalBatches, 2, 1_000_000),
		CheckRange("shard_count", p.ShardCount, 1, 1024),
		CheckRange("replica_count", p.ReplicaCount, 1, 7),
		CheckRange("gateway_batch_envelopes", p.GatewayBatchEnvelopes, MaxChunkEnvelopes, MaxGatewayBatchEnvelopes),
		CheckRange("gateway_reveal_bytes", p.GatewayRevealBytes, MaxChunkBytes, 1<<30),
		CheckRange("trader_quota_slots", p.TraderQuotaSlots, 1, 1<<24),
		CheckRange("max_open_orders_per_trader", p.MaxOpenOrdersPerTrader, 1, 1<<24),
		CheckRange("state_limit_mib", p.StateLimitMiB, 0, 1<<24),
		CheckRange("free_withholding_incidents", p.FreeWithholdingIncidents, 0, 8),
		CheckRange("withholding_window_batches", p.WithholdingWindowBatches, 1, 1<<32),
		CheckRange("withholding_fee_per_slot", p.WithholdingFeePerSlot, 0, 1<<32),
		CheckRange("key_replacement_delay_ms", p.KeyReplacementDelayMS, 0, 365*24*60*60*1000),
		CheckRange("amendment_window_ms", p.AmendmentWindowMS, 0, 7*24*time.Hour.Milliseconds()),
		p.validateRules(),
	)
}

// CheckRange returns an error that names field unless value is in [minimum, maximum].
func CheckRange[T cmp.Ordered](field string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", field, value, minimum, maximum)
}
