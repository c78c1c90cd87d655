package clientconn

import (
	"sync"

	"kiwara.example/kiwara/internal/crypto/signature"
)

// minOffloadedSignatures is the count at which signing takes longer than a change of threads.
const minOffloadedSignatures = 16

// timerSignatures collects the envelopes that a batch of timers seals. Most flushes have one or two, and a call of
// signature.SignBatch costs as much as several signatures.
var timerSignatures signingQueue

// signLater implements clientcore.Config.SignLater. It needs c.mutex.
func (c *Client) signLater(requests []signature.Request, done func([]signature.Signature)) bool {
	finish := func(signatures []signature.Signature) { c.runLocked(func() { done(signatures) }) }
	switch {
	case len(requests) >= minOffloadedSignatures:
		go func() { finish(signature.SignBatch(requests)) }()
	case c.isInTimer:
		timerSignatures.addJob(requests, finish)
	default:
		return false
	}
	return true
}

// signingQueue is safe for concurrent use.
type signingQueue struct {
	mutex    sync.Mutex
	requests []signature.Request
	jobs     []signingJob
}

type signingJob struct {
	requestCount int
	finish       func([]signature.Signature)
}

func (q *signingQueue) addJob(requests []signature.Request, finish func([]signature.Signature)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests, q.jobs = append(q.requests, requests...), append(q.jobs, signingJob{len(requests), finish})
}

// signJobs signs the jobs so far, and returns the tasks that finish them.
func (q *signingQueue) signJobs() []func() {
	q.mutex.Lock()
	requests, jobs := q.requests, q.jobs
	q.requests, q.jobs = nil, nil
	q.mutex.Unlock()
	if len(jobs) == 0 {
		return nil
	}
	signatures, tasks := signature.SignBatch(requests), make([]func(), len(jobs))
	for index, job := range jobs {
		signed := signatures[:job.requestCount]
		signatures, tasks[index] = signatures[job.requestCount:], func() { job.finish(signed) }
	}
	return tasks
}
