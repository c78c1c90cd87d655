package peers

import "kiwara.example/kiwara/internal/node"

// Kinds of the messages of package epoch.
const (
	// KindDealing carries the sender's escrow.Dealing. Unless it is certified, it asks for a signature.
	KindDealing = node.FirstMatcherKind + 48 + iota
	// KindDealingSignature carries an epoch.DealingSignature to the dealer.
	KindDealingSignature
	// KindMasterKeyRequest carries an epoch.KeyRequest.
	KindMasterKeyRequest
	// KindMasterKeys carries an epoch.KeyResponse.
	KindMasterKeys
)
