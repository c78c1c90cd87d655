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
func (c *Config) authenticateLogon(m Message) error {
	if m.GetType() != enum.MsgType_LOGON {
		return fmt.Errorf("MsgType (35) is %.2q, expected A (Logon)", m.GetType())
	}
	if err := cmp.Or[error](checkBeginString(m), requireFields(m, tags{tag.SenderCompID, tag.TargetCompID}), c.checkCompIDs(m)); err != nil {
		return err
	}
	if c.Password == "" || subtle.ConstantTimeCompare([]byte(m.GetValue(tag.Password)), []byte(c.Password)) != 1 {
		return errors.New("field Password (554) is missing or wrong")
	}
	return nil
}

func checkBeginString(m Message) error {
	if value := m.GetValue(tag.BeginString); value != quickfix.BeginStringFIX44 {
		return fmt.Errorf("BeginString (8) is %.8q, expected %s", value, quickfix.BeginStringFIX44)
	}
	return nil
}

// checkCompIDs leaves a missing CompID to validateFields.
func (c *Config) checkCompIDs(m Message) rejection {
	for _, expected := range []Field{{tag.SenderCompID, c.TargetCompID}, {tag.TargetCompID, c.SenderCompID}} {
		if value := m.GetValue(expected.Tag); value != "" && value != expected.Value {
			return newRejection(enum.SessionRejectReason_COMPID_PROBLEM, expected.Tag,
				"CompID problem: field %d is %.32q, expected %q", expected.Tag, value, expected.Value)
		}
	}
	return nil
}

// checkSendingTime leaves a missing or malformed timestamp to validateFields.
func checkSendingTime(m Message, now time.Time) rejection {
	const reason = enum.SessionRejectReason_SENDINGTIME_ACCURACY_PROBLEM
	sendingTime, isValid := m.GetTime(tag.SendingTime)
	if !isValid {
		return nil
	}
	if skew := now.Sub(sendingTime).Abs(); skew > maxClockSkew {
		return newRejection(reason, tag.SendingTime, "SendingTime (52) differs from the acceptor's clock by %v, expected at most %v", skew, maxClockSkew)
	}
	if originalTime, _ := m.GetTime(tag.OrigSendingTime); m.HasFlag(tag.PossDupFlag) && originalTime.After(sendingTime) {
		return newRejection(reason, tag.OrigSendingTime, "OrigSendingTime (122) is %s, which is after SendingTime (52)", m.GetValue(tag.OrigSendingTime))
	}
	return nil
}

// validateFields checks the structure of m. The meaning of a request's body is left to the application.
func (c *Config) validateFields(m Message) rejection {
	if !messageTypePattern.MatchString(string(m.GetType())) {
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
	if sessionMessages[m.GetType()] != nil {
		return cmp.Or(validateSessionBody(m), validateRepetitions(m))
	}
	if m.GetType() == enum.MsgType_BUSINESS_MESSAGE_REJECT {
		return nil
	}
	if !slices.Contains(c.RequestTypes, m.GetType()) {
		return quickfix.UnsupportedMessageType()
	}
	return validateRepetitions(m)
}

func validateField(f Field) rejection {
	var expected string
	switch {
	case f.Tag < 1 || f.Tag > lastStandardTag && f.Tag < firstUserDefinedTag:
		return quickfix.InvalidTagNumber(f.Tag)
	case f.Value == "":
		return quickfix.TagSpecifiedWithoutAValue(f.Tag)
	case (slices.Contains(numberTags, f.Tag) || groupMembers[f.Tag] != nil) && parseNumber(f.Value) < 0:
		expected = fmt.Sprint("a number from 0 to ", math.MaxInt32)
	case slices.Contains(booleanTags, f.Tag) && f.Value != "Y" && f.Value != "N":
		expected = "Y or N"
	case slices.Contains(timestampTags, f.Tag) && new(quickfix.FIXUTCTimestamp).Read([]byte(f.Value)) != nil:
		expected = "a UTC timestamp"
	default:
		return nil
	}
	return newRejection(enum.SessionRejectReason_INCORRECT_DATA_FORMAT_FOR_VALUE, f.Tag, "field %d is %.32q, expected %s", f.Tag, f.Value, expected)
}

func validateSectionOrder(m Message) rejection {
	for i, f := range m[1:] {
		if previous := m[i].Tag; f.Tag.IsHeader() && !previous.IsHeader() || previous.IsTrailer() && !f.Tag.IsTrailer() || f.Tag == tag.CheckSum {
			return newRejection(enum.SessionRejectReason_TAG_SPECIFIED_OUT_OF_REQUIRED_ORDER, f.Tag,
				"field %d is out of order, expected header, body and trailer", f.Tag)
		}
	}
	return nil
}

func validateHeader(m Message) rejection {
	switch {
	case m.HasFlag(tag.PossDupFlag) && m.GetValue(tag.OrigSendingTime) == "" && m.GetType() != enum.MsgType_SEQUENCE_RESET:
		return quickfix.RequiredTagMissing(tag.OrigSendingTime)
	case m.GetValue(tag.DeliverToCompID) != "":
		return newRejection(enum.SessionRejectReason_COMPID_PROBLEM, tag.DeliverToCompID, "DeliverToCompID (128) is not supported")
	case m.GetValue(tag.SecureData) != "":
		return newRejection(enum.SessionRejectReason_DECRYPTION_PROBLEM, tag.SecureData, "SecureData (91) is not supported")
	}
	return requireFields(m, requiredHeaderTags)
}

func requireFields(m Message, required tags) rejection {
	for _, fieldTag := range required {
		if m.GetValue(fieldTag) == "" {
			return newRejection(enum.SessionRejectReason_REQUIRED_TAG_MISSING, fieldTag, "required field %d is missing", fieldTag)
		}
	}
	return nil
}

func validateSessionBody(m Message) rejection {
	body := sessionMessages[m.GetType()]
	for _, f := range m {
		isStandardBodyField := !f.Tag.IsHeader() && !f.Tag.IsTrailer() && f.Tag < firstUserDefinedTag
		if isStandardBodyField && !slices.Contains(body.required, f.Tag) && !slices.Contains(body.optional, f.Tag) {
			return newRejection(enum.SessionRejectReason_TAG_NOT_DEFINED_FOR_THIS_MESSAGE_TYPE, f.Tag,
				"field %d is not defined for MsgType %s", f.Tag, m.GetType())
		}
	}
	return requireFields(m, body.required)
}

// validateRepetitions checks that a tag repeats only in the instances of a group, and that each group's count is correct.
func validateRepetitions(m Message) (err rejection) {
	seenTags := make(tags, 0, usualFieldCount)
	for len(m) > 0 && err == nil {
		if slices.Contains(seenTags, m[0].Tag) {
			return newRepetitionRejection(m[0].Tag)
		}
		seenTags = append(seenTags, m[0].Tag)
		m, err = skipField(m)
	}
	return err
}

func newRepetitionRejection(fieldTag quickfix.Tag) rejection {
	return newRejection(enum.SessionRejectReason_TAG_APPEARS_MORE_THAN_ONCE, fieldTag, "field %d appears more than once", fieldTag)
}

// skipField removes the first of fields and, if that is the count of a group, the group's instances.
func skipField(fields []Field) (rest []Field, err rejection) {
	first, rest := fields[0], fields[1:]
	members, instanceCount := groupMembers[first.Tag], 0
	var instanceTags tags
	for len(rest) > 0 && slices.Contains(members, rest[0].Tag) {
		if rest[0].Tag == members[0] {
			instanceCount++
			instanceTags = instanceTags[:0]
		} else if instanceCount == 0 {
			return nil, newRejection(enum.SessionRejectReason_REPEATING_GROUP_FIELDS_OUT_OF_ORDER, rest[0].Tag,
				"group %d starts with field %d, expected %d", first.Tag, rest[0].Tag, members[0])
		}
		if slices.Contains(instanceTags, rest[0].Tag) {
			return nil, newRepetitionRejection(rest[0].Tag)
		}
		instanceTags = append(instanceTags, rest[0].Tag)
		if rest, err = skipField(rest); err != nil {
			return nil, err
		}
	}
	if members != nil && instanceCount != parseNumber(first.Value) {
		return nil, newRejection(enum.SessionRejectReason_INCORRECT_NUMINGROUP_COUNT_FOR_REPEATING_GROUP, first.Tag,
			"group %d has %d instances, expected %.32s", first.Tag, instanceCount, first.Value)
	}
	return rest, nil
}
