package state

import (
	"errors"

	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/protocol"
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

// Validate checks that the slices of the next batch decode, and that they make
// no balance negative except an issuer's.
func (v *Validator) Validate(bundle *wire.Bundle) error {
	return visitBundle(bundle, func(_ int, id uint32, record *protocol.Record) error {
		if record.Kind == protocol.RecordAssetRegistered && int(id) == len(v.issuerAccounts) {
			v.issuerAccounts = append(v.issuerAccounts, record.Asset.IssuerAccount)
		}
		if record.Kind == protocol.RecordPosting && record.Posting.Balance < 0 && !v.isIssuerPosting(&record.Posting) {
			return errors.New("balance is negative, and the account is not the asset's issuer")
		}
		return nil
	})
}

func (v *Validator) isIssuerPosting(posting *protocol.Posting) bool {
	return int(posting.Asset) < len(v.issuerAccounts) && v.issuerAccounts[posting.Asset] == posting.Account
}
