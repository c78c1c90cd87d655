package fix

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
)

// statusExecID is the ExecID that FIX prescribes for a status report.
const statusExecID = "0"

// answerQuery adds the reports that answer a request without an effect, from the settled state in the journal.
func (t *translator) answerQuery(messageType enum.MsgType) error {
	scope, err := t.parseScope()
	switch {
	case err != nil:
	case messageType == enum.MsgType_ORDER_STATUS_REQUEST:
		err = t.reportOrderStatus()
	case messageType == enum.MsgType_ORDER_MASS_STATUS_REQUEST:
		err = t.reportMassStatus(scope)
	default:
		err = t.reportSecurities(scope)
	}
	return err
}

// addStatusReport describes o, or an unknown order if o is nil.
func (t *translator) addStatusReport(o *order, extra fields) {
	r := newExecutionReport(o, enum.ExecType_ORDER_STATUS, statusExecID, t.entry.TimeMS)
	r.Fields = fields{}
	if o == nil {
		r.Fields = t.describeUnknownOrder()
		r.Fields[tag.OrdRejReason], r.Fields[tag.Text] = string(enum.OrdRejReason_UNKNOWN_ORDER), t.state.describeMissingOrders()
	}
	maps.Copy(r.Fields, extra)
	t.entry.Reports = append(t.entry.Reports, r)
}

func (t *translator) reportOrderStatus() error {
	current := t.findNamedChain(t.getField(tag.ClOrdID))
	if current != nil {
		if err := t.checkTarget(current); err != nil {
			return err
		}
	}
	t.addStatusReport(current, fields{tag.OrdStatusReqID: t.getField(tag.OrdStatusReqID)})
	return nil
}

func (t *translator) reportMassStatus(scope orderScope) error {
	if err := t.checkMassRequestType("MassStatusReqType", tag.MassStatusReqType); err != nil {
		return err
	}
	orders := t.state.listActiveOrders(scope)
	extra := fields{tag.MassStatusReqID: t.getField(tag.MassStatusReqID), tag.TotNumReports: fmt.Sprint(len(orders))}
	if len(orders) == 0 {
		orders = []*order{nil}
	}
	for i, o := range orders {
		extra[tag.LastRptRequested] = formatFlag(i == len(orders)-1)
		t.addStatusReport(o, extra)
	}
	return nil
}

func (t *translator) reportSecurities(scope orderScope) error {
	instruments, expectedType := t.catalog.Instruments, enum.SecurityListRequestType_ALL_SECURITIES
	if scope.instrument != nil {
		instruments, expectedType = []*client.Instrument{scope.instrument}, enum.SecurityListRequestType_SYMBOL
	}
	if value := t.getField(tag.SecurityListRequestType); value != string(expectedType) {
		return fmt.Errorf("SecurityListRequestType (559) is %.32q, expected 0 with Symbol (55) or 4 without it", value)
	}
	if value := t.getField(tag.SubscriptionRequestType); value != "" && value != string(enum.SubscriptionRequestType_SNAPSHOT) {
		return fmt.Errorf("SubscriptionRequestType (263) is %.32q, expected 0 (snapshot)", value)
	}
	// An initiator without a data dictionary rejects a group of several instances.
	fragments := slices.Collect(slices.Chunk(instruments, 1))
	if len(fragments) == 0 {
		fragments = append(fragments, nil)
	}
	for i, fragment := range fragments {
		r := &report{Type: enum.MsgType_SECURITY_LIST, Fields: fields{
			tag.SecurityReqID: t.getField(tag.SecurityReqID), tag.SecurityResponseID: fmt.Sprintf("%d-%d-%d", t.entry.TimeMS, t.state.NextTargetSequence, i),
			tag.SecurityRequestResult: string(enum.SecurityRequestResult_VALID_REQUEST),
			tag.TotNoRelatedSym:       fmt.Sprint(len(instruments)), tag.LastFragment: formatFlag(i == len(fragments)-1),
		}}
		for _, instrument := range fragment {
			r.Securities = append(r.Securities, fields{
				tag.Symbol: instrument.Symbol, tag.Currency: t.catalog.Assets[instrument.Quote].Symbol, tag.RoundLot: instrument.FormatQuantity(1),
				tag.Text: fmt.Sprintf("tick_size:%s,fee_ppm:%d,halted:%t", instrument.FormatPrice(instrument.PriceStep), instrument.FeeRatePPM, instrument.Halted || instrument.Delisted),
			})
		}
		t.entry.Reports = append(t.entry.Reports, r)
	}
	return nil
}

func formatFlag(value bool) string { return string(quickfix.FIXBoolean(value).Write()) }
