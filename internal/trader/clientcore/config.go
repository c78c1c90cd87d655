package clientcore

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	defaultBundleInterval       = 5 * time.Millisecond
	defaultStallTimeout         = 1500 * time.Millisecond
	defaultMaxPendingOperations = 1 << 20
	// expiryMarginBatches covers the 10 batches that an idle stream may skip, and one failover.
	expiryMarginBatches = 15
	// minExpiryMargin keeps the time for a failover or a gateway's queue at short batch intervals.
	minExpiryMargin = 3 * time.Second
)

// Trader is a trader that a client acts for, with one of its registered keys.
type Trader struct {
	ID  protocol.TraderID
	Key *signature.PrivateKey
}

// Config configures a client. Only Network is required.
type Config struct {
	Network *protocol.Network
	// Traders share the connection. Without traders a client reads public data only.
	Traders []Trader
	// Gateways lists the indexes of the gateways to use, in order of preference. The default is all
	// of them: those of the nearest site first, and otherwise in random order.
	Gateways []int
	// AfterBatch resumes OnSettlement after this batch. The default is the latest settled batch.
	AfterBatch *uint64
	// SeenCut is the GetSeenCut of an earlier client. This one stops with BATCH_LOST if the network's chain contradicts it.
	SeenCut SeenCut

	// OnEnvelope is called exactly once for each envelope, when its Status is final.
	OnEnvelope func(*Envelope)
	// OnSettlement is called in strictly increasing batch order, after the OnEnvelope calls that the
	// batch caused. Batches without a record of Traders may be skipped.
	OnSettlement func(*Settlement)
	// OnConnection reports that gateway is ready (err is nil) or that its connection failed.
	OnConnection func(gateway int, err error)

	// BundleInterval is the minimum time between two seals. An operation on an idle client is sent
	// at once. A busy client also holds operations while its acknowledgments show that the next cut
	// is far away. The default is 5 ms; a negative value disables both.
	BundleInterval time.Duration
	// MaxOperationsPerEnvelope defaults to the protocol's limit of 1,024.
	MaxOperationsPerEnvelope int
	// MaxPendingOperations bounds the operations without a final status. The default is 2^20.
	MaxPendingOperations int
	// HoldsDuringOverload keeps submissions without credit queued until deliveryTimeout, unless they delay a cancel.
	HoldsDuringOverload bool
	// ExpiryBatches is the distance from the last known cut to an envelope's expiry. The default
	// exceeds the network's max_unsettled_batches by 15 batches, and by at least 3 s.
	ExpiryBatches uint64
	// StallTimeout is how long a gateway may be silent while work is pending. The default is 1.5 s.
	StallTimeout time.Duration
	// DisableStandby keeps no second connection. A silent gateway then costs StallTimeout.
	DisableStandby bool
	// VerifySettlements accepts a settlement only with its proof.
	VerifySettlements bool
	// ImmediateAcknowledgments is kiwarav1.Authenticate.ImmediateAcknowledgments.
	ImmediateAcknowledgments bool

	// OnAcknowledged is called once for each envelope, when it has its Acknowledgment or will get none.
	// That may be after OnEnvelope.
	OnAcknowledged func(*Envelope)
	// Offload calls work on another thread, and then done serialized with the Core's methods. It lets
	// one connection sign on several cores.
	Offload func(work, done func())
}

func (c *Config) applyDefaults(clock *clock) {
	c.BundleInterval = cmp.Or(c.BundleInterval, defaultBundleInterval)
	c.MaxOperationsPerEnvelope = cmp.Or(c.MaxOperationsPerEnvelope, protocol.MaxBodyOperations)
	c.MaxPendingOperations = cmp.Or(c.MaxPendingOperations, defaultMaxPendingOperations)
	c.ExpiryBatches = cmp.Or(c.ExpiryBatches, GetDefaultExpiryBatches(c.Network))
	c.StallTimeout = cmp.Or(c.StallTimeout, defaultStallTimeout)
	if len(c.Gateways) == 0 {
		for i := range c.Network.CountGateways() {
			c.Gateways = slices.Insert(c.Gateways, int(clock.drawUint16())%(i+1), i)
		}
	}
}

func (c *Config) validate() error {
	errs := []error{
		protocol.CheckRange("the length of Traders", len(c.Traders), 0, kiwarav1.MaxConnectionTraders),
		protocol.CheckRange("MaxOperationsPerEnvelope", c.MaxOperationsPerEnvelope, 1, protocol.MaxBodyOperations),
		protocol.CheckRange("MaxPendingOperations", c.MaxPendingOperations, 1, 1<<30),
		protocol.CheckRange("ExpiryBatches", c.ExpiryBatches, 1, c.Network.Parameters.MaxExpiryBatches),
		protocol.CheckRange("StallTimeout", c.StallTimeout, time.Millisecond, time.Hour),
	}
	for _, gateway := range c.Gateways {
		errs = append(errs, protocol.CheckRange("an entry of Gateways", gateway, 0, c.Network.CountGateways()-1))
	}
	return errors.Join(errs...)
}

// countExtraIdleBatches returns how many batches beyond idleStreamBatches the settlement stream may skip. They use up at most
// half of the expiry's margin, and the lagMonitor's timeout does not expire. So there are none with the default 200 ms.
func (c *Config) countExtraIdleBatches() uint64 {
	parameters := c.Network.ParametersAt(math.MaxUint64)
	marginBatches := c.ExpiryBatches - min(c.ExpiryBatches, parameters.MaxUnsettledBatches)
	timeoutBatches := uint64(c.StallTimeout / parameters.BatchInterval())
	return min(max(marginBatches/2, idleStreamBatches)-idleStreamBatches, max(timeoutBatches, maxIdleBatches)-maxIdleBatches)
}

// GetDefaultExpiryBatches returns the default of Config.ExpiryBatches.
func GetDefaultExpiryBatches(network *protocol.Network) uint64 {
	parameters := &network.Parameters
	marginBatches := max(expiryMarginBatches, uint64(minExpiryMargin/parameters.BatchInterval()))
	return min(parameters.MaxUnsettledBatches+marginBatches, parameters.MaxExpiryBatches)
}
