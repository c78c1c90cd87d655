package client

import (
	"errors"

	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// SeenCut is the batch and the time of a certificate that a client has verified. The zero value is none.
type SeenCut = clientcore.SeenCut

// GetSeenCut returns what to store beside a cursor, and to pass as Config.SeenCut after a restart. Nodes that are all
// restored from backups settle the same batch numbers again, which a cursor alone does not show.
func (c *Client) GetSeenCut() SeenCut { return c.connection.GetSeenCut() }

// CheckNotLost returns an error that satisfies IsBatchLost if a disaster recovery has voided the settled batch.
// Call it with the last batch that a reader has seen, after the query that continues the read.
func (c *Client) CheckNotLost(batch uint64) error {
	if err := c.Network().CheckNotLost(batch); err != nil {
		return &Error{Code: kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST, Message: err.Error()}
	}
	return nil
}

// IsBatchLost reports whether err names a batch that a disaster recovery has voided, or that restored nodes have settled again.
// Discard what was read after the restored batch, and read the state again.
func IsBatchLost(err error) bool {
	failure, _ := errors.AsType[*Error](err)
	return failure.GetCode() == kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST
}

// skipLostBatches returns the first batch from batch on, in the direction of a read, that no recovery has skipped.
// Skipped batches have no records, and a cursor among them would look like one from before the disaster.
func skipLostBatches(network *Network, batch uint64, isNewestFirst bool) uint64 {
	for recovery := network.FindRecovery(batch); recovery != nil; recovery = network.FindRecovery(batch) {
		batch = recovery.ResumeBatch
		if isNewestFirst {
			batch = recovery.LastBatch
		}
	}
	return batch
}
