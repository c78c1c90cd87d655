package audit

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// rules1Movements finds the transfers of batches under rules 1, whose results have only each account's
// net change. It takes the operations from a replay of the inputs, and their outcomes from the results.
type rules1Movements struct {
	archive *Archive
	batches span
	// inputs is nil until it is needed.
	inputs *replay.Replay
	// bodies belongs to the last replayed batch.
	bodies map[protocol.EnvelopeIDPrefix][]byte
}

// deriveMovements returns an entry with the debits of the certified batch. The batches must increase.
func (r *rules1Movements) deriveMovements(certified *ledgerrpc.Entry, catalog *client.Catalog) (*ledgerrpc.Entry, error) {
	if err := r.replayThrough(certified.Certificate.Header); err != nil {
		return nil, fmt.Errorf("batch %d has rules 1, so its transfers must be recomputed from its inputs: %w", certified.Batch(), err)
	}
	derived := &ledgerrpc.Entry{Certificate: certified.Certificate}
	for _, slice := range certified.Slices {
		if err := protocol.VisitRecords(slice.Data, func(section *protocol.Section, record *protocol.Record) {
			if record.Kind != protocol.RecordOutcome {
				return
			}
			if debits := r.encodeDebits(&record.Outcome, catalog); debits != nil {
				derived.Slices = append(derived.Slices, ledgerrpc.Slice{Data: protocol.AppendSection(protocol.AppendSliceHeader(nil), section.Kind, section.ID, debits)})
			}
		}); err != nil {
			return nil, err
		}
	}
	return derived, nil
}

func (r *rules1Movements) replayThrough(certified protocol.ResultHeader) (err error) {
	if r.inputs == nil {
		if r.inputs, err = replay.OpenArchive(r.archive.Genesis, r.archive.newInputReader(), r.batches.snapshotBatch, r.batches.LastBatch); err != nil {
			return err
		}
		r.inputs.OnInput = r.recordBodies
	}
	for {
		switch result, err := r.inputs.ClearNextBatch(); {
		case err != nil || result.Header == certified:
			return err
		case result.Header.Batch == certified.Batch:
			return fmt.Errorf("the header is %+v, and the certified one is %+v", result.Header, certified)
		}
	}
}

func (r *rules1Movements) recordBodies(input *protocol.BatchInput) {
	r.bodies = map[protocol.EnvelopeIDPrefix][]byte{}
	for _, envelope := range input.Envelopes {
		r.bodies[protocol.EnvelopeIDPrefix(envelope.ID[:])] = slices.Clone(envelope.Body)
	}
}

// encodeDebits returns the movement records of the successful operations of outcome, or nil.
func (r *rules1Movements) encodeDebits(outcome *protocol.Outcome, catalog *client.Catalog) (records []byte) {
	operations, _ := protocol.DecodeBody(nil, r.bodies[outcome.IDPrefix]) // An outcome has results only if its body is valid.
	for i, code := range outcome.Results {
		if code != protocol.ResultOK {
			continue
		}
		operation := &operations[i]
		debit := protocol.Movement{Account: operation.Account, Counterparty: operation.Destination, Asset: operation.Asset, Amount: -operation.Amount}
		switch operation.Kind {
		case protocol.OperationTransfer:
			debit.Kind = protocol.MovementTransfer
		case protocol.OperationIssue:
			debit.Kind, debit.Account = protocol.MovementIssuance, catalog.Assets[debit.Asset].IssuerAccount
		case protocol.OperationRedeem:
			debit.Kind, debit.Counterparty = protocol.MovementRedemption, catalog.Assets[debit.Asset].IssuerAccount
		default:
			continue
		}
		records = debit.Append(append(records, byte(protocol.RecordMovement)))
	}
	return records
}
