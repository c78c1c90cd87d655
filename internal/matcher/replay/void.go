package replay

import (
	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

// CheckNoVoidBatch returns an error if the results or the inputs in stores show a settled batch after lastBatch that network's recoveries void.
func CheckNoVoidBatch(network *protocol.Network, stores *objectstore.Group, lastBatch uint64) error {
	if err := resultarchive.CheckNoVoidResult(network, stores, lastBatch); err != nil {
		return err
	}
	return inputarchive.Reader{Network: network, Stores: stores}.CheckNoOtherRecovery(lastBatch)
}
