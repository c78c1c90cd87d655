package state

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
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

// Clone returns a Validator that can run beside v.
func (v *Validator) Clone() *Validator { return &Validator{slices.Clip(v.issuerAccounts)} }

// Validate checks that the next batch makes no balance negative except an issuer's,
// and returns its ledgerrpc.NewExcerpt.
func (v *Validator) Validate(entry *ledgerrpc.Entry) (*ledgerrpc.Excerpt, error) {
	return ledgerrpc.NewExcerpt(entry, v.ValidateRecord)
}

// ValidateRecord is the check that Validate makes for each record.
func (v *Validator) ValidateRecord(section *protocol.Section, record *protocol.Record) error {
	if record.Kind == protocol.RecordPosting && record.Posting.Balance < 0 && !v.isIssuerPosting(&record.Posting) {
		return newOverdraftError(&record.Posting)
	}
	if record.Kind == protocol.RecordAssetRegistered && int(section.ID) == len(v.issuerAccounts) {
		v.issuerAccounts = append(v.issuerAccounts, record.Asset.IssuerAccount)
	}
	return nil
}

func (v *Validator) isIssuerPosting(posting *protocol.Posting) bool {
	return int(posting.Asset) < len(v.issuerAccounts) && v.issuerAccounts[posting.Asset] == posting.Account
}

func newOverdraftError(posting *protocol.Posting) error {
	return fmt.Errorf("posting %+v: balance is negative, and the account is not the asset's issuer", *posting)
}
