package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// ProofCommand is `kiwara proof`.
type ProofCommand struct {
	Fill     proveFillCommand     `cmd:"" help:"Save the proof of a fill."`
	Transfer proveTransferCommand `cmd:"" help:"Save the proof of your transfers and other movements in one batch."`
	Balance  proveBalanceCommand  `cmd:"" help:"Save the proof of an account's balances at the latest certified snapshot."`
	Admin    proveAdminCommand    `cmd:"" help:"With a key of the administrator, which may be read-only: save the proof of one batch of 'kiwara admin log'."`
	Verify   verifyProofCommand   `cmd:"" help:"Check a saved proof against the matchers' keys, without a connection."`
}

// proofFlags serve the commands that save a proof.
type proofFlags struct {
	Output string `required:"" placeholder:"FILE" help:"Write the proof to this file, which must not exist."`
	traderFlags
}

func (f *proofFlags) saveProof(ctx context.Context, getProof func(context.Context, *session) (*client.Proof, error)) error {
	release, err := reserveFile(f.Output)
	if err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	defer release()
	return f.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		proof, err := getProof(ctx, s)
		if err != nil {
			return err
		}
		if err := os.WriteFile(f.Output, proof.Encoded, 0o600); err != nil {
			return err
		}
		return f.printProof(proof)
	})
}

func (f *proofFlags) saveRecords(ctx context.Context, batch uint64, isSelected func(*client.Record) bool) error {
	return f.saveProof(ctx, func(ctx context.Context, s *session) (*client.Proof, error) {
		return s.Client.ProveRecords(ctx, s.Trader, batch, isSelected)
	})
}

type proveFillCommand struct {
	ID string `arg:"" name:"fill-id" help:"As printed by 'kiwara fills'."`
	proofFlags
}

func (c *proveFillCommand) Run(ctx context.Context) error {
	batch, order, err := protocol.ParseFillID(c.ID, c.Trader)
	if err != nil {
		return err
	}
	return c.saveRecords(ctx, batch, func(record *client.Record) bool {
		return record.Kind == client.RecordFill && record.Fill.ClientOrderID == order
	})
}

type proveTransferCommand struct {
	Batch uint64 `arg:"" help:"The batch in which you sent or received it, as printed by 'kiwara statement'."`
	proofFlags
}

func (c *proveTransferCommand) Run(ctx context.Context) error {
	return c.saveRecords(ctx, c.Batch, func(record *client.Record) bool { return record.Kind == client.RecordMovement })
}

type proveBalanceCommand struct {
	Account    *client.AccountID `placeholder:"ID" help:"Default: your first account."`
	FirstBatch uint64            `placeholder:"N" help:"Wait, up to --timeout, for a snapshot that includes this batch."`
	proofFlags
}

func (c *proveBalanceCommand) Run(ctx context.Context) error {
	return c.saveProof(ctx, func(ctx context.Context, s *session) (*client.Proof, error) {
		account, err := s.ResolveAccount(ctx, c.Account)
		if err != nil {
			return nil, err
		}
		proof, err := s.Client.ProveBalances(ctx, s.Trader, account, c.FirstBatch)
		if parameters := s.Client.Network().ParametersAt(s.Client.SettledBatch()); errors.Is(err, context.DeadlineExceeded) {
			err = fmt.Errorf("%w; a snapshot is taken every %s, so repeat the command", err, time.Duration(parameters.SnapshotIntervalBatches)*parameters.BatchInterval())
		}
		return proof, err
	})
}

type verifyProofCommand struct {
	File       string   `arg:"" help:"The proof file."`
	Amendments []string `name:"amendment" placeholder:"FILE" help:"The amendments that the network file lacks, in order. Needed after a matcher's key was replaced."`
	networkFlags
}

func (c *verifyProofCommand) Run() error {
	network, err := client.ReadNetwork(c.Network)
	if err == nil {
		network, err = config.ApplyAmendmentFiles(network, c.Amendments)
	}
	if err != nil {
		return err
	}
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	encoded, err := io.ReadAll(io.LimitReader(file, kiwarav1.MaxServerFrameBytes+1))
	if err := errors.Join(err, protocol.CheckRange("the length of "+c.File, len(encoded), 1, kiwarav1.MaxServerFrameBytes)); err != nil {
		return err
	}
	proof, err := client.VerifyProof(network, encoded)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	return c.printProof(proof)
}

// printProof prints each record and balance that proof discloses. The network file has no catalog, so it uses IDs, ticks, lots and units.
func (f *outputFlags) printProof(proof *client.Proof) error {
	var batchTime any
	if proof.TimeMS != 0 {
		batchTime = batchrange.FormatTime(proof.TimeMS)
	}
	rows := newTable("batch", "time", "trader", "type", "details")
	addRow := func(kind any, details proofDetails) {
		var cell any = details
		if f.JSON {
			cell = newTable(details.names...).convertToObject(details.values)
		}
		rows.addRow(proof.Batch, batchTime, proof.Records.Trader, kind, cell)
	}
	for record := range proof.Records.All() {
		addRow(describeRecord(record))
	}
	for _, account := range proof.Accounts {
		addRow("account", proofDetails{[]string{"account"}, []any{account}})
	}
	for _, balance := range proof.Balances {
		addRow("balance", proofDetails{[]string{"account", "asset", "units"}, []any{balance.Account, balance.Asset, exactInteger(balance.Amount)}})
	}
	fmt.Fprintln(os.Stderr, "the proof is valid")
	return f.printTable(rows)
}

func describeRecord(record *client.Record) (kind any, details proofDetails) {
	switch fill, moved, posting, order := &record.Fill, &record.Movement, &record.Posting, &record.Order; record.Kind {
	case client.RecordFill:
		return record.Kind, proofDetails{
			[]string{"order", "account", "instrument", "side", "lots", "ticks", "fee_units"},
			[]any{orderID(fill.ClientOrderID), fill.Account, fill.Instrument, fill.Side, exactInteger(fill.Quantity), exactInteger(fill.Price), exactInteger(fill.Fee)},
		}
	case client.RecordOrderOpened:
		return record.Kind, proofDetails{
			[]string{"order", "account", "instrument", "side", "lots", "ticks"},
			[]any{orderID(order.ClientOrderID), order.Account, order.Instrument, order.Side, exactInteger(order.Quantity), exactInteger(order.Price)},
		}
	case client.RecordOrderRejected:
		rejection := &record.Rejection
		return record.Kind, proofDetails{[]string{"order", "operation", "result"}, []any{orderID(rejection.ClientOrderID), rejection.Operation, rejection.Code}}
	case client.RecordOrderClosed:
		closure := &record.Closure
		return record.Kind, proofDetails{[]string{"order", "reason", "lots"}, []any{orderID(closure.ClientOrderID), closure.Reason, exactInteger(closure.Remaining)}}
	case client.RecordKeyAdded, client.RecordKeyRevoked:
		return record.Kind, describeKey(&record.Key)
	case client.RecordLimitChanged:
		return record.Kind, proofDetails{[]string{"limit", "value"}, []any{record.Limit.Kind, record.Limit.Value}}
	case client.RecordMovement:
		return moved.Kind, proofDetails{
			[]string{"account", "counterparty", "asset", "units", "id", "reference"},
			[]any{moved.Account, moved.Counterparty, moved.Asset, exactInteger(moved.Amount), orderID(moved.ID), moved.Reference},
		}
	case client.RecordPosting:
		return record.Kind, proofDetails{
			[]string{"account", "asset", "change_units", "balance_units"},
			[]any{posting.Account, posting.Asset, exactInteger(posting.Delta), exactInteger(posting.Balance)},
		}
	case client.RecordAccountStatusChanged:
		status := &record.AccountStatus
		return record.Kind, proofDetails{[]string{"account", "blocked", "frozen"}, []any{status.Account, status.Blocked, status.Frozen}}
	case client.RecordHolderChanged:
		return record.Kind, proofDetails{[]string{"account", "asset", "allowed"}, []any{record.Holder.Account, record.Holder.Asset, record.Holder.Allowed}}
	case client.RecordAdminAction:
		action := &record.Action
		return record.Kind, proofDetails{[]string{"sender", "role", "result", "operation"}, []any{action.Sender, action.Role, action.Result, action.Operation.Describe()}}
	case client.RecordOrderIDUsed:
		return record.Kind, proofDetails{[]string{"order", "first_batch"}, []any{orderID(record.UsedID.ClientOrderID), record.UsedID.FirstBatch}}
	case client.RecordSessionOpened:
		session := &record.Session
		return record.Kind, proofDetails{[]string{"session", "generation", "request_count"}, []any{orderID(session.ID), session.Generation, session.RequestCount}}
	case client.RecordSessionRequest:
		request := &record.Request
		return record.Kind, proofDetails{
			[]string{"session", "request_count", "operation_count", "reference_hex"},
			[]any{orderID(request.SessionID), request.RequestCount, request.OperationCount, hex.EncodeToString([]byte(request.Reference))},
		}
	default:
		return record.Kind, proofDetails{}
	}
}

func describeKey(key *client.TraderKey) proofDetails {
	details := proofDetails{[]string{"key", "trade_only", "read_only"}, []any{key.Key, key.TradeOnly, key.ReadOnly}}
	if scope := key.Scope; scope != nil {
		details.names = append(details.names, "first_account", "last_account", "instruments", "max_order_value_units", "expiry_ms")
		details.values = append(details.values, scope.FirstAccount, scope.LastAccount, scope.Instruments, exactInteger(scope.MaxOrderValue), scope.ExpiryMS)
	}
	return details
}

// proofDetails holds the fields of one proven record or balance.
type proofDetails struct {
	names  []string
	values []any
}

// String quotes text, so that a reference cannot imitate a field.
func (d proofDetails) String() (text string) {
	for i, value := range d.values {
		if reference, isText := value.(string); isText {
			value = strconv.Quote(reference)
		}
		text += fmt.Sprintf("%s=%v ", d.names[i], value)
	}
	return text
}

// exactInteger is a string in JSON, like orderID.
type exactInteger int64

func (i exactInteger) String() string { return strconv.FormatInt(int64(i), 10) }
