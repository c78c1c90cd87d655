package trading

import (
	"fmt"
	"strings"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// describeOperationFields returns the kind of o and its main fields. A trader's operation has symbols and decimals if catalog has
// its market or asset, and otherwise IDs and units. An administrative one reads as in `kiwara admin log`.
func describeOperationFields(catalog *client.Catalog, o *client.Operation) string {
	var fields string
	switch o.Kind {
	case protocol.OperationPlaceOrder, protocol.OperationPlaceUniqueOrder:
		fields = describeOrderFields(catalog, &o.Order)
	case protocol.OperationReplaceOrder:
		fields = fmt.Sprintf("target_id=%d %s", o.TargetOrderID, describeOrderFields(catalog, &o.Order))
	case protocol.OperationAmendOrder:
		fields = fmt.Sprintf("id=%d quantity=%s price=%s", o.TargetOrderID, o.Revision.Quantity, o.Revision.Price)
		if o.Revision.OpenQuantity.Mantissa != 0 {
			fields += fmt.Sprintf(" expected_open=%s", o.Revision.OpenQuantity)
		}
	case protocol.OperationCancelOrder:
		fields = fmt.Sprintf("id=%d", o.TargetOrderID)
	case protocol.OperationCancelAll:
		if o.FilterByAccount {
			fields = fmt.Sprintf("account=%d ", o.Account)
		}
		if o.FilterByInstrument {
			fields += describeMarketField(catalog, o.Instrument)
		}
	case protocol.OperationSetDeadManSwitch:
		fields = fmt.Sprintf("delay=%dms", o.TimeoutMS)
	case protocol.OperationTransfer:
		fields = fmt.Sprintf("from_account=%d to_account=%d %s", o.Account, o.Destination, describeMovementFields(catalog, o))
	case protocol.OperationIssue:
		fields = fmt.Sprintf("to_account=%d %s", o.Destination, describeMovementFields(catalog, o))
	case protocol.OperationRedeem:
		fields = fmt.Sprintf("from_account=%d %s", o.Account, describeMovementFields(catalog, o))
	case protocol.OperationSetHolder:
		fields = fmt.Sprintf("account=%d %s allowed=%t", o.Account, describeAssetField(catalog, o.Asset), o.Enabled)
	case protocol.OperationAddKey, protocol.OperationRevokeKey:
		fields = fmt.Sprintf("key=%s", o.Key)
	case protocol.OperationOpenSession, protocol.OperationSessionRequest:
		fields = fmt.Sprintf("session=%d generation=%d", o.SessionID, o.Generation)
	case protocol.OperationCreateAccount, protocol.OperationCancelKeyReplacement:
	default:
		return o.Describe()
	}
	return strings.TrimSpace(o.Kind.String() + " " + fields)
}

func describeOrderFields(catalog *client.Catalog, order *client.Order) string {
	fields := fmt.Sprintf("id=%d account=%d side=%s %s", order.ClientOrderID, order.Account, order.Side, describeMarketField(catalog, order.Instrument))
	if int(order.Instrument) >= len(catalog.Instruments) {
		return fmt.Sprintf("%s lots=%d ticks=%d", fields, order.Quantity, order.Price)
	}
	instrument := catalog.Instruments[order.Instrument]
	return fmt.Sprintf("%s quantity=%s price=%s", fields, instrument.FormatQuantity(order.Quantity), instrument.FormatPrice(order.Price))
}

func describeMovementFields(catalog *client.Catalog, o *client.Operation) string {
	amount := fmt.Sprintf(" units=%d", o.Amount)
	if int(o.Asset) < len(catalog.Assets) {
		amount = " amount=" + catalog.Assets[o.Asset].FormatAmount(o.Amount)
	}
	if o.MovementID == 0 {
		return describeAssetField(catalog, o.Asset) + amount
	}
	return fmt.Sprintf("%s%s id=%d", describeAssetField(catalog, o.Asset), amount, o.MovementID)
}

func describeMarketField(catalog *client.Catalog, id client.InstrumentID) string {
	if int(id) >= len(catalog.Instruments) {
		return fmt.Sprintf("instrument=%d", id)
	}
	return "market=" + catalog.Instruments[id].Symbol
}

func describeAssetField(catalog *client.Catalog, id client.AssetID) string {
	if int(id) >= len(catalog.Assets) {
		return fmt.Sprintf("asset=%d", id)
	}
	return "asset=" + catalog.Assets[id].Symbol
}
