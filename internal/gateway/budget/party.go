package budget

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
)

// errorDecayDivisor is the inverse of the part of party.estimateError that each finished job forgets.
const errorDecayDivisor = 8

type waitingJob struct {
	start    Job
	estimate time.Duration
	isUrgent bool
}

// flow holds the waiting jobs of one session.
type flow struct {
	session *session.Session
	jobs    []waitingJob
	// finishTime is the party's virtual time at which jobs[0] would end if all flows ran concurrently.
	finishTime time.Duration
}

// runningJobs sums the jobs that have started and not finished.
type runningJobs struct {
	count int
	cost  time.Duration
}

// hasRoom reports whether a job of cost fits the limits of partyCount parties. A larger job runs alone.
func (r *runningJobs) hasRoom(cost time.Duration, partyCount int) bool {
	return r.count == 0 || r.count < maxPartyRunningJobs*partyCount && r.cost+cost <= maxPartyRunningCost*time.Duration(partyCount)
}

func (r *runningJobs) addJobs(count int, cost time.Duration) {
	r.count += count
	r.cost += cost * time.Duration(count)
}

// party orders the sessions of one session.Party by fair queueing.
type party struct {
	flows map[*session.Session]*flow
	// ready holds the flows that do not wait for their clients to read, by increasing finishTime.
	ready       []*flow
	virtualTime time.Duration
	running     runningJobs
	// estimateError is the most by which recent jobs have cost more than their estimates. It stays 0 for a
	// trader, whose debt delays nobody else.
	estimateError time.Duration
	isAnonymous   bool

	// chargedTime is the owner's virtual time up to which the party has been served. A job adds its
	// estimate when it starts, and the difference to its cost when it finishes.
	chargedTime time.Duration
	// While isQueued is set, the party is in owner.ready, and its next job ends at finishTime.
	isQueued   bool
	finishTime time.Duration
}

func (p *party) addReadyFlow(added *flow) {
	added.finishTime = p.virtualTime + added.jobs[0].estimate*time.Duration(len(p.flows))
	if added.jobs[0].isUrgent {
		added.finishTime = 0
	}
	index, _ := slices.BinarySearchFunc(p.ready, added.finishTime+1, func(other *flow, time time.Duration) int {
		return cmp.Compare(other.finishTime, time)
	})
	p.ready = slices.Insert(p.ready, index, added)
}

// predictCost returns the expected cost of the next ready job. The error counts only as far as it makes a job run alone.
func (p *party) predictCost() time.Duration {
	return p.ready[0].jobs[0].estimate + min(p.estimateError, maxPartyRunningCost)
}

// recordCost takes what a job has cost beyond its estimate, which may be negative.
func (p *party) recordCost(excessCost time.Duration) {
	p.chargedTime += excessCost
	if p.isAnonymous {
		p.estimateError = max(excessCost, p.estimateError-p.estimateError/errorDecayDivisor)
	}
}

func (p *party) takeReadyFlow() *flow {
	next := p.ready[0]
	p.ready[0], p.ready = nil, p.ready[1:]
	return next
}

// takeJob removes the first job of source, which is the result of takeReadyFlow.
func (p *party) takeJob(source *flow) waitingJob {
	job := source.jobs[0]
	source.jobs[0], source.jobs = waitingJob{}, source.jobs[1:]
	p.virtualTime += job.estimate
	p.chargedTime += job.estimate
	if len(source.jobs) > 0 {
		p.addReadyFlow(source)
	} else {
		delete(p.flows, source.session)
	}
	return job
}
