package protocol

import (
	"encoding/binary"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// MaxReferenceBytes bounds the reference of a movement, so that the operation fits one slot.
const MaxReferenceBytes = 48

// ValidateReference returns an error unless reference may accompany a movement.
func ValidateReference(reference string) error {
	if len(reference) > MaxReferenceBytes || !utf8.ValidString(reference) || strings.ContainsFunc(reference, unicode.IsControl) {
		return fmt.Errorf("reference is %.64q, expected at most %d bytes of UTF-8 without control characters", reference, MaxReferenceBytes)
	}
	return nil
}

func readReference(decoder *codec.Decoder) string {
	reference := string(decoder.Bytes(MaxReferenceBytes))
	if err := ValidateReference(reference); err != nil {
		decoder.Failf("%w", err)
	}
	return reference
}

// MovementKind says why units moved between two accounts outside an auction.
type MovementKind uint8

// The movement kinds.
const (
	MovementTransfer MovementKind = iota + 1
	MovementIssuance
	MovementRedemption
	// MovementPenalty is the paid part of a WithholdingCharge.
	MovementPenalty
)

var movementKindNames = []string{
	MovementTransfer: "transfer", MovementIssuance: "issuance", MovementRedemption: "redemption", MovementPenalty: "penalty",
}

func (k MovementKind) String() string { return formatEnum(k, movementKindNames) }

// Movement is the debit or the credit of a transfer, an issuance, a redemption or a penalty. The account's Posting
// includes it.
type Movement struct {
	Kind    MovementKind
	Account AccountID
	// Counterparty is the other account.
	Counterparty AccountID
	Asset        AssetID
	// Amount is negative for a debit.
	Amount int64
	// ID and Reference are the sender's Operation.MovementID and Operation.Reference.
	ID        uint64
	Reference string
}

// Append appends the canonical bytes of m.
func (m *Movement) Append(buffer []byte) []byte {
	buffer = appendUvarint(appendUvarint(append(buffer, byte(m.Kind)), m.Account), m.Counterparty)
	buffer = binary.AppendVarint(appendUvarint(buffer, m.Asset), m.Amount)
	return codec.AppendBytes(appendUvarint(buffer, m.ID), m.Reference)
}

func readMovement(decoder *codec.Decoder) Movement {
	return Movement{
		Kind:         readEnum[MovementKind](decoder, "movement kind", movementKindNames),
		Account:      AccountID(decoder.Uvarint()),
		Counterparty: AccountID(decoder.Uvarint()),
		Asset:        AssetID(decoder.Uvarint32()),
		Amount:       decoder.Varint(),
		ID:           decoder.Uvarint(),
		Reference:    readReference(decoder),
	}
}
