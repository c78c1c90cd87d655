package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/proof"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Proof is a verified statement of the matchers about one trader: some of its records in Batch, or the
// balances of some of its accounts after Batch. It discloses no other trader's records or balances.
type Proof struct {
	Batch uint64
	// TimeMS is the batch time in Unix milliseconds, and 0 in a proof of balances.
	TimeMS int64
	// Records always names the trader. It holds no record in a proof of balances.
	Records TraderRecords
	// Accounts have no other balance than those in Balances.
	Accounts []AccountID
	Balances []ProvenBalance
	// Encoded is the content of a proof file, and the input of VerifyProof.
	Encoded []byte
}

// ProvenBalance is a non-zero balance, reserved units included.
type ProvenBalance struct {
	Account AccountID
	Asset   AssetID
	Amount  int64
}

// VerifyProof checks an untrusted Proof.Encoded against the matchers' keys in network. It needs no connection.
func VerifyProof(network *Network, encoded []byte) (*Proof, error) {
	statement, err := proof.Verify(network, encoded)
	if err != nil {
		return nil, fmt.Errorf("the proof is invalid: %w", err)
	}
	verified := &Proof{Batch: statement.Batch, TimeMS: statement.TimeMS, Encoded: encoded}
	for _, section := range statement.Sections {
		if err := protocol.VisitRecords(append(protocol.AppendSliceHeader(nil), section.Encoded...), func(*protocol.Section, *protocol.Record) {}); err != nil {
			return nil, fmt.Errorf("the proof has a record of a later release: %w", err)
		}
		verified.Records = TraderRecords{TraderID(section.ID), append(verified.Records.Encoded, section.Records...)}
	}
	for _, account := range statement.Accounts {
		verified.Records.Trader, verified.Accounts = account.Owner, append(verified.Accounts, account.ID)
		for _, holding := range account.Holdings {
			verified.Balances = append(verified.Balances, ProvenBalance{account.ID, holding.Asset, holding.Amount})
		}
	}
	return verified, nil
}

// ProveRecords returns the proof of the records of trader in batch that isSelected accepts, such as a fill or a
// movement. It also discloses the trader's other records that the batch stored in the same sections.
func (c *Client) ProveRecords(ctx context.Context, trader TraderID, batch uint64, isSelected func(*Record) bool) (*Proof, error) {
	if _, err := c.limitToSettled(ctx, batch); err != nil {
		return nil, cmp.Or(c.CheckNotLost(batch), err)
	}
	history, err := c.readWholeBatches(ctx, HistoryQuery{Trader: trader, FirstBatch: batch, LastBatch: max(batch, 1)}, true)
	if err := cmp.Or(c.CheckNotLost(batch), err); err != nil {
		return nil, err
	}
	for _, settled := range history.Batches {
		sections, err := clientcore.VerifySettlement(c.Network(), settled)
		if err != nil {
			return nil, fmt.Errorf("the gateway's proof is invalid: %w", err)
		}
		sections = slices.DeleteFunc(sections, func(section proof.Section) bool {
			return TraderID(section.ID) != trader || !containsRecord(TraderRecords{trader, section.Records}, isSelected)
		})
		if settled.Batch == batch && len(sections) > 0 {
			return VerifyProof(c.Network(), proof.EncodeRecords(settled.Certificate, sections))
		}
	}
	return nil, &Error{Code: kiwarav1.ErrorCode_ERROR_CODE_NOT_FOUND, Message: fmt.Sprintf("trader %d has no such record in batch %d, as of batch %d", trader, batch, history.Batch)}
}

func containsRecord(records TraderRecords, isSelected func(*Record) bool) bool {
	for record := range records.All() {
		if isSelected(record) {
			return true
		}
	}
	return false
}

// ProveBalances returns the proof of every balance of account at the latest certified snapshot. It waits for one
// that holds the account and is not before firstBatch, which takes up to snapshot_interval_batches and a third.
// The proof also discloses up to 15 other accounts of trader.
func (c *Client) ProveBalances(ctx context.Context, trader TraderID, account AccountID, firstBatch uint64) (*Proof, error) {
	const pollInterval = 500 * time.Millisecond
	body := &kiwarav1.ClientMessage_GetBalanceProof{GetBalanceProof: &kiwarav1.GetBalanceProof{Trader: uint32(trader), Account: uint64(account), FirstBatch: firstBatch}}
	for {
		reply, err := clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetBalanceProof)
		if err := cmp.Or(c.CheckNotLost(firstBatch), err); err != nil {
			return nil, err
		}
		if len(reply.Proof) > 0 {
			verified, err := VerifyProof(c.Network(), reply.Proof)
			if err == nil && (verified.Batch < firstBatch || !slices.Contains(verified.Accounts, account)) {
				return nil, fmt.Errorf("the gateway proved accounts %v at batch %d, expected account %d from batch %d", verified.Accounts, verified.Batch, account, firstBatch)
			}
			return verified, err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("no certified snapshot from batch %d holds account %d yet: %w", firstBatch, account, ctx.Err())
		}
	}
}
