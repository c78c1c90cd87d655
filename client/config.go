package client

import (
	"time"

	"kiwara.example/kiwara/internal/trader/clientcore"
)

// Trader is a trader that a client acts for, with one of its registered keys.
type Trader struct {
	ID  TraderID
	Key *PrivateKey
}

// Config configures Dial. Only Network is required.
type Config struct {
	Network *Network
	// Traders share the client's connections. Without traders a client reads public data only.
	Traders []Trader
	// Gateways lists the indexes of the gateways to use, in order of preference. The default is all
	// of them: those of the nearest site first, and otherwise in random order.
	Gateways []int
	// AfterBatch resumes OnSettlement after this batch. The default is the latest settled batch.
	AfterBatch *uint64
	// SeenCut is the GetSeenCut of an earlier client. This one stops with BATCH_LOST if the network's chain contradicts it.
	SeenCut SeenCut

	// OnEnvelope is called exactly once for each envelope, when its Status is final. If only the orders of an
	// unsent envelope are refused, they count as an envelope of their own.
	OnEnvelope func(*Envelope)
	// OnSettlement is called in strictly increasing batch order, after the OnEnvelope calls that the
	// batch caused. Batches without a record of Traders may be skipped.
	OnSettlement func(*Settlement)
	// OnConnection reports that gateway now carries the client's traffic (err is nil), or that it failed to.
	OnConnection func(gateway int, err error)

	// BundleInterval is the minimum time between two seals. An operation on an idle client is sent
	// at once. A busy client also holds operations while the next cut is far away. The default is
	// 5 ms; a negative value disables both.
	BundleInterval time.Duration
	// MaxOperationsPerEnvelope defaults to the protocol's limit of 1,024.
	MaxOperationsPerEnvelope int
	// MaxPendingOperations bounds the operations without a final status. The default is 2^20.
	MaxPendingOperations int
	// HoldsDuringOverload keeps submissions without credit queued, in order, for the delivery timeout of 5 s, instead of
	// refusing them at once. A submission of only cancels does not wait for such orders: those before it or in its
	// envelope are refused. Set it if the caller would otherwise submit again, which loses the order of submissions.
	HoldsDuringOverload bool
	// ExpiryBatches is the distance from the last known cut to an envelope's expiry, and so bounds how
	// late a sent operation can take effect. The default lasts 5 s under each preset.
	ExpiryBatches uint64
	// StallTimeout is how long a gateway may be silent, while work is pending, before a second
	// connection is tried. The default is 1.5 s.
	StallTimeout time.Duration
	// DisableStandby keeps no idle connection to a second gateway. A silent gateway then delays
	// operations and queries by StallTimeout instead of about one batch.
	DisableStandby bool
	// VerifySettlements checks every settlement and outcome against the matchers' signatures, and leaves a gateway
	// that forges one. It needs rules version 2. Set it if you do not trust the gateways and ledger nodes. It is
	// off by default because of its cost to the servers; see journal/trader-proofs.md.
	VerifySettlements bool
	// ImmediateAcknowledgments stops a busy gateway from sending an acknowledgment together with its outcome, up to one
	// batch interval late. It is off by default because it doubles the packets to this client; see journal/gateway-writes.md.
	// Set it if the caller acts on an acknowledgment before the outcome.
	ImmediateAcknowledgments bool
}

func (c *Config) convert() clientcore.Config {
	converted := clientcore.Config{
		Network: c.Network, Gateways: c.Gateways, AfterBatch: c.AfterBatch, SeenCut: c.SeenCut, OnConnection: c.OnConnection,
		Traders:        mapSlice(c.Traders, func(trader Trader) clientcore.Trader { return clientcore.Trader(trader) }),
		BundleInterval: c.BundleInterval, MaxOperationsPerEnvelope: c.MaxOperationsPerEnvelope, MaxPendingOperations: c.MaxPendingOperations,
		ExpiryBatches: c.ExpiryBatches, StallTimeout: c.StallTimeout, DisableStandby: c.DisableStandby, VerifySettlements: c.VerifySettlements,
		HoldsDuringOverload: c.HoldsDuringOverload, ImmediateAcknowledgments: c.ImmediateAcknowledgments,
	}
	if c.OnEnvelope != nil {
		converted.OnEnvelope = func(envelope *clientcore.Envelope) { c.OnEnvelope(newEnvelope(c.Network, envelope)) }
	}
	if c.OnSettlement != nil {
		converted.OnSettlement = func(settlement *clientcore.Settlement) { c.OnSettlement(newSettlement(settlement)) }
	}
	return converted
}
