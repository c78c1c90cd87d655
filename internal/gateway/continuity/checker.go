// Package continuity compares the cut that a connecting client has seen with the batch of that number on the gateway's chain.
//
// Nodes that are all restored from backups settle the later batch numbers again, and cannot notice that. Each such
// batch has a later time than before, so a client's batch and time show it. The client verifies the certificate that it then gets.
package continuity

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/budget"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/backoff"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// cachedBatchCount covers the clients that a failover or a short outage brings at once.
	cachedBatchCount = 1024
	// maxWait bounds how long a session waits for the ledger, which may need a store that does not answer. The check then continues beside it.
	maxWait = time.Second
	// readEstimate is the nominal CPU time of a read, at the gateway and the ledger.
	readEstimate = 200 * time.Microsecond
)

var readBackoff = backoff.Policy{Initial: 100 * time.Millisecond, Max: time.Minute}

// Ledger is the part of a ledgerclient.Feed and Reader that a Checker uses.
type Ledger interface {
	TakenBatch() uint64
	ReadBatchTime(batch uint64, client ledgerrpc.ClientID, done func(*ledgerrpc.Reply, error))
}

type batchTime struct {
	batch  uint64
	timeMS int64
}

// claim is the cut that one session has seen.
type claim struct {
	batchTime
	session *session.Session
}

// Checker fails each session whose cut contradicts the settled batch. One event loop must make all calls.
type Checker struct {
	environment node.Environment
	network     *protocol.Network
	ledger      Ledger
	scheduler   *budget.Scheduler
	// cache is direct-mapped by batch.
	cache [cachedBatchCount]batchTime
	// awaited holds the claims of batches that are not published yet.
	awaited []claim
	// last is the certificate of the last published batch.
	last protocol.ResultCertificate
}

// New returns a Checker without claims.
func New(environment node.Environment, network *protocol.Network, ledger Ledger, scheduler *budget.Scheduler) *Checker {
	return &Checker{environment: environment, network: network, ledger: ledger, scheduler: scheduler}
}

// CheckSession calls resume exactly once, when the later messages of client may be handled. That is at once
// if seen is not published yet: no stream or query of a client that has seen it shows a later batch before it.
func (c *Checker) CheckSession(client *session.Session, seen *kiwarav1.SeenCut, resume func()) {
	checked := claim{batchTime{seen.GetBatch(), seen.GetTimeMs()}, client}
	if checked.batch > c.ledger.TakenBatch() {
		c.awaited = append(c.awaited, checked)
		resume()
		return
	}
	if c.isSatisfied(checked) {
		resume()
		return
	}
	isResumed := false
	resumeOnce := func() {
		if !isResumed {
			isResumed = true
			resume()
		}
	}
	c.environment.After(maxWait, resumeOnce)
	c.readBatch(checked, 0, resumeOnce)
}

// isSatisfied reports whether checked needs no read. Clients learn of a batch that a recovery has skipped from its amendment.
func (c *Checker) isSatisfied(checked claim) bool {
	return checked.batch == 0 || checked.session.IsClosed() || c.cache[checked.batch%cachedBatchCount] == checked.batchTime || c.network.FindRecovery(checked.batch) != nil
}

// readBatch calls done once checked is decided.
func (c *Checker) readBatch(checked claim, retryCount int, done func()) {
	c.scheduler.SubmitJob(checked.session, readEstimate, func(finishJob func(time.Duration)) {
		if c.isSatisfied(checked) {
			finishJob(0)
			done()
			return
		}
		c.ledger.ReadBatchTime(checked.batch, ledgerrpc.AnonymousClient, func(reply *ledgerrpc.Reply, err error) {
			if err != nil {
				finishJob(readEstimate)
				c.environment.After(readBackoff.DrawDelay(retryCount, c.environment), func() { c.readBatch(checked, retryCount+1, done) })
				return
			}
			finishJob(readEstimate + reply.Cost)
			c.cache[checked.batch%cachedBatchCount] = batchTime{checked.batch, reply.TimeMS}
			c.failIfContradicted(checked, reply.TimeMS, reply.Proof)
			done()
		})
	})
}

func (c *Checker) failIfContradicted(checked claim, settledTimeMS int64, certificate []byte) {
	if c.isSatisfied(checked) {
		return
	}
	c.environment.Metrics().AddCounter("contradicted_sessions", 1)
	failure := session.NewError(kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST, "batch %d has time_ms %d, but the client has seen it with %d", checked.batch, settledTimeMS, checked.timeMS)
	failure.Certificate = certificate
	checked.session.Fail(failure)
}

// HandlePublication takes each published batch, before any query reads it. It returns an error if that does not follow the previous one,
// because this gateway has outlived a restore. Its sessions have not been checked against the new chain, and its caches are of the old one.
func (c *Checker) HandlePublication(certificate *protocol.ResultCertificate) error {
	header, previous := &certificate.Header, c.last
	c.last, c.cache[header.Batch%cachedBatchCount] = *certificate, batchTime{header.Batch, header.TimeMS}
	c.awaited = slices.DeleteFunc(c.awaited, func(checked claim) bool {
		switch {
		case checked.batch > header.Batch:
			return false
		case checked.batch < header.Batch:
			c.readBatch(checked, 0, func() {})
		case checked.timeMS != header.TimeMS:
			c.failIfContradicted(checked, header.TimeMS, certificate.Append(nil))
		}
		return true
	})
	isSuccessor := previous.Header.Batch != 0 && header.Batch == previous.Header.Batch+1 && c.network.FindRecovery(previous.Header.Batch) == nil
	if !isSuccessor || header.Previous == previous.Header.Digest(c.network) || previous.Verify(c.network) != nil || certificate.Verify(c.network) != nil {
		return nil
	}
	return fmt.Errorf("the certified batch %d does not follow the certified batch %d that this gateway has published: the other nodes were restored from backups, "+
		"and have settled those batch numbers again", header.Batch, previous.Header.Batch)
}

// RemoveClosedSessions must be called periodically.
func (c *Checker) RemoveClosedSessions() {
	c.awaited = slices.DeleteFunc(c.awaited, func(checked claim) bool { return checked.session.IsClosed() })
}
