package fixsession

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
)

// maxClockSkew bounds the difference between SendingTime (52) and the local clock.
const maxClockSkew = 2 * time.Minute

type rejection = quickfix.MessageRejectError

func newRejection(reason enum.SessionRejectReason, fieldTag quickfix.Tag, format string, arguments ...any) rejection {
	return quickfix.NewMessageRejectError(fmt.Sprintf(format, arguments...), parseNumber(string(reason)), &fieldTag)
}

// authenticateLogon checks that m is a logon of the configured initiator.
func (c *Config) authenticateLogon(m message) error {
	if m.getType() != enum.MsgType_LOGON {
		return fmt.Errorf("MsgType (35) is %.2q, expected A (Logon)", m.getType())
	}
	if err := cmp.Or[error](checkBeginString(m), requireFields(m, tags{tag.SenderCompID, tag.TargetCompID}), c.checkCompIDs(m)); err != nil {
		return err
	}
	if c.Password == "" || subtle.ConstantTimeCompare([]byte(m.getValue(tag.Password)), []byte(c.Password)) != 1 {
		return errors.New("field Password (554) is missing or wrong")
	}
	return nil
}

func checkBeginString(m message) error {
	if value := m.getValue(tag.BeginString); value != quickfix.BeginStringFIX44 {
		return fmt.Errorf("BeginString (8) is %.8q, expected %s", value, quickfix.BeginStringFIX44)
	}
	return nil
}

// checkCompIDs leaves a missing CompID to validateFields.
func (c *Config) checkCompIDs(m message) rejection {
	for _, expected := range []field{{tag.SenderCompID, c.TargetCompID}, {tag.TargetCompID, c.SenderCompID}} {
		if value := m.getValue(expected.tag); value != "" && value != expected.value {
			return newRejection(enum.SessionRejectReason_COMPID_PROBLEM, expected.tag,
				"CompID problem: field %d is %.32q, expected %q", expected.tag, value, expected.value)
		}
	}
	return nil
}

// checkSendingTime leaves a missing or malformed timestamp to validateFields.
func checkSendingTime(m message, now time.Time) rejection {
	const reason = enum.SessionRejectReason_SENDINGTIME_ACCURACY_PROBLEM
	sendingTime, isValid := m.getTime(tag.SendingTime)
	if !isValid {
		return nil
	}
	if skew := now.Sub(sendingTime).Abs(); skew > maxClockSkew {
		return newRejection(reason, tag.SendingTime, "SendingTime (52) differs from the acceptor's clock by %v, expected at most %v", skew, maxClockSkew)
	}
	if originalTime, _ := m.getTime(tag.OrigSendingTime); m.hasFlag(tag.PossDupFlag) && originalTime.After(sendingTime) {
		return newRejection(reason, tag.OrigSendingTime, "OrigSendingTime (122) is %s, which is after SendingTime (52)", m.getValue(tag.OrigSendingTime))
	}
	return nil
}

// validateFields checks the structure of m. The meaning of a request's body is left to the application.
func (c *Config) validateFields(m message) rejection {
	if !messageTypePattern.MatchString(string(m.getType())) {
		return quickfix.InvalidMessageType()
	}
	for _, f := range m {
		if err := validateField(f); err != nil {
			return err
		}
	}
	if err := cmp.Or(validateSectionOrder(m), validateHeader(m)); err != nil {
		return err
	}
	if sessionMessages[m.getType()] != nil {
		return cmp.Or(validateSessionBody(m), validateRepetitions(m))
	}
	if !slices.Contains(c.RequestTypes, m.getType()) {
		return quickfix.UnsupportedMessageType()
	}
	return validateRepetitions(m)
}

func validateField(f field) rejection {
	var expected string
	switch {
	case f.tag < 1 || f.tag > lastStandardTag && f.tag < firstUserDefinedTag:
		return quickfix.InvalidTagNumber(f.tag)
	case f.value == "":
		return quickfix.TagSpecifiedWithoutAValue(f.tag)
	case (slices.Contains(numberTags, f.tag) || groupMembers[f.tag] != nil) && parseNumber(f.value) < 0:
		expected = fmt.Sprint("a number from 0 to ", math.MaxInt32)
	case slices.Contains(booleanTags, f.tag) && f.value != "Y" && f.value != "N":
		expected = "Y or N"
	case slices.Contains(timestampTags, f.tag) && new(quickfix.FIXUTCTimestamp).Read([]byte(f.value)) != nil:
		expected = "a UTC timestamp"
	default:
		return nil
	}
	return newRejection(enum.SessionRejectReason_INCORRECT_DATA_FORMAT_FOR_VALUE, f.tag, "field %d is %.32q, expected %s", f.tag, f.value, expected)
}

func validateSectionOrder(m message) rejection {
	for i, f := range m[1:] {
		if previous := m[i].tag; f.tag.IsHeader() && !previous.IsHeader() || previous.IsTrailer() && !f.tag.IsTrailer() || f.tag == tag.CheckSum {
			return newRejection(enum.SessionRejectReason_TAG_SPECIFIED_OUT_OF_REQUIRED_ORDER, f.tag,
				"field %d is out of order, expected header, body and trailer", f.tag)
		}
	}
	return nil
}

func validateHeader(m message) rejection {
	switch {
	case m.hasFlag(tag.PossDupFlag) && m.getValue(tag.OrigSendingTime) == "" && m.getType() != enum.MsgType_SEQUENCE_RESET:
		return quickfix.RequiredTagMissing(tag.OrigSendingTime)
	case m.getValue(tag.DeliverToCompID) != "":
		return newRejection(enum.SessionRejectReason_COMPID_PROBLEM, tag.DeliverToCompID, "DeliverToCompID (128) is not supported")
	case m.getValue(tag.SecureData) != "":
		return newRejection(enum.SessionRejectReason_DECRYPTION_PROBLEM, tag.SecureData, "SecureData (91) is not supported")
	}
	return requireFields(m, requiredHeaderTags)
}

func requireFields(m message, required tags) rejection {
	for _, fieldTag := range required {
		if m.getValue(fieldTag) == "" {
			return newRejection(enum.SessionRejectReason_REQUIRED_TAG_MISSING, fieldTag, "required field %d is missing", fieldTag)
		}
	}
	return nil
}

func validateSessionBody(m message) rejection {
	body := sessionMessages[m.getType()]
	for _, f := range m {
		isStandardBodyField := !f.tag.IsHeader() && !f.tag.IsTrailer() && f.tag < firstUserDefinedTag
		if isStandardBodyField && !slices.Contains(body.required, f.tag) && !slices.Contains(body.optional, f.tag) {
			return newRejection(enum.SessionRejectReason_TAG_NOT_DEFINED_FOR_THIS_MESSAGE_TYPE, f.tag,
				"field %d is not defined for MsgType %s", f.tag, m.getType())
		}
	}
	return requireFields(m, body.required)
}

// validateRepetitions checks that a tag repeats only in the instances of a group, and that each group's count is correct.
func validateRepetitions(m message) (err rejection) {
	isSeen := map[quickfix.Tag]bool{}
	for len(m) > 0 && err == nil {
		if isSeen[m[0].tag] {
			return newRejection(enum.SessionRejectReason_TAG_APPEARS_MORE_THAN_ONCE, m[0].tag, "field %d appears more than once", m[0].tag)
		}
		isSeen[m[0].tag] = true
		m, err = skipField(m)
	}
	return err
}

// skipField removes the first of fields and, if that is the count of a group, the group's instances.
func skipField(fields []field) (rest []field, err rejection) {
	first, rest := fields[0], fields[1:]
	members, instanceCount := groupMembers[first.tag], 0
	for len(rest) > 0 && slices.Contains(members, rest[0].tag) {
		if rest[0].tag == members[0] {
			instanceCount++
		} else if instanceCount == 0 {
			return nil, newRejection(enum.SessionRejectReason_REPEATING_GROUP_FIELDS_OUT_OF_ORDER, rest[0].tag,
				"group %d starts with field %d, expected %d", first.tag, rest[0].tag, members[0])
		}
		if rest, err = skipField(rest); err != nil {
			return nil, err
		}
	}
	if members != nil && instanceCount != parseNumber(first.value) {
		return nil, newRejection(enum.SessionRejectReason_INCORRECT_NUMINGROUP_COUNT_FOR_REPEATING_GROUP, first.tag,
			"group %d has %d instances, expected %.32s", first.tag, instanceCount, first.value)
	}
	return rest, nil
}
