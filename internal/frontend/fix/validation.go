package fix

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/internal/frontend/fixsession"
)

// timeInForceValues are those of FIX 4.4.
const timeInForceValues = "01234567"

// schema lists the body fields of a supported message. Any other field could be an instruction that the bridge does
// not implement, so it rejects the request.
type schema struct {
	// required are the fields without which no report can be addressed.
	required []quickfix.Tag
	optional []quickfix.Tag
}

var (
	// partyTags only describe the parties. The bridge does not read them.
	partyTags = []quickfix.Tag{tag.NoPartyIDs, tag.PartyID, tag.PartyIDSource, tag.PartyRole, tag.NoPartySubIDs, tag.PartySubID, tag.PartySubIDType}
	// descriptiveTags describe the instrument that Symbol selects, the only venue, or the sender's regulatory status. The bridge does not read them.
	descriptiveTags = []quickfix.Tag{
		tag.SecurityID, tag.SecurityIDSource, tag.NoSecurityAltID, tag.SecurityAltID, tag.SecurityAltIDSource, tag.Product, tag.CFICode, tag.SecurityType,
		tag.SecurityExchange, tag.SecurityDesc, tag.Issuer, tag.ExDestination, tag.OrderCapacity, tag.Rule80A, tag.OrderRestrictions, tag.CustOrderCapacity,
		tag.AccountType, tag.AcctIDSource, tag.ComplianceID, tag.SolicitedFlag,
	}
	commonTags = slices.Concat([]quickfix.Tag{tag.Account, tag.Symbol, tag.Side, tag.TransactTime, tag.Text}, partyTags, descriptiveTags)
	orderTags  = slices.Concat(commonTags, []quickfix.Tag{
		tag.OrdType, tag.OrderQty, tag.CashOrderQty, tag.Price, tag.Currency, tag.TimeInForce, tag.ExpireTime, tag.HandlInst, tag.ExecInst,
	})
	quoteEntryTags = []quickfix.Tag{tag.Symbol, tag.BidPx, tag.OfferPx, tag.BidSize, tag.OfferSize, tag.ValidUntilTime, tag.Currency}
	quoteTags      = slices.Concat(partyTags, quoteEntryTags, []quickfix.Tag{
		tag.Account, tag.QuoteType, tag.QuoteResponseLevel, tag.NoQuoteSets, tag.QuoteSetID, tag.UnderlyingSymbol, tag.TotNoQuoteEntries,
		tag.LastFragment, tag.NoQuoteEntries, tag.QuoteEntryID, tag.TransactTime, tag.SecurityID, tag.SecurityIDSource,
	})

	schemas = map[enum.MsgType]*schema{
		enum.MsgType_ORDER_SINGLE: {[]quickfix.Tag{tag.ClOrdID, tag.Symbol, tag.Side}, orderTags},
		enum.MsgType_ORDER_CANCEL_REQUEST: {
			[]quickfix.Tag{tag.ClOrdID, tag.OrigClOrdID}, append([]quickfix.Tag{tag.OrderID, tag.OrderQty}, commonTags...),
		},
		enum.MsgType_ORDER_CANCEL_REPLACE_REQUEST: {
			[]quickfix.Tag{tag.ClOrdID, tag.OrigClOrdID}, append([]quickfix.Tag{tag.OrderID}, orderTags...),
		},
		enum.MsgType_ORDER_MASS_CANCEL_REQUEST: {[]quickfix.Tag{tag.ClOrdID, tag.MassCancelRequestType}, commonTags},
		enum.MsgType_MASS_QUOTE:                {[]quickfix.Tag{tag.QuoteID}, quoteTags},
		enum.MsgType_ORDER_STATUS_REQUEST:      {[]quickfix.Tag{tag.ClOrdID}, append([]quickfix.Tag{tag.OrderID, tag.OrdStatusReqID}, commonTags...)},
		enum.MsgType_ORDER_MASS_STATUS_REQUEST: {[]quickfix.Tag{tag.MassStatusReqID, tag.MassStatusReqType}, commonTags},
		enum.MsgType_SECURITY_LIST_REQUEST: {
			[]quickfix.Tag{tag.SecurityReqID, tag.SecurityListRequestType}, []quickfix.Tag{tag.Symbol, tag.SubscriptionRequestType, tag.TransactTime, tag.Text},
		},
	}

	queryTypes = []enum.MsgType{enum.MsgType_ORDER_STATUS_REQUEST, enum.MsgType_ORDER_MASS_STATUS_REQUEST, enum.MsgType_SECURITY_LIST_REQUEST}
	// idempotentTypes may be repeated, a cancel only for the same chain.
	idempotentTypes = append([]enum.MsgType{enum.MsgType_ORDER_CANCEL_REQUEST}, queryTypes...)

	// unsupportedHeaderTags route a message to another firm, or carry a body that the bridge does not read.
	unsupportedHeaderTags = []quickfix.Tag{tag.SecureData, tag.DeliverToCompID, tag.XmlData}

	// echoedEnums lists the FIX 4.4 values of the fields that a rejection repeats. Any other would make it invalid.
	echoedEnums = map[quickfix.Tag]string{tag.Side: "123456789ABCDEFG", tag.MassCancelRequestType: "1234567"}
)

// checkSyntax returns the session-level rejection of a message that is not valid FIX.
func (s *schema) checkSyntax(message fixsession.Message) quickfix.MessageRejectError {
	for _, field := range s.required {
		if message.GetValue(field) == "" {
			return quickfix.RequiredTagMissing(field)
		}
	}
	for _, field := range message {
		switch values, isEchoed := echoedEnums[field.Tag]; {
		case field.Value == "":
			return quickfix.TagSpecifiedWithoutAValue(field.Tag)
		case !utf8.ValidString(field.Value) && (s.hasField(field.Tag) || field.Tag.IsHeader()): // The journal's JSON would alter it.
			return quickfix.IncorrectDataFormatForValue(field.Tag)
		case isEchoed && (len(field.Value) != 1 || !strings.Contains(values, field.Value)):
			return quickfix.ValueIsIncorrect(field.Tag)
		}
	}
	return nil
}

func (s *schema) hasField(field quickfix.Tag) bool {
	return slices.Contains(s.required, field) || slices.Contains(s.optional, field)
}

// checkSupport fails if message has a field that the bridge would ignore.
func (s *schema) checkSupport(message fixsession.Message) error {
	// A mass request with such a filter would otherwise act on every order.
	if isMass := message.GetValue(tag.MassCancelRequestType)+message.GetValue(tag.MassStatusReqType) != ""; isMass && message.GetValue(tag.Symbol) == "" {
		for _, field := range message {
			if slices.Contains(descriptiveTags, field.Tag) {
				return fmt.Errorf("tag %d with value %.32q selects no orders, expected it only with Symbol (55)", field.Tag, field.Value)
			}
		}
	}
	for _, field := range message {
		isBody := !field.Tag.IsHeader() && !field.Tag.IsTrailer()
		if isBody && !s.hasField(field.Tag) || slices.Contains(unsupportedHeaderTags, field.Tag) {
			return fmt.Errorf("tag %d with value %.32q is not supported in this message type", field.Tag, field.Value)
		}
	}
	return nil
}
