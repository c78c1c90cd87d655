package fixsession

import (
	"regexp"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
)

// FIX 4.4 defines the tags from 1 to lastStandardTag.
const (
	lastStandardTag     = 956
	firstUserDefinedTag = 5000
)

type tags = []quickfix.Tag

var (
	// messageTypePattern matches the message types of FIX 4.4. Those that start with U are user-defined.
	messageTypePattern = regexp.MustCompile(`^([0-9A-HJ-NP-Za-z]|A[A-Z]|B[A-H]|U.+)$`)

	// sessionMessages lists the body fields of each session-level message.
	sessionMessages = map[enum.MsgType]*struct{ required, optional tags }{
		enum.MsgType_HEARTBEAT:      {nil, tags{tag.TestReqID}},
		enum.MsgType_TEST_REQUEST:   {tags{tag.TestReqID}, nil},
		enum.MsgType_RESEND_REQUEST: {tags{tag.BeginSeqNo, tag.EndSeqNo}, nil},
		enum.MsgType_SEQUENCE_RESET: {tags{tag.NewSeqNo}, tags{tag.GapFillFlag}},
		enum.MsgType_LOGOUT:         {nil, tags{tag.Text, tag.EncodedTextLen, tag.EncodedText}},
		enum.MsgType_REJECT: {tags{tag.RefSeqNum}, tags{
			tag.RefTagID, tag.RefMsgType, tag.SessionRejectReason, tag.Text, tag.EncodedTextLen, tag.EncodedText,
		}},
		enum.MsgType_LOGON: {tags{tag.EncryptMethod, tag.HeartBtInt}, tags{
			tag.RawDataLength, tag.RawData, tag.ResetSeqNumFlag, tag.NextExpectedMsgSeqNum, tag.MaxMessageSize,
			tag.NoMsgTypes, tag.RefMsgType, tag.MsgDirection, tag.TestMessageIndicator, tag.Username, tag.Password,
		}},
	}

	requiredHeaderTags = tags{tag.SenderCompID, tag.TargetCompID, tag.MsgSeqNum, tag.SendingTime}

	// replyRouteTags maps the sub IDs and the like of a message to those of its reply.
	replyRouteTags = map[quickfix.Tag]quickfix.Tag{
		tag.SenderSubID: tag.TargetSubID, tag.SenderLocationID: tag.TargetLocationID, tag.TargetSubID: tag.SenderSubID, tag.TargetLocationID: tag.SenderLocationID,
		tag.OnBehalfOfCompID: tag.DeliverToCompID, tag.OnBehalfOfSubID: tag.DeliverToSubID, tag.OnBehalfOfLocationID: tag.DeliverToLocationID,
	}

	timestampTags = tags{tag.SendingTime, tag.OrigSendingTime}
	booleanTags   = tags{tag.PossDupFlag, tag.PossResend, tag.GapFillFlag, tag.ResetSeqNumFlag, tag.TestMessageIndicator}
	numberTags    = tags{
		tag.MsgSeqNum, tag.BeginSeqNo, tag.EndSeqNo, tag.NewSeqNo, tag.RefSeqNum, tag.NextExpectedMsgSeqNum,
		tag.LastMsgSeqNumProcessed, tag.EncryptMethod, tag.HeartBtInt, tag.MaxMessageSize,
	}

	// groupMembers maps the count field of each repeating group in the header, a logon or a request to the
	// group's members. The first member starts an instance.
	groupMembers = map[quickfix.Tag]tags{
		tag.NoHops:              {tag.HopCompID, tag.HopSendingTime, tag.HopRefID},
		tag.NoMsgTypes:          {tag.RefMsgType, tag.MsgDirection},
		tag.NoPartyIDs:          {tag.PartyID, tag.PartyIDSource, tag.PartyRole, tag.NoPartySubIDs},
		tag.NoPartySubIDs:       {tag.PartySubID, tag.PartySubIDType},
		tag.NoAllocs:            {tag.AllocAccount, tag.AllocAcctIDSource, tag.AllocSettlCurrency, tag.IndividualAllocID, tag.NoNestedPartyIDs, tag.AllocQty},
		tag.NoNestedPartyIDs:    {tag.NestedPartyID, tag.NestedPartyIDSource, tag.NestedPartyRole, tag.NoNestedPartySubIDs},
		tag.NoNestedPartySubIDs: {tag.NestedPartySubID, tag.NestedPartySubIDType},
		tag.NoTradingSessions:   {tag.TradingSessionID, tag.TradingSessionSubID},
		tag.NoSecurityAltID:     {tag.SecurityAltID, tag.SecurityAltIDSource},
		tag.NoEvents:            {tag.EventType, tag.EventDate, tag.EventPx, tag.EventText},
		tag.NoQuoteSets:         {tag.QuoteSetID, tag.UnderlyingSymbol, tag.QuoteSetValidUntilTime, tag.TotNoQuoteEntries, tag.LastFragment, tag.NoQuoteEntries},
		tag.NoQuoteEntries: {
			tag.QuoteEntryID, tag.Symbol, tag.SecurityID, tag.SecurityIDSource, tag.BidPx, tag.OfferPx, tag.BidSize, tag.OfferSize,
			tag.ValidUntilTime, tag.TransactTime, tag.OrdType, tag.Currency,
		},
		tag.NoMDEntryTypes: {tag.MDEntryType},
		tag.NoRelatedSym:   {tag.Symbol, tag.SecurityID, tag.SecurityIDSource, tag.SecurityExchange, tag.SecurityType},
		tag.NoStipulations: {tag.StipulationType, tag.StipulationValue},
	}

	// dataLengthTags maps each field whose value may contain the delimiter to the field that gives its length.
	dataLengthTags = map[quickfix.Tag]quickfix.Tag{
		89: 93, 91: 90, 96: 95, 213: 212, 349: 348, 351: 350, 353: 352, 355: 354,
		357: 356, 359: 358, 361: 360, 363: 362, 365: 364, 446: 445, 619: 618, 622: 621,
	}
)
