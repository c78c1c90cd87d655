package protocol

import (
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"kiwara.example/kiwara/internal/protocol/codec"
)

const maxChangeBytes = 16 << 10

// Change is the content of a LiveAmendment. Its form is the same for every kind, so a release can
// verify, store and forward a change that it cannot apply.
type Change struct {
	Kind      ChangeKind        `json:"kind" jsonfile:"required"`
	Arguments map[string]string `json:"arguments,omitempty"`
}

// ChangeKind selects the meaning of a Change's arguments.
type ChangeKind string

// The kinds of change.
const (
	// ChangeParameters sets each parameter that an argument names.
	ChangeParameters ChangeKind = "parameters"
	// ChangeEscrowEpoch starts the setup of a new escrow epoch. It has no arguments.
	ChangeEscrowEpoch ChangeKind = "escrow-epoch"
	// ChangePlacement adds and revokes ledger nodes, and moves replicas between them.
	ChangePlacement ChangeKind = "placement"
	// ChangeMember replaces the key, name or address of a node, or adds a gateway. Its arguments are node, name, key, epoch and address.
	ChangeMember ChangeKind = "member"
	// ChangeTraderKey starts a KeyReplacement. Its arguments are trader and key.
	ChangeTraderKey ChangeKind = "trader-key"
	// ChangeRecovery restarts a stopped network. No block carries it: the operators also sign its confirmations.
	// Earlier amendments that are still pending take effect with it.
	ChangeRecovery ChangeKind = "recovery"
)

// changeAppliers has one function per kind, which validates the arguments and edits next, a
// shallow copy of the preceding period.
var changeAppliers = map[ChangeKind]func(topology *Topology, next *Period, arguments map[string]string) error{
	ChangeParameters:  applyParameters,
	ChangeEscrowEpoch: applyEscrowEpoch,
	ChangePlacement:   applyPlacement,
	ChangeMember:      applyMember,
	ChangeTraderKey:   applyTraderKey,
	ChangeRecovery:    applyRecovery,
}

// SetParameters returns the change that sets parameters, given as alternating JSON names and values.
func SetParameters(namesAndValues ...string) Change {
	change := Change{Kind: ChangeParameters, Arguments: map[string]string{}}
	for pair := range slices.Chunk(namesAndValues, 2) {
		change.Arguments[pair[0]] = pair[1]
	}
	return change
}

func (c Change) String() string {
	words := []string{string(c.Kind)}
	for _, name := range slices.Sorted(maps.Keys(c.Arguments)) {
		words = append(words, name+"="+c.Arguments[name])
	}
	return strings.Join(words, " ")
}

func (c Change) append(buffer []byte) []byte {
	return codec.AppendList(codec.AppendBytes(buffer, c.Kind), slices.Sorted(maps.Keys(c.Arguments)), func(name *string, buffer []byte) []byte {
		return codec.AppendBytes(codec.AppendBytes(buffer, *name), c.Arguments[*name])
	})
}

func readChange(decoder *codec.Decoder) Change {
	start, previousName := decoder.Offset(), ""
	change := Change{Kind: ChangeKind(decoder.Bytes(maxChangeBytes)), Arguments: map[string]string{}}
	for range decoder.Int(maxChangeBytes) {
		name := string(decoder.Bytes(maxChangeBytes))
		if name <= previousName || decoder.Offset()-start > maxChangeBytes {
			decoder.Failf("argument %.80q is out of order or beyond %d bytes", name, maxChangeBytes)
			break
		}
		change.Arguments[name], previousName = string(decoder.Bytes(maxChangeBytes)), name
	}
	return change
}

func (c Change) checkSize() error {
	return CheckRange("the size of change in bytes", len(c.append(nil)), 0, maxChangeBytes)
}

func (c Change) apply(topology *Topology, next *Period) error {
	applier, isKnown := changeAppliers[c.Kind]
	if !isKnown {
		return fmt.Errorf("kind %.80q is %w, expected one of %q", c.Kind, ErrUnsupported, slices.Sorted(maps.Keys(changeAppliers)))
	}
	return applier(topology, next, c.Arguments)
}

func applyEscrowEpoch(_ *Topology, next *Period, arguments map[string]string) error {
	if len(arguments) > 0 {
		return fmt.Errorf("kind %s takes no arguments, got %d", ChangeEscrowEpoch, len(arguments))
	}
	if next.Parameters.RevealMode != RevealEscrow {
		return fmt.Errorf("kind %s requires reveal_mode escrow, but it is %s in batch %d", ChangeEscrowEpoch, next.Parameters.RevealMode, next.FirstBatch)
	}
	next.startsEpochSetup = true
	return nil
}

func applyParameters(topology *Topology, next *Period, arguments map[string]string) error {
	if len(arguments) == 0 {
		return errors.New("arguments is empty, expected at least one parameter")
	}
	previous := next.Parameters
	var err error
	for _, name := range slices.Sorted(maps.Keys(arguments)) {
		err = errors.Join(err, next.Parameters.set(name, arguments[name]))
	}
	if next.Parameters.RulesVersion < previous.RulesVersion {
		return fmt.Errorf("rules_version is %d, but it cannot fall below the current %d", next.Parameters.RulesVersion, previous.RulesVersion)
	}
	if _, isSet := arguments["trader_quota_slots"]; isSet {
		err = errors.Join(err, next.Parameters.requireRules3("a change of trader_quota_slots"))
	}
	next.startsEpochSetup = next.Parameters.RevealMode == RevealEscrow && previous.RevealMode != RevealEscrow
	return errors.Join(err, topology.validateParameters(&next.Parameters))
}

// ListAmendableParameters returns the JSON names of the parameters that a LiveAmendment can change.
func ListAmendableParameters() (names []string) {
	for field := range reflect.TypeFor[Parameters]().Fields() {
		if field.Tag.Get("amendable") != "" {
			names = append(names, getJSONName(field))
		}
	}
	return names
}

func getJSONName(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
	return name
}

// set parses text into the amendable parameter whose JSON name is name.
func (p *Parameters) set(name, text string) error {
	amendable := ListAmendableParameters()
	for field, value := range reflect.ValueOf(p).Elem().Fields() {
		if getJSONName(field) != name {
			continue
		}
		if !slices.Contains(amendable, name) {
			return fmt.Errorf("parameter %s is fixed by the genesis; an amendment can change %s", name, strings.Join(amendable, ", "))
		}
		if enum, isEnum := reflect.TypeAssert[encoding.TextUnmarshaler](value.Addr()); isEnum {
			return enum.UnmarshalText([]byte(text))
		}
		if err := json.Unmarshal([]byte(text), value.Addr().Interface()); err != nil || fmt.Sprint(value) != text {
			return fmt.Errorf("%s is %.40q, expected a value of type %s", name, text, value.Kind())
		}
		return nil
	}
	return fmt.Errorf("parameter %.80q is %w; an amendment can change %s", name, ErrUnsupported, strings.Join(amendable, ", "))
}
