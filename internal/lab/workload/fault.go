package workload

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// FaultKind is what a fault does to its target.
type FaultKind string

// The faults that apply to any node.
const (
	FaultKill      FaultKind = "kill"
	FaultWipe      FaultKind = "wipe"
	FaultRollback  FaultKind = "rollback"
	FaultPause     FaultKind = "pause"
	FaultPartition FaultKind = "partition"
	FaultSlow      FaultKind = "slow"
)

// FaultNewEpoch amends an escrow network to a new epoch, for which every trader fetches subkeys. Its target is TargetAll.
const FaultNewEpoch FaultKind = "new-epoch"

// FaultChunkFlood makes a gateway send the matchers full batches of invalid envelopes.
const FaultChunkFlood FaultKind = "chunk-flood"

var (
	nodeFaultKinds = []FaultKind{FaultKill, FaultWipe, FaultRollback, FaultPause, FaultPartition, FaultSlow, FaultNewEpoch}
	// byzantineKinds are the names of the lying behaviors.
	byzantineKinds = []FaultKind{"equivocate", "wrong-result", "withhold", "censor", "slow-leader", "flood", "valid-flood", "wrong-shares", "wrong-keys", FaultChunkFlood}
)

// IsByzantine reports whether k makes a node lie.
func (k FaultKind) IsByzantine() bool { return slices.Contains(byzantineKinds, k) }

// IsFlood reports whether k makes a node send at the highest rate.
func (k FaultKind) IsFlood() bool { return k == "flood" || k == "valid-flood" || k == FaultChunkFlood }

// TargetKind is the part of a Target before the colon.
type TargetKind string

// The target kinds. TargetLeader, TargetAll, TargetClient and TargetMarketMaker have no index.
const (
	TargetMatcher TargetKind = "matcher"
	TargetShard   TargetKind = "shard"
	TargetLedger  TargetKind = "ledger"
	TargetGateway TargetKind = "gateway"
	TargetSite    TargetKind = "site"
	TargetLeader  TargetKind = "leader"
	TargetAll     TargetKind = "all"
	TargetClient  TargetKind = "client"
	// TargetMarketMaker is one disruptive client with a market maker's limits.
	TargetMarketMaker TargetKind = "market-maker"
)

// IsTrader reports whether a disruptive trader carries out the faults of k.
func (k TargetKind) IsTrader() bool { return k == TargetClient || k == TargetMarketMaker }

func (k TargetKind) lacksIndex() bool {
	return k == TargetLeader || k == TargetAll || k.IsTrader()
}

// Target selects the nodes of a fault. Its text form is "matcher:3" or "leader".
type Target struct {
	Kind  TargetKind
	Index int
}

func (t Target) String() string {
	if t.Kind.lacksIndex() {
		return string(t.Kind)
	}
	return fmt.Sprintf("%s:%d", t.Kind, t.Index)
}

// MarshalText implements encoding.TextMarshaler.
func (t Target) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Target) UnmarshalText(text []byte) error {
	if kind := TargetKind(text); kind.lacksIndex() {
		*t = Target{Kind: kind}
		return nil
	}
	kind, indexText, _ := strings.Cut(string(text), ":")
	index, err := strconv.ParseUint(indexText, 10, 16)
	if err != nil || !slices.Contains([]TargetKind{TargetMatcher, TargetShard, TargetLedger, TargetGateway, TargetSite}, TargetKind(kind)) {
		return fmt.Errorf("target is %.64q, expected matcher:N, shard:N, ledger:N, gateway:N, site:N, leader, all, client or market-maker", text)
	}
	*t = Target{TargetKind(kind), int(index)}
	return nil
}

// Fault is one scheduled fault.
type Fault struct {
	AtSeconds       float64   `json:"at_s"`
	DurationSeconds float64   `json:"duration_s"`
	Target          Target    `json:"target"`
	Kind            FaultKind `json:"kind"`
	// TraderCount, unless it is 0, is the number of traders that carry out a client fault.
	TraderCount int `json:"traders,omitzero"`
}

// Start returns the time from the start of the run to the fault.
func (f Fault) Start() time.Duration { return convertSeconds(f.AtSeconds) }

// End returns the time from the start of the run to the removal of the fault.
func (f Fault) End() time.Duration { return convertSeconds(f.AtSeconds + f.DurationSeconds) }

func (f Fault) validate(runSeconds float64) error {
	switch {
	case f.Target.Kind == "":
		return errors.New("target is missing")
	case f.Target.Kind.IsTrader():
		if !slices.Contains(clientFaultKinds, f.Kind) {
			return fmt.Errorf("kind is %.64q, expected one of %v for target %s", f.Kind, clientFaultKinds, f.Target)
		}
	case f.TraderCount != 0:
		return fmt.Errorf("traders is %d, but target %s is not a trader", f.TraderCount, f.Target)
	case f.Kind == FaultNewEpoch && f.Target.Kind != TargetAll:
		return fmt.Errorf("target is %s, expected all for kind %s", f.Target, f.Kind)
	case !f.Kind.IsByzantine() && !slices.Contains(nodeFaultKinds, f.Kind):
		return fmt.Errorf("kind is %.64q, expected one of %v", f.Kind, slices.Concat(nodeFaultKinds, byzantineKinds))
	case f.Kind == FaultChunkFlood && f.Target.Kind != TargetGateway:
		return fmt.Errorf("target is %s, expected gateway:N for kind %s", f.Target, f.Kind)
	case f.Kind.IsFlood() && (f.Target.Kind == TargetGateway || f.Target.Kind == TargetLedger):
	case f.Kind.IsByzantine() && f.Target.Kind != TargetMatcher && f.Target.Kind != TargetLeader:
		return fmt.Errorf("target is %s, expected matcher:N or leader for kind %s", f.Target, f.Kind)
	}
	return errors.Join(
		protocol.CheckRange("traders", f.TraderCount, 0, maxFaultTraders),
		protocol.CheckRange("at_s", f.AtSeconds, 0, runSeconds),
		protocol.CheckRange("duration_s", f.DurationSeconds, 0, maxDurationSeconds),
	)
}
