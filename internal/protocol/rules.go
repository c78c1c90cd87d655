package protocol

import (
	"errors"
	"fmt"
	"slices"
)

// RulesVersion names the rules by which a batch is admitted and cleared. All rule changes of one
// release share a version, and the results of a released version never change.
type RulesVersion uint32

// The rules versions that this release implements.
const (
	// Rules1 is that of releases 0.1.0 and 0.2.0.
	Rules1 RulesVersion = 1
	// Rules2 is that of release 0.3.0.
	Rules2 RulesVersion = 2
	// Rules3 is that of release 0.4.0.
	Rules3 RulesVersion = 3
	// Rules4 admits envelopes that are bound to a gateway, and corrects the limits. docs/compatibility.md lists the differences.
	Rules4 RulesVersion = 4
	// Rules5 adds unique orders, order revisions and sessions.
	Rules5 RulesVersion = 5
	// Rules6 adds call orders, and exempts the safety controls from the limits.
	Rules6      RulesVersion = 6
	LatestRules              = Rules6
)

// ErrUnsupported marks a rules version, parameter or kind of amendment that only a later release may know.
var ErrUnsupported = errors.New("unknown to this release")

// RevealMode says who opens a batch's commitments.
type RevealMode uint8

// The reveal modes.
const (
	RevealTrader RevealMode = iota
	RevealEscrow
)

// MaxEscrowMatchers bounds the number of matchers of a network with RevealEscrow.
const MaxEscrowMatchers = 10

var revealModeNames = []string{RevealTrader: "trader", RevealEscrow: "escrow"}

func (m RevealMode) String() string { return formatEnum(m, revealModeNames) }

// MarshalText implements encoding.TextMarshaler.
func (m RevealMode) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *RevealMode) UnmarshalText(text []byte) error {
	index := slices.Index(revealModeNames, string(text))
	if index < 0 {
		return fmt.Errorf("reveal_mode is %.40q, expected trader or escrow", text)
	}
	*m = RevealMode(index)
	return nil
}

func (p *Parameters) validateRules() error {
	if p.RulesVersion > LatestRules {
		return fmt.Errorf("rules_version %d is %w, which implements versions 1 to %d", p.RulesVersion, ErrUnsupported, LatestRules)
	}
	if p.RevealMode == RevealEscrow && p.RulesVersion < Rules2 {
		return fmt.Errorf("reveal_mode escrow requires rules_version %d, but rules_version is %d", Rules2, Rules1)
	}
	if p.StateLimitMiB != 0 {
		return p.requireRules3("state_limit_mib")
	}
	return nil
}

// requireRules3 returns an error that names field unless p has rules 3 or later.
func (p *Parameters) requireRules3(field string) error {
	if p.RulesVersion < Rules3 {
		return fmt.Errorf("%s requires rules_version %d, but rules_version is %d", field, Rules3, max(p.RulesVersion, Rules1))
	}
	return nil
}

// validateParameters checks parameters for a network with t's nodes.
func (t *Topology) validateParameters(parameters *Parameters) error {
	if parameters.RevealMode == RevealEscrow && len(t.Matchers) > MaxEscrowMatchers {
		return fmt.Errorf("reveal_mode escrow supports at most %d matchers, but the network has %d", MaxEscrowMatchers, len(t.Matchers))
	}
	return parameters.Validate()
}
