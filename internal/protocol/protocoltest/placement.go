package protocoltest

import (
	"fmt"

	"kiwara.example/kiwara/internal/protocol"
)

// NewLedgerMember returns the ledger node at index, for a protocol.ChangePlacement.
func NewLedgerMember(index int) protocol.Member {
	name := fmt.Sprint("ledger-", index)
	return protocol.Member{Name: name, Key: DeriveKey("ledger", index).PublicKey(), Address: name + ".example:7000"}
}
