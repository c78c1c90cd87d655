package rest

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/buger/jsonparser"

	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/protocol"
)

// operationKey is the field that selects a request type in a bundle.
const operationKey = "operation"

var bundledTypes = map[string]reflect.Type{
	protocol.OperationPlaceOrder.String():       reflect.TypeFor[trading.PlaceRequest](),
	protocol.OperationReplaceOrder.String():     reflect.TypeFor[trading.ReplaceRequest](),
	protocol.OperationCancelOrder.String():      reflect.TypeFor[trading.CancelRequest](),
	protocol.OperationCancelAll.String():        reflect.TypeFor[trading.CancelAllRequest](),
	protocol.OperationSetDeadManSwitch.String(): reflect.TypeFor[trading.DeadManSwitchRequest](),
	protocol.OperationTransfer.String():         reflect.TypeFor[trading.TransferRequest](),
}

// bundle holds the operations of one envelope.
type bundle []trading.Request

type bundleRequest struct {
	Operations bundle `json:"operations"`
}

func (b *bundle) decodeArray(v value) error {
	if !v.isArray {
		return fmt.Errorf("field %q is %.64q, expected an array of objects", v.name, v.text)
	}
	var elements [][]byte
	hasOnlyObjects := true
	_, err := jsonparser.ArrayEach([]byte(v.text), func(element []byte, kind jsonparser.ValueType, _ int, _ error) {
		elements, hasOnlyObjects = append(elements, element), hasOnlyObjects && kind == jsonparser.Object
	})
	if err != nil || !hasOnlyObjects {
		return fmt.Errorf("field %q is %.64s, expected an array of objects", v.name, v.text)
	}
	if err := protocol.CheckRange("the length of "+v.name, len(elements), 1, protocol.MaxBodyOperations); err != nil {
		return err
	}
	var values []value
	for i, element := range elements {
		values, err = appendMembers(values[:0], element)
		if err == nil {
			err = b.decodeElement(values)
		}
		if err != nil {
			return fmt.Errorf("%s[%d]: %w", v.name, i, err)
		}
	}
	return nil
}

func (b *bundle) decodeElement(values []value) error {
	kinds, values := splitValues(values, operationKey)
	if len(kinds) != 1 || bundledTypes[kinds[0].text] == nil {
		return fmt.Errorf("field %q is missing, repeated or invalid, expected one of %v", operationKey, slices.Sorted(maps.Keys(bundledTypes)))
	}
	request := reflect.New(bundledTypes[kinds[0].text]).Interface().(trading.Request)
	*b = append(*b, request)
	return decodeValues(values, request)
}
