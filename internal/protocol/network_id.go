package protocol

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
)

// originalFields lists, in order, the JSON fields that each object of a genesis had in release
// 0.2.0. It never changes.
var originalFields = map[reflect.Type]string{
	reflect.TypeFor[Genesis](): "version name parameters matchers ledgers gateways administrator fee_account withholding_fee_asset " +
		"assets? instruments? traders? allocations?",
	reflect.TypeFor[Parameters](): "test_network batch_interval_ms reveal_window_ms view_timeout_ms max_unsettled_batches max_expiry_batches " +
		"snapshot_interval_batches shard_count replica_count gateway_batch_envelopes gateway_reveal_bytes trader_quota_slots " +
		"max_open_orders_per_trader free_withholding_incidents withholding_window_batches withholding_fee_per_slot",
	reflect.TypeFor[Member]():        "name key epoch? address? client_address?",
	reflect.TypeFor[Asset]():         "symbol decimals issuer_account",
	reflect.TypeFor[Instrument]():    "symbol base quote lot_units tick_units fee_rate_ppm",
	reflect.TypeFor[GenesisTrader](): "key account_count",
	reflect.TypeFor[Allocation]():    "first_account account_count account_stride first_asset asset_count amount",
}

// computeNetworkID hashes the canonical JSON of genesis and a newline. That JSON is compact. An
// object has its originalFields, and then all other fields in the order of their names. Those, and
// the original ones with a question mark, are left out if they are zero or empty. So neither the
// formatting of a file nor a new or moved struct field changes the ID.
func computeNetworkID(genesis *Genesis) (Hash, error) {
	tag, hasher := computeTag(Hash{}, "genesis"), sha256.New()
	hasher.Write(tag[:])
	encoder := canonicalEncoder{output: bufio.NewWriter(hasher), fields: map[reflect.Type][]canonicalField{}}
	encoder.writeValue(reflect.ValueOf(*genesis))
	encoder.writeText("\n")
	err := cmp.Or(encoder.err, encoder.output.Flush())
	return Hash(hasher.Sum(nil)), err
}

type canonicalField struct {
	name       string
	index      []int
	rank       int
	isOptional bool
}

func listCanonicalFields(structType reflect.Type) (fields []canonicalField) {
	original := strings.Fields(originalFields[structType])
	for _, field := range reflect.VisibleFields(structType) {
		if name := getJSONName(field); name != "" {
			rank := max(slices.Index(original, name), slices.Index(original, name+"?"))
			if rank < 0 {
				rank = len(original)
			}
			fields = append(fields, canonicalField{name, field.Index, rank, !slices.Contains(original, name)})
		}
	}
	slices.SortFunc(fields, func(a, b canonicalField) int { return cmp.Or(a.rank-b.rank, cmp.Compare(a.name, b.name)) })
	return fields
}

type canonicalEncoder struct {
	output *bufio.Writer
	fields map[reflect.Type][]canonicalField
	err    error
}

func (e *canonicalEncoder) writeText(text string) {
	_, _ = e.output.WriteString(text) // Flush returns the error.
}

func (e *canonicalEncoder) writeValue(value reflect.Value) {
	switch value.Kind() {
	case reflect.Struct:
		e.writeObject(value)
	case reflect.Slice:
		e.writeText("[")
		for i := range value.Len() {
			if i > 0 {
				e.writeText(",")
			}
			e.writeValue(value.Index(i))
		}
		e.writeText("]")
	default:
		text, err := json.Marshal(value.Interface())
		e.writeText(string(text))
		e.err = cmp.Or(e.err, err)
	}
}

func (e *canonicalEncoder) writeObject(object reflect.Value) {
	if e.fields[object.Type()] == nil {
		e.fields[object.Type()] = listCanonicalFields(object.Type())
	}
	e.writeText("{")
	separator := ""
	for _, field := range e.fields[object.Type()] {
		value := object.FieldByIndex(field.index)
		if field.isOptional && (value.IsZero() || (value.Kind() == reflect.Slice || value.Kind() == reflect.Map) && value.Len() == 0) {
			continue
		}
		e.writeText(separator + `"` + field.name + `":`)
		e.writeValue(value)
		separator = ","
	}
	e.writeText("}")
}
