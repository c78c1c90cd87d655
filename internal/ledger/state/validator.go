package state

import (
	"fmt"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Validator checks batches before they are stored. It shares no memory with its
// State, so it can run ahead of Apply on another thread.
type Validator struct {
	// issuerAccounts is indexed by asset.
	issuerAccounts []protocol.AccountID
}

// NewValidator returns a Validator for the batches after s.Batch.
func (s *State) NewValidator() *Validator {
	validator := &Validator{}
	for _, asset := range s.assets {
		validator.issuerAccounts = append(validator.issuerAccounts, asset.IssuerAccount)
	}
	return validator
}

// Validate checks that the next batch makes no balance negative except an issuer's,
// and returns its ledgerrpc.NewExcerpt.
func (v *Validator) Validate(entry *ledgerrpc.Entry) (*ledgerrpc.Excerpt, error) {
	return ledgerrpc.NewExcerpt(entry, v.validateRecord)
}

func (v *Validator) validateRecord(section *protocol.Section, kind protocol.RecordKind, payload []byte) error {
	if kind == protocol.RecordPosting {
		return v.validatePosting(payload)
	}
	if kind == protocol.RecordAssetRegistered && int(section.ID) == len(v.issuerAccounts) {
		v.issuerAccounts = append(v.issuerAccounts, protocol.ReadAsset(codec.NewDecoder(payload)).IssuerAccount)
	}
	return nil
}

func (v *Validator) validatePosting(payload []byte) error {
	decoder := codec.NewDecoder(payload)
	if posting := protocol.ReadPosting(decoder); posting.Balance < 0 && !v.isIssuerPosting(&posting) {
		return fmt.Errorf("posting %+v: balance is negative, and the account is not the asset's issuer", posting)
	}
	return decoder.Finish()
}

func (v *Validator) isIssuerPosting(posting *protocol.Posting) bool {
	return int(posting.Asset) < len(v.issuerAccounts) && v.issuerAccounts[posting.Asset] == posting.Account
}
