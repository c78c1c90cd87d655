package client

import "kiwara.example/kiwara/internal/protocol"

// AccountFlag names one of the two independent flags of an account.
type AccountFlag = protocol.AccountFlag

// The account flags. From the next batch, each closes the account's orders and refuses new ones.
const (
	// AccountBlocked is set by the account's owner.
	AccountBlocked = protocol.AccountBlocked
	// AccountFrozen is set by RoleCompliance, and also refuses debits.
	AccountFrozen = protocol.AccountFrozen
)

// The kinds of the records of account controls.
const (
	RecordAccountStatusChanged = protocol.RecordAccountStatusChanged
	RecordHolderChanged        = protocol.RecordHolderChanged
)

// AccountStatus holds the flags of one account.
type AccountStatus struct {
	Account         AccountID
	Blocked, Frozen bool
}

// HolderChange is an addition to the allowlist of a restricted asset, or a removal from it.
type HolderChange struct {
	Account AccountID
	Asset   AssetID
	Allowed bool
	// OwnAccount is false in the issuer's record of another trader's account.
	OwnAccount bool
}

// NewSetAccountStatus sets one flag of account.
func NewSetAccountStatus(account AccountID, flag AccountFlag, enabled bool) Operation {
	return Operation{Kind: protocol.OperationSetAccountStatus, Account: account, Flag: flag, Enabled: enabled}
}

// NewBlockAccount is the kill switch of one of the trader's accounts. It cancels the account's orders before this batch's
// auction, and refuses its orders from the next batch on, under any key. Under rules 5, the orders close before the next
// batch's auction instead. It is one operation, which no other key's use of the quota can refuse. It needs a full key.
func NewBlockAccount(account AccountID) []Operation {
	return []Operation{NewSetAccountStatus(account, AccountBlocked, true)}
}

// NewSetHolder adds account to the allowlist of the restricted asset, or removes it. Only the issuer may send it.
func NewSetHolder(asset AssetID, account AccountID, allowed bool) Operation {
	return Operation{Kind: protocol.OperationSetHolder, Asset: asset, Account: account, Enabled: allowed}
}

// NewForceTransfer moves amount units of a restricted asset from a frozen account to one on its allowlist. It needs
// RoleCompliance, and a reason of 1 to 48 bytes. Within NewProposal it runs at most once.
func NewForceTransfer(source, destination AccountID, asset AssetID, amount int64, reason string) Operation {
	return Operation{Kind: protocol.OperationForceTransfer, Account: source, Destination: destination, Asset: asset, Amount: amount, Reference: reason}
}
