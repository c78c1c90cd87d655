// Package workload reads workload files and derives from them a population of
// traders, its genesis and the send schedule. It opens no connection.
package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	maxFileBytes       = 1 << 20
	maxTraders         = 1_000_000
	maxInstruments     = 1_000_000
	maxRate            = 100_000_000
	maxDurationSeconds = 24 * 60 * 60
	maxPriceLevels     = 1_000_000

	defaultConnectionCount   = 2000
	defaultAccountsPerTrader = 25
	defaultTradersPerMaker   = 50
	// omitted marks a field whose default depends on other fields.
	omitted = math.MinInt32
)

// Workload is a workload file. docs/workloads.md describes each field.
type Workload struct {
	Name string `json:"name"`
	Seed uint64 `json:"seed"`

	Traders      int `json:"traders"`
	MarketMakers int `json:"market_makers"`
	Accounts     int `json:"accounts"`
	Instruments  int `json:"instruments"`

	InstrumentZipf float64 `json:"instrument_zipf"`
	TraderZipf     float64 `json:"trader_zipf"`

	// Fractions of operations.
	MarketMakerShare float64 `json:"market_maker_share"`
	CancelShare      float64 `json:"cancel_share"`
	// Fractions of orders.
	MarketableShare float64 `json:"marketable_share"`
	RestingShare    float64 `json:"resting_share"`

	HotAccountFillShare float64 `json:"hot_account_fill_share"`

	// Fractions of envelopes, and so, in expectation, of operations.
	WithheldShare   float64 `json:"withheld_share"`
	LateRevealShare float64 `json:"late_reveal_share"`
	DuplicateShare  float64 `json:"duplicate_share"`
	InvalidShare    float64 `json:"invalid_share"`
	LateRevealMS    float64 `json:"late_reveal_ms"`

	PriceLevels int `json:"price_levels"`
	// MaxOperationsPerEnvelope is 0 for the SDK's default.
	MaxOperationsPerEnvelope int     `json:"max_operations_per_envelope"`
	Connections              int     `json:"connections"`
	ClientRoundTripMS        float64 `json:"client_round_trip_ms"`
	ReadsPerSecond           float64 `json:"reads_per_s"`
	VerifySettlements        bool    `json:"verify_settlements"`

	MarketDataSubscribers int `json:"market_data_subscribers"`
	// ColdTraderShare is a fraction of the traders.
	ColdTraderShare float64 `json:"cold_trader_share"`

	// Parameters is an object with some fields of protocol.Parameters.
	Parameters json.RawMessage `json:"parameters,omitempty"`
	BandPPM    int64           `json:"band_ppm"`

	// SiteRoundTripsMS is symmetric. Node i of each role, and connection i, is at site i mod its length.
	SiteRoundTripsMS [][]float64 `json:"site_round_trips_ms"`

	Phases []Phase `json:"phases"`
	Faults []Fault `json:"faults"`

	// The run supplies these, not the file.
	RevealMode protocol.RevealMode `json:"-"`
	// Preset, if set, replaces the one that SiteRoundTripsMS selects.
	Preset protocol.Preset `json:"-"`
	// GatewayCount is the number of disruptors of each client fault.
	GatewayCount int `json:"-"`
}

// New returns a workload with the default of every optional field.
func New(name string, phases ...Phase) *Workload {
	workload := newUnresolved()
	workload.Name, workload.Phases = name, phases
	workload.resolveDefaults()
	return workload
}

func newUnresolved() *Workload {
	return &Workload{
		Seed: 1, Traders: 200, MarketMakers: omitted, Accounts: omitted, Instruments: 30, Connections: omitted,
		InstrumentZipf: 1, TraderZipf: 0.5, PriceLevels: 200, LateRevealMS: 300, ReadsPerSecond: 200,
		MarketMakerShare: 0.72, CancelShare: 0.3, MarketableShare: 0.45, RestingShare: 0.5, BandPPM: protocol.DefaultBandPPM,
	}
}

func (w *Workload) resolveDefaults() {
	if w.MarketMakers == omitted {
		w.MarketMakers = min(max(w.Traders/defaultTradersPerMaker, 1), 40)
	}
	if w.Accounts == omitted {
		w.Accounts = w.Traders * defaultAccountsPerTrader
	}
	if w.Connections == omitted {
		w.Connections = defaultConnectionCount
	}
	w.Connections = min(w.Connections, max(w.Traders, 1))
}

// Read reads and validates the workload file at path.
func Read(path string) (*Workload, error) {
	workload := newUnresolved()
	if err := jsonfile.Read(path, maxFileBytes, workload); err != nil {
		return nil, err
	}
	workload.resolveDefaults()
	if err := workload.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return workload, nil
}

// Validate returns an error for each field that is out of range.
func (w *Workload) Validate() error {
	_, parametersErr := w.BuildParameters()
	failures := []error{
		parametersErr,
		protocol.SettingBandPPM.CheckValue(w.BandPPM),
		protocol.CheckRange("the length of name", len(w.Name), 1, 200),
		protocol.CheckRange("traders", w.Traders, 1, maxTraders),
		protocol.CheckRange("market_makers", w.MarketMakers, 0, w.Traders),
		protocol.CheckRange("accounts", w.Accounts, w.Traders, protocol.MaxAccounts-operatorAccountCount),
		protocol.CheckRange("instruments", w.Instruments, 1, maxInstruments),
		protocol.CheckRange("instrument_zipf", w.InstrumentZipf, 0, math.Inf(1)),
		protocol.CheckRange("trader_zipf", w.TraderZipf, 0, math.Inf(1)),
		checkShare("market_maker_share", w.MarketMakerShare),
		checkShare("cancel_share", w.CancelShare),
		checkShare("marketable_share", w.MarketableShare),
		checkShare("resting_share", w.RestingShare),
		checkShare("hot_account_fill_share", w.HotAccountFillShare),
		checkShare("withheld_share", w.WithheldShare),
		checkShare("late_reveal_share", w.LateRevealShare),
		checkShare("duplicate_share", w.DuplicateShare),
		checkShare("invalid_share", w.InvalidShare),
		protocol.CheckRange("late_reveal_ms", w.LateRevealMS, 0, 60_000),
		protocol.CheckRange("price_levels", w.PriceLevels, 1, maxPriceLevels),
		protocol.CheckRange("max_operations_per_envelope", w.MaxOperationsPerEnvelope, 0, 1<<protocol.MaxSizeClass),
		protocol.CheckRange("connections", w.Connections, 1, maxTraders),
		protocol.CheckRange("client_round_trip_ms", w.ClientRoundTripMS, 0, 10_000),
		protocol.CheckRange("reads_per_s", w.ReadsPerSecond, 0, 1_000_000),
		protocol.CheckRange("the length of phases", len(w.Phases), 1, 1000),
		protocol.CheckRange("market_data_subscribers", w.MarketDataSubscribers, 0, maxTraders),
		w.validateColdTraders(),
		w.validateSites(),
	}
	for i, phase := range w.Phases {
		if err := phase.validate(); err != nil {
			failures = append(failures, fmt.Errorf("phases[%d]: %w", i, err))
		}
	}
	for i, fault := range w.Faults {
		if err := fault.validate(w.Duration().Seconds()); err != nil {
			failures = append(failures, fmt.Errorf("faults[%d]: %w", i, err))
		}
	}
	return errors.Join(failures...)
}

func checkShare(field string, value float64) error { return protocol.CheckRange(field, value, 0, 1) }

// Scale returns a copy of w whose phase rates are multiplied by rateScale, and
// whose durations and fault times are multiplied by timeScale.
func (w *Workload) Scale(rateScale, timeScale float64) *Workload {
	scaled := *w
	scaled.Phases, scaled.Faults = slices.Clone(w.Phases), slices.Clone(w.Faults)
	for i := range scaled.Phases {
		scaled.Phases[i].Rate *= rateScale
		scaled.Phases[i].DurationSeconds *= timeScale
	}
	for i := range scaled.Faults {
		scaled.Faults[i].AtSeconds *= timeScale
		scaled.Faults[i].DurationSeconds *= timeScale
	}
	return &scaled
}

// Duration returns the sum of the phases' durations.
func (w *Workload) Duration() time.Duration { return w.PhaseStart(len(w.Phases)) }

// PhaseStart returns the time from the start of the run to the phase at index.
func (w *Workload) PhaseStart(index int) (start time.Duration) {
	for _, phase := range w.Phases[:index] {
		start += phase.Duration()
	}
	return start
}

// MaxRate returns the highest rate of any phase.
func (w *Workload) MaxRate() (rate float64) {
	for _, phase := range w.Phases {
		rate = max(rate, phase.Rate)
	}
	return rate
}

// LateRevealDelay returns LateRevealMS as a duration.
func (w *Workload) LateRevealDelay() time.Duration { return convertSeconds(w.LateRevealMS / 1000) }

// ClientRoundTrip returns ClientRoundTripMS as a duration.
func (w *Workload) ClientRoundTrip() time.Duration { return convertSeconds(w.ClientRoundTripMS / 1000) }

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds * float64(time.Second)))
}
