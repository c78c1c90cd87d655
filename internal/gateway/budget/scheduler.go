// Package budget shares a gateway's time for queries and replays between its clients.
//
// A cost is the nominal CPU time, at the gateway and the ledger, of the rows and bytes
// that a job has handled. A session.Owner that has used up its share waits, and delays no other.
package budget

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/tokenbucket"
)

const (
	// An owner earns timeShare of the elapsed time, and can save burstCost.
	timeShare   = 0.2
	burstCost   = 100 * time.Millisecond
	maxDebtCost = 10 * time.Second
	// The estimates of the running jobs are bounded, which bounds their memory. A larger job runs alone.
	maxOwnerRunningCost = 10 * time.Millisecond
	maxOwnerRunningJobs = 32
	maxRunningCost      = 250 * time.Millisecond
	// outputPollInterval is the period at which a session that does not read is checked.
	outputPollInterval = 50 * time.Millisecond
)

// Job does some work for a session, and calls finish once with its cost, possibly before returning.
type Job func(finish func(cost time.Duration))

type waitingJob struct {
	start    Job
	estimate time.Duration
	isUrgent bool
}

// flow holds the waiting jobs of one session.
type flow struct {
	session *session.Session
	jobs    []waitingJob
	// finishTime is the virtual time at which jobs[0] would end if all flows ran concurrently.
	finishTime time.Duration
}

type owner struct {
	time  tokenbucket.Bucket
	flows map[*session.Session]*flow
	// ready holds the flows that do not wait for their clients to read, by increasing finishTime.
	ready []*flow
	// sourceFlowCounts holds the number of flows of each source.
	sourceFlowCounts map[session.Source]int
	virtualTime      time.Duration
	runningCount     int
	runningCost      time.Duration
	// isQueued is set while the owner is in Scheduler.queue, or a timer will put it there.
	isQueued bool
}

// Scheduler starts jobs in rotation between owners, and by fair queueing between the sources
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

func (s *Scheduler) addJob(client *session.Session, job waitingJob) {
	key := client.GetOwner()
	if s.owners[key] == nil {
		s.owners[key] = &owner{time: tokenbucket.NewTimeShare(timeShare, burstCost, maxDebtCost), flows: map[*session.Session]*flow{}, sourceFlowCounts: map[session.Source]int{}}
	}
	charged := s.owners[key]
	if waiting := charged.flows[client]; waiting != nil {
		waiting.jobs = append(waiting.jobs, job)
		return
	}
	charged.flows[client] = &flow{session: client, jobs: []waitingJob{job}}
	charged.sourceFlowCounts[client.Source]++
	charged.addReadyFlow(charged.flows[client])
	s.queueOwner(charged)
}

func (o *owner) addReadyFlow(added *flow) {
	added.finishTime = o.virtualTime + added.jobs[0].estimate*time.Duration(o.sourceFlowCounts[added.session.Source])
	if added.jobs[0].isUrgent {
		added.finishTime = 0
	}
	index, _ := slices.BinarySearchFunc(o.ready, added.finishTime+1, func(other *flow, time time.Duration) int {
		return cmp.Compare(other.finishTime, time)
	})
	o.ready = slices.Insert(o.ready, index, added)
}

func (o *owner) removeFlow(client *session.Session) {
	delete(o.flows, client)
	o.sourceFlowCounts[client.Source]--
	if o.sourceFlowCounts[client.Source] == 0 {
		delete(o.sourceFlowCounts, client.Source)
	}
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
	next := served.ready[0]
	if served.runningCount >= maxOwnerRunningJobs || served.runningCount > 0 && served.runningCost+next.jobs[0].estimate > maxOwnerRunningCost {
		return
	}
	served.ready[0], served.ready = nil, served.ready[1:]
	if next.session.IsClosed() || next.session.IsWritable() {
		s.startJob(served, next)
	} else {
		s.environment.After(outputPollInterval, func() {
			served.addReadyFlow(next)
			s.queueOwner(served)
		})
	}
	s.queueOwner(served)
}

func (s *Scheduler) startJob(charged *owner, source *flow) {
	job := source.jobs[0]
	source.jobs[0], source.jobs = waitingJob{}, source.jobs[1:]
	charged.virtualTime += job.estimate / time.Duration(len(charged.sourceFlowCounts))
	if len(source.jobs) > 0 {
		charged.addReadyFlow(source)
	} else {
		charged.removeFlow(source.session)
	}
	charged.runningCount++
	charged.runningCost, s.runningCost = charged.runningCost+job.estimate, s.runningCost+job.estimate
	job.start(func(cost time.Duration) {
		charged.runningCount--
		charged.runningCost, s.runningCost = charged.runningCost-job.estimate, s.runningCost-job.estimate
		charged.time.Charge(s.environment.Now(), int(cost))
		s.queueOwner(charged)
	})
}
