package query

import (
	"cmp"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const signatureCost = 30 * time.Microsecond

// listOutcomes answers a ledgerrpc.QueryOutcomeList. The gateway may want an outcome hidden, so the scan
// takes no field of query that the signed list does not state.
func (s *Server) listOutcomes(query *ledgerrpc.Query) (ledgerrpc.Reply, error) {
	page, err := s.config.History.ScanHistory(&ledgerrpc.Query{
		Kind: query.Kind, Shard: query.Shard, ExtraShards: query.ExtraShards, Traders: []protocol.TraderID{query.Trader},
		FirstBatch: query.FirstBatch, Batch: query.Batch,
	})
	if err != nil {
		return page, err
	}
	list := protocol.OutcomeList{Trader: query.Trader, FirstBatch: query.FirstBatch, LastBatch: query.FirstBatch + page.ScannedCount - 1}
	for _, shard := range append([]int{query.Shard}, query.ExtraShards...) {
		list.Shards = append(list.Shards, uint16(shard))
	}
	for _, entry := range page.Entries {
		for _, slice := range entry.Slices {
			list.Nonces, err = appendNonces(list.Nonces, slice.Data)
			if err != nil {
				return ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable, Cost: page.Cost}, err
			}
		}
	}
	list.Sign(s.config.Network, s.config.Key)
	return ledgerrpc.Reply{ScannedCount: page.ScannedCount, Cost: page.Cost + signatureCost, Proof: list.Encode()}, nil
}

// appendNonces appends the nonce of each outcome in slice. Outcomes precede the other records of a section.
func appendNonces(nonces []uint64, slice []byte) ([]uint64, error) {
	var records protocol.RecordReader
	sections := protocol.NewSliceReader(slice)
	for records.Err() == nil && sections.Next() {
		for records.Reset(&sections.Section); records.Next() && records.Kind == protocol.RecordOutcome; {
			nonces = append(nonces, records.Outcome.Nonce)
		}
	}
	return nonces, cmp.Or(records.Err(), sections.Err())
}
