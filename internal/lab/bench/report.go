package bench

import (
	"errors"
	"fmt"
	"path/filepath"

	"kiwara.example/kiwara/internal/lab/checker"
	"kiwara.example/kiwara/internal/protocol"
)

// Report is the result of a run. docs/workloads.md defines each field.
type Report struct {
	Workload    string              `json:"workload"`
	Seed        uint64              `json:"seed"`
	RevealMode  protocol.RevealMode `json:"reveal_mode"`
	Connections int                 `json:"connections"`
	// SetupSeconds is the time until the load started.
	SetupSeconds float64 `json:"setup_s"`
	// RefusedSubscribers counts those of market_data_subscribers for which no gateway had room. They are in no other figure.
	RefusedSubscribers int `json:"refused_subscribers"`
	// Parameters and BandPPM are those of the genesis.
	Parameters protocol.Parameters `json:"parameters"`
	BandPPM    int64               `json:"band_ppm"`
	Summary
	ViolationDetails []checker.Violation `json:"violation_details"`
	Checked          Checked             `json:"checked"`
	// EvidenceDirectory has the history around the violations.
	EvidenceDirectory string `json:"evidence_directory,omitempty"`
	// UncheckedBatches counts the batches under load that some connection never saw.
	UncheckedBatches uint64 `json:"unchecked_batches"`

	Phases []Summary     `json:"phases"`
	Faults []FaultReport `json:"faults"`
	// Crashes describes the nodes that exited without a fault that asked for it.
	Crashes  string   `json:"crashes,omitempty"`
	Timeline []Second `json:"timeline"`
}

// Summary describes one phase or the whole run.
type Summary struct {
	DurationSeconds   float64 `json:"duration_s"`
	OfferedPerSecond  float64 `json:"offered_per_s"`
	SettledPerSecond  float64 `json:"settled_per_s"`
	SettledOperations uint64  `json:"settled_operations"`

	Service
	MarketMakers Service `json:"market_makers"`
	OtherTraders Service `json:"other_traders"`
	// Failures counts the failed valid operations by reason.
	Failures map[string]uint64 `json:"failures"`
	// AcknowledgedLost counts the valid operations that were acknowledged as admitted and did not reach clearing.
	AcknowledgedLost  uint64  `json:"acknowledged_lost"`
	RefusedShare      float64 `json:"refused_share"`
	FailedCancelShare float64 `json:"failed_cancel_share"`
	RejectedShare     float64 `json:"rejected_share"`
	MissedCutShare    float64 `json:"missed_cut_share"`
	ReadsPerSecond    float64 `json:"reads_per_s"`
	FailedReadShare   float64 `json:"failed_read_share"`
	ReadMS            Latency `json:"read_ms"`

	MarketUpdatesPerSecond float64 `json:"market_updates_per_s"`
	MarketDataMS           Latency `json:"market_data_ms"`
	ColdStarts             uint64  `json:"cold_starts"`
	ColdStartMS            Latency `json:"cold_start_ms"`

	WithholdingFees       uint64 `json:"withholding_fees"`
	HonestWithholdingFees uint64 `json:"honest_withholding_fees"`

	MarketMakerShare float64 `json:"market_maker_share"`
	CancelShare      float64 `json:"cancel_share"`
	MarketableShare  float64 `json:"marketable_share"`
	RestingShare     float64 `json:"resting_share"`
	WithheldShare    float64 `json:"withheld_share"`
	LateRevealShare  float64 `json:"late_reveal_share"`
	DuplicateShare   float64 `json:"duplicate_share"`
	InvalidShare     float64 `json:"invalid_share"`

	FillsPerBatch          float64 `json:"fills_per_batch"`
	AccountsPerBatch       float64 `json:"accounts_per_batch"`
	HotAccountFillShare    float64 `json:"hot_account_fill_share"`
	OperationsPerSignature float64 `json:"operations_per_signature"`

	BatchIntervalMS     float64 `json:"batch_interval_ms"`
	MaxSettlementGapMS  float64 `json:"max_settlement_gap_ms"`
	MaxUnsettledBatches uint64  `json:"max_unsettled_batches"`

	Resources
	Violations int `json:"violations"`
}

// Service is what the valid operations of a class of traders experienced.
type Service struct {
	FailedShare float64 `json:"failed_share"`
	AckMS       Latency `json:"ack_ms"`
	SettleMS    Latency `json:"settle_ms"`
}

// Checked is the amount of history that the checker compared with its model.
type Checked struct {
	Batches       uint64 `json:"batches"`
	Operations    int    `json:"operations"`
	Reads         int    `json:"reads"`
	MarketUpdates int    `json:"market_updates"`
}

// Second describes the operations that were due in one second of the run.
type Second struct {
	Offered     uint64 `json:"offered"`
	Failed      uint64 `json:"failed"`
	MaxSettleMS int64  `json:"max_settle_ms"`
}

// Err returns an error if a promise was broken, an honest trader was charged, the check is incomplete, a node crashed,
// a fault was not observed or its node did not recover.
func (r *Report) Err() (err error) {
	if r.Violations > 0 {
		err = fmt.Errorf("the history has %d violations", r.Violations)
	}
	if r.EvidenceDirectory != "" {
		err = fmt.Errorf("%w; trace them with: kiwara bench --print-history %s --batch N", err, filepath.Join(r.EvidenceDirectory, historyFileName))
	}
	if r.HonestWithholdingFees > 0 {
		err = errors.Join(err, fmt.Errorf("traders that withheld nothing were charged %d units of withholding fees, expected 0", r.HonestWithholdingFees))
	}
	if r.UncheckedBatches > 0 {
		err = errors.Join(err, fmt.Errorf("the last %d batches could not be checked, because a connection never saw them", r.UncheckedBatches))
	}
	for _, fault := range r.Faults {
		if !fault.Occurred || fault.RecoveryMS == nil {
			err = errors.Join(err, errors.New(fault.String()))
		}
	}
	if r.Crashes != "" {
		err = errors.Join(err, errors.New(r.Crashes))
	}
	return err
}
