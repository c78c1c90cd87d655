package index

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
)

// deadlineRecorder is a connector, its only connection and that connection's transaction. Each statement changes one row.
type deadlineRecorder struct {
	driver.Connector
	statementCount int
	// unboundedStatements has those whose context has no deadline, and which a silent server would therefore block for good.
	unboundedStatements []string
}

func (r *deadlineRecorder) Connect(context.Context) (driver.Conn, error) { return r, nil }
func (r *deadlineRecorder) Prepare(string) (driver.Stmt, error)          { return nil, errors.ErrUnsupported }
func (r *deadlineRecorder) Begin() (driver.Tx, error)                    { return r, nil }
func (r *deadlineRecorder) Commit() error                                { return nil }
func (r *deadlineRecorder) Rollback() error                              { return nil }
func (r *deadlineRecorder) Close() error                                 { return nil }

func (r *deadlineRecorder) ExecContext(ctx context.Context, statement string, _ []driver.NamedValue) (driver.Result, error) {
	r.statementCount++
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		r.unboundedStatements = append(r.unboundedStatements, statement)
	}
	return driver.RowsAffected(1), nil
}

func TestTransactionTimeoutAppliesToEachStatement(t *testing.T) {
	recorder := &deadlineRecorder{}
	recorded := &database{DB: sql.OpenDB(recorder), dialect: postgres}
	defer recorded.Close()
	require.NoError(t, recorded.commitRows(t.Context(), 0, cursor{name: marketCursorName, batch: 1}))
	require.NotZero(t, recorder.statementCount)
	// A statement obeys only its own context, so that must have the deadline of the transaction.
	knownissue.ExpectFailure(t, 3401, func(t testing.TB) { require.Empty(t, recorder.unboundedStatements) })
}
