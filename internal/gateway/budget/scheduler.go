// Package budget shares a gateway's time for queries and replays between its clients.
//
// A cost is the nominal CPU time, at the gateway and the ledger, of the rows and bytes
// that a job has handled. A session.Owner that has used up its share waits, and delays no other.
package budget

import (
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
)

const (
	// An owner earns timeShare of the elapsed time, and can save burstCost.
	timeShare   = 0.2
	burstCost   = 100 * time.Millisecond
	maxDebtCost = 10 * time.Second
	// The estimates of the running jobs are bounded, which bounds their memory. A larger job runs alone.
	maxPartyRunningCost = 10 * time.Millisecond
	maxPartyRunningJobs = 32
	maxRunningCost      = 250 * time.Millisecond
	// An owner's parties together may run as much as maxOwnerRunningParties of them.
	maxOwnerRunningParties = 4
	// OutputPollInterval is the period at which a session that does not read is checked.
	OutputPollInterval = 50 * time.Millisecond
)

// Job does some work for a session, and calls finish once with its cost, possibly before returning.
type Job func(finish func(cost time.Duration))

// Scheduler starts jobs in rotation between owners, and by fair queueing between the parties
// of one owner and then between their sessions. One event loop must make all calls.
type Scheduler struct {
	environment node.Environment
	owners      map[*session.Owner]*owner
	queue       []*owner
	runningCost time.Duration
	isStarting  bool
}

// NewScheduler returns an idle Scheduler.
func NewScheduler(environment node.Environment) *Scheduler {
	return &Scheduler{environment: environment, owners: map[*session.Owner]*owner{}}
}

// SubmitJob starts job, possibly before returning, once client's owner has time left and
// client is writable or closed. The caller bounds the waiting jobs.
func (s *Scheduler) SubmitJob(client *session.Session, estimate time.Duration, job Job) {
	s.addJob(client, waitingJob{start: job, estimate: estimate})
}

// SubmitUrgentJob is SubmitJob for a job that goes before those of the owner's other sessions.
func (s *Scheduler) SubmitUrgentJob(client *session.Session, estimate time.Duration, job Job) {
	s.addJob(client, waitingJob{start: job, estimate: estimate, isUrgent: true})
}

// HasTime reports whether client's owner has time left, for work that is no job.
func (s *Scheduler) HasTime(client *session.Session) bool {
	return s.ensureOwner(client.GetOwner()).time.GetDelay(s.environment.Now()) <= 0
}

// ChargeCost charges client's owner for work that was no job.
func (s *Scheduler) ChargeCost(client *session.Session, cost time.Duration) {
	s.ensureOwner(client.GetOwner()).time.Charge(s.environment.Now(), int(cost))
}

func (s *Scheduler) ensureOwner(key *session.Owner) *owner {
	if s.owners[key] == nil {
		s.owners[key] = newOwner()
	}
	return s.owners[key]
}

func (s *Scheduler) addJob(client *session.Session, job waitingJob) {
	key := client.GetParty()
	charged := s.ensureOwner(key.Owner)
	sender := charged.getParty(s.environment.Now(), key)
	if waiting := sender.flows[client]; waiting != nil {
		waiting.jobs = append(waiting.jobs, job)
		return
	}
	sender.flows[client] = &flow{session: client, jobs: []waitingJob{job}}
	s.addReadyFlow(charged, sender, sender.flows[client])
}

func (s *Scheduler) addReadyFlow(charged *owner, sender *party, added *flow) {
	sender.addReadyFlow(added)
	charged.updateParty(sender)
	s.queueOwner(charged)
}

func (s *Scheduler) queueOwner(queued *owner) {
	if !queued.isQueued && len(queued.ready) > 0 {
		queued.isQueued, s.queue = true, append(s.queue, queued)
	}
	if s.isStarting {
		return
	}
	s.isStarting = true
	for len(s.queue) > 0 && s.runningCost < maxRunningCost {
		next := s.queue[0]
		s.queue = s.queue[1:]
		s.serveOwner(next)
	}
	s.isStarting = false
}

// serveOwner starts at most one job of served, which has just left the queue.
func (s *Scheduler) serveOwner(served *owner) {
	if delay := served.time.GetDelay(s.environment.Now()); delay > 0 {
		s.environment.Metrics().AddCounter("budget_waits", 1)
		s.environment.After(delay, func() {
			served.isQueued = false
			s.queueOwner(served)
		})
		return
	}
	served.isQueued = false
	if len(served.ready) == 0 {
		return
	}
	sender := served.ready[0]
	predictedCost := sender.predictCost()
	if !served.running.hasRoom(min(predictedCost, maxPartyRunningCost), maxOwnerRunningParties) {
		return
	}
	if next := sender.takeReadyFlow(); next.session.IsClosed() || next.session.IsWritable() {
		s.startJob(served, sender, sender.takeJob(next), predictedCost)
	} else {
		served.updateParty(sender)
		s.environment.After(OutputPollInterval, func() { s.addReadyFlow(served, sender, next) })
	}
	s.queueOwner(served)
}

func (s *Scheduler) startJob(charged *owner, sender *party, job waitingJob, predictedCost time.Duration) {
	// The owner pays part of the cost in advance, so that at its limit the jobs start one at a time, in fair order.
	// That part is also what a job takes of the owner's running limit, which leaves the other parties their room.
	advanceCost := min(predictedCost, maxPartyRunningCost)
	charged.time.Charge(s.environment.Now(), int(advanceCost))
	countJobs := func(count int) {
		sender.running.addJobs(count, predictedCost)
		charged.running.addJobs(count, advanceCost)
		s.runningCost += job.estimate * time.Duration(count)
		charged.updateParty(sender)
	}
	charged.virtualTime = max(charged.virtualTime, sender.chargedTime)
	countJobs(1)
	job.start(func(cost time.Duration) {
		sender.recordCost(cost - job.estimate)
		countJobs(-1)
		if cost > advanceCost {
			charged.time.Charge(s.environment.Now(), int(cost-advanceCost))
		} else {
			charged.time.Refund(s.environment.Now(), int(advanceCost-cost))
		}
		s.queueOwner(charged)
	})
}
