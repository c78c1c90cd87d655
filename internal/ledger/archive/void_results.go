package archive

import (
	"fmt"

	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// CheckNoVoidResult returns an error if stores have the result that follows lastBatch, which network's recoveries void.
func CheckNoVoidResult(network *protocol.Network, stores *objectstore.Group, lastBatch uint64) error {
	// Only a network without those recoveries accepts that result.
	file := network.NetworkFile
	file.Confirmed = nil
	earlier, err := protocol.NewNetwork(file)
	if err != nil {
		return err
	}
	for _, amendment := range network.LiveAmendments() {
		if amendment.Change.Kind == protocol.ChangeRecovery && amendment.EffectiveBatch > lastBatch+1 {
			break
		}
		if err := earlier.AdoptFinalized(&amendment); err != nil {
			return err
		}
	}
	if _, err := NewReader(earlier, stores).ReadBatch(lastBatch + 1); storage.IsUnavailable(err) {
		return err
	} else if err == nil {
		return fmt.Errorf("the archive has the settled batch %d", lastBatch+1)
	}
	return nil
}
