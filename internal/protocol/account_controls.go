package protocol

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// MaxBlockedAccounts bounds the accounts that one trader has blocked.
const MaxBlockedAccounts = 4096

// The operation kinds of account controls, which exist from rules 5 on.
const (
	// OperationSetAccountStatus sets Flag of Account to Enabled.
	OperationSetAccountStatus OperationKind = iota + 25
	// OperationSetHolder adds Account to the allowlist of the restricted Asset if Enabled is set, and removes it otherwise.
	OperationSetHolder
	// OperationForceTransfer moves Amount of the restricted Asset from the frozen Account to Destination. Reference is not empty.
	OperationForceTransfer
)

// The record kinds of account controls, which exist from rules 5 on.
const (
	// RecordAccountStatusChanged has AccountStatus.
	RecordAccountStatusChanged RecordKind = iota + 29
	// RecordHolderChanged has Holder. Both the account's owner and the asset's issuer get one, or one that is both gets one.
	RecordHolderChanged
)

// AccountFlag names one of the two independent flags of an AccountStatus.
type AccountFlag uint8

// The account flags. Each refuses the account's orders.
const (
	// AccountBlocked belongs to the account's owner.
	AccountBlocked AccountFlag = iota + 1
	// AccountFrozen belongs to RoleCompliance, and also refuses debits.
	AccountFrozen
)

var accountFlagNames = []string{AccountBlocked: "blocked", AccountFrozen: "frozen"}

func (f AccountFlag) String() string { return formatEnum(f, accountFlagNames) }

// AccountStatus holds the flags of one account.
type AccountStatus struct {
	Account         AccountID
	Blocked, Frozen bool
}

// Append appends the canonical bytes of s.
func (s *AccountStatus) Append(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendBool(appendUvarint(buffer, s.Account), s.Blocked), s.Frozen)
}

func readAccountStatus(decoder *codec.Decoder) AccountStatus {
	return AccountStatus{AccountID(decoder.Uvarint()), decoder.Bool(), decoder.Bool()}
}

// Holder is an entry of the allowlist of a restricted asset.
type Holder struct {
	Account AccountID
	Asset   AssetID
}

// CompareHolders orders by account, and then by asset.
func CompareHolders(a, b Holder) int {
	return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.Asset, b.Asset))
}

// Append appends the canonical bytes of h.
func (h *Holder) Append(buffer []byte) []byte {
	return appendUvarint(appendUvarint(buffer, h.Account), h.Asset)
}

// ReadHolder reads what Holder.Append wrote.
func ReadHolder(decoder *codec.Decoder) Holder {
	return Holder{AccountID(decoder.Uvarint()), AssetID(decoder.Uvarint32())}
}

// HolderChange is an addition to an allowlist, or a removal from one.
type HolderChange struct {
	Account AccountID
	Asset   AssetID
	Allowed bool
	// OwnAccount is set in the record of the account's owner.
	OwnAccount bool
}

// Append appends the canonical bytes of c.
func (c *HolderChange) Append(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendBool(appendUvarint(appendUvarint(buffer, c.Account), c.Asset), c.Allowed), c.OwnAccount)
}

func readHolderChange(decoder *codec.Decoder) HolderChange {
	return HolderChange{AccountID(decoder.Uvarint()), AssetID(decoder.Uvarint32()), decoder.Bool(), decoder.Bool()}
}

// AccountControls holds the flags and the allowlist entries of one trader's accounts. nil stands for none, also as a receiver.
// A value is immutable once the batch that created it has ended, so snapshots share it.
type AccountControls struct {
	// Statuses has the accounts with a flag, and is increasing. Holders is in the order of CompareHolders.
	Statuses []AccountStatus
	Holders  []Holder
	// statusesBatch and holdersBatch made the last copy of each list, and so may change it in place.
	statusesBatch, holdersBatch uint64
}

func (c *AccountControls) findStatus(account AccountID) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.Statuses, account, func(status AccountStatus, account AccountID) int { return cmp.Compare(status.Account, account) })
}

// GetStatus returns the flags of account.
func (c *AccountControls) GetStatus(account AccountID) AccountStatus {
	if c != nil {
		if index, isFound := c.findStatus(account); isFound {
			return c.Statuses[index]
		}
	}
	return AccountStatus{Account: account}
}

// HasFlag reports whether account is blocked or frozen.
func (c *AccountControls) HasFlag(account AccountID) bool {
	return c.GetStatus(account) != AccountStatus{Account: account}
}

// CountBlocked returns the number of blocked accounts.
func (c *AccountControls) CountBlocked() (count int) {
	for _, status := range c.copyOrEmpty().Statuses {
		if status.Blocked {
			count++
		}
	}
	return count
}

// IsHolder reports whether account is on the allowlist of asset.
func (c *AccountControls) IsHolder(account AccountID, asset AssetID) (isFound bool) {
	if c != nil {
		_, isFound = slices.BinarySearchFunc(c.Holders, Holder{account, asset}, CompareHolders)
	}
	return isFound
}

func (c *AccountControls) copyOrEmpty() AccountControls {
	if c == nil {
		return AccountControls{}
	}
	return *c
}

func (c *AccountControls) omitIfEmpty() *AccountControls {
	if len(c.Statuses)+len(c.Holders) == 0 {
		return nil
	}
	return c
}

// ApplyStatus returns the controls after status in batch. It invalidates c if an earlier call for that batch returned c.
func (c *AccountControls) ApplyStatus(batch uint64, status AccountStatus) *AccountControls {
	changed := c.copyOrEmpty()
	if changed.statusesBatch != batch {
		changed.Statuses, changed.statusesBatch = slices.Clone(changed.Statuses), batch
	}
	switch index, isFound := changed.findStatus(status.Account); {
	case isFound && (status.Blocked || status.Frozen):
		changed.Statuses[index] = status
	case isFound:
		changed.Statuses = slices.Delete(changed.Statuses, index, index+1)
	case status.Blocked || status.Frozen:
		changed.Statuses = slices.Insert(changed.Statuses, index, status)
	}
	return changed.omitIfEmpty()
}

// ApplyHolderChange is ApplyStatus for an allowlist entry.
func (c *AccountControls) ApplyHolderChange(batch uint64, change HolderChange) *AccountControls {
	changed, holder := c.copyOrEmpty(), Holder{change.Account, change.Asset}
	if changed.holdersBatch != batch {
		changed.Holders, changed.holdersBatch = slices.Clone(changed.Holders), batch
	}
	switch index, isFound := slices.BinarySearchFunc(changed.Holders, holder, CompareHolders); {
	case change.Allowed && !isFound:
		changed.Holders = slices.Insert(changed.Holders, index, holder)
	case !change.Allowed && isFound:
		changed.Holders = slices.Delete(changed.Holders, index, index+1)
	}
	return changed.omitIfEmpty()
}

// Append appends the canonical bytes of c, which is not nil.
func (c *AccountControls) Append(buffer []byte) []byte {
	return codec.AppendList(codec.AppendList(buffer, c.Statuses, (*AccountStatus).Append), c.Holders, (*Holder).Append)
}

// ReadAccountControls reads what AccountControls.Append wrote.
func ReadAccountControls(decoder *codec.Decoder) *AccountControls {
	controls := &AccountControls{Statuses: codec.ReadList(decoder, readAccountStatus), Holders: codec.ReadList(decoder, ReadHolder)}
	if controls.omitIfEmpty() == nil {
		decoder.Failf("the account controls are flagged but empty")
	}
	return controls
}
