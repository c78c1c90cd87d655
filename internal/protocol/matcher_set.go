package protocol

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"
)

// MatcherSet has bit i set if it holds the matcher at index i. Its text is a list such as "2,5", or "none".
type MatcherSet uint64

const emptyMatcherSetText = "none"

// Contains reports whether s holds the matcher at index.
func (s MatcherSet) Contains(index int) bool { return s&(1<<index) != 0 }

func (s MatcherSet) String() string {
	if s == 0 {
		return emptyMatcherSetText
	}
	var indexes []string
	for index := range MaxMatchers {
		if s.Contains(index) {
			indexes = append(indexes, strconv.Itoa(index))
		}
	}
	return strings.Join(indexes, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (s MatcherSet) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *MatcherSet) UnmarshalText(text []byte) error {
	*s = 0
	if string(text) == emptyMatcherSetText {
		return nil
	}
	for indexText := range strings.SplitSeq(string(text), ",") {
		index, err := strconv.Atoi(indexText)
		if err != nil || index < 0 || index >= MaxMatchers || s.Contains(index) {
			return fmt.Errorf("matchers are %.40q, expected distinct indexes such as 2,5, or %s", text, emptyMatcherSetText)
		}
		*s |= 1 << index
	}
	return nil
}

// validateStandbyLeaders keeps a quorum in rotation, which holds at least f + 1 correct leaders.
func (t *Topology) validateStandbyLeaders(parameters *Parameters) error {
	standby, maxCount := parameters.StandbyLeaders, (len(t.Matchers)-1)/3
	if bits.OnesCount64(uint64(standby)) > maxCount || bits.Len64(uint64(standby)) > len(t.Matchers) {
		return fmt.Errorf("standby_leaders is %s, expected at most %d matcher indexes below %d", standby, max(maxCount, 0), len(t.Matchers))
	}
	if standby != 0 && parameters.RulesVersion < Rules3 {
		return fmt.Errorf("standby_leaders requires rules_version %d, but rules_version is %d", Rules3, parameters.RulesVersion)
	}
	return nil
}
