package fix

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
)

// schema lists the body fields of a supported message. Any other field could be an instruction that the bridge does
// not implement, so it rejects the request.
type schema struct {
	// required are the fields without which no report can be addressed.
	required []quickfix.Tag
	optional []quickfix.Tag
}

var (
	commonTags = []quickfix.Tag{tag.Account, tag.Symbol, tag.Side, tag.TransactTime, tag.Text}
	orderTags  = slices.Concat(commonTags, []quickfix.Tag{tag.OrdType, tag.OrderQty, tag.Price, tag.TimeInForce, tag.ExpireTime, tag.HandlInst})

	schemas = map[enum.MsgType]*schema{
		enum.MsgType_ORDER_SINGLE: {[]quickfix.Tag{tag.ClOrdID, tag.Symbol, tag.Side}, orderTags},
		enum.MsgType_ORDER_CANCEL_REQUEST: {
			[]quickfix.Tag{tag.ClOrdID, tag.OrigClOrdID}, append([]quickfix.Tag{tag.OrderID, tag.OrderQty}, commonTags...),
		},
		enum.MsgType_ORDER_CANCEL_REPLACE_REQUEST: {
			[]quickfix.Tag{tag.ClOrdID, tag.OrigClOrdID}, append([]quickfix.Tag{tag.OrderID}, orderTags...),
		},
		enum.MsgType_ORDER_MASS_CANCEL_REQUEST: {[]quickfix.Tag{tag.ClOrdID, tag.MassCancelRequestType}, commonTags},
		enum.MsgType_ORDER_STATUS_REQUEST:      {[]quickfix.Tag{tag.ClOrdID}, append([]quickfix.Tag{tag.OrderID, tag.OrdStatusReqID}, commonTags...)},
		enum.MsgType_ORDER_MASS_STATUS_REQUEST: {[]quickfix.Tag{tag.MassStatusReqID, tag.MassStatusReqType}, commonTags},
		enum.MsgType_SECURITY_LIST_REQUEST: {
			[]quickfix.Tag{tag.SecurityReqID, tag.SecurityListRequestType}, []quickfix.Tag{tag.Symbol, tag.SubscriptionRequestType, tag.Text},
		},
	}

	// idempotentTypes need no duplicate detection.
	idempotentTypes = []enum.MsgType{
		enum.MsgType_ORDER_CANCEL_REQUEST, enum.MsgType_ORDER_STATUS_REQUEST, enum.MsgType_ORDER_MASS_STATUS_REQUEST, enum.MsgType_SECURITY_LIST_REQUEST,
	}

	// unsupportedHeaderTags route a message to another firm, or carry a body that the bridge does not read.
	unsupportedHeaderTags = []quickfix.Tag{tag.SecureData, tag.DeliverToCompID, tag.XmlData}

	// echoedEnums lists the FIX 4.4 values of the fields that a rejection repeats. Any other would make it invalid.
	echoedEnums = map[quickfix.Tag]string{tag.Side: "123456789ABCDEFG", tag.MassCancelRequestType: "1234567"}
)

// checkSyntax returns the session-level rejection of a message that is not valid FIX.
func (s *schema) checkSyntax(message *quickfix.Message) quickfix.MessageRejectError {
	for _, field := range s.required {
		if !message.Body.Has(field) {
			return quickfix.RequiredTagMissing(field)
		}
	}
	for _, field := range slices.Concat(s.required, s.optional) {
		value, missing := message.Body.GetString(field)
		switch values, isEchoed := echoedEnums[field]; {
		case missing != nil:
		case value == "":
			return quickfix.TagSpecifiedWithoutAValue(field)
		case !utf8.ValidString(value): // The journal's JSON would alter it.
			return quickfix.IncorrectDataFormatForValue(field)
		case isEchoed && (len(value) != 1 || !strings.Contains(values, value)):
			return quickfix.ValueIsIncorrect(field)
		}
	}
	return nil
}

// checkSupport fails if message has a field that the bridge would ignore.
func (s *schema) checkSupport(message *quickfix.Message) error {
	for _, field := range slices.Sorted(slices.Values(message.Body.Tags())) {
		if !slices.Contains(s.required, field) && !slices.Contains(s.optional, field) {
			return newUnsupportedFieldError(&message.Body.FieldMap, field)
		}
	}
	if index := slices.IndexFunc(unsupportedHeaderTags, message.Header.Has); index >= 0 {
		return newUnsupportedFieldError(&message.Header.FieldMap, unsupportedHeaderTags[index])
	}
	return nil
}

func newUnsupportedFieldError(section *quickfix.FieldMap, field quickfix.Tag) error {
	value, _ := section.GetString(field)
	return fmt.Errorf("tag %d with value %.32q is not supported in this message type", field, value)
}
