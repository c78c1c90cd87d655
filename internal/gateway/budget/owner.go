package budget

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/tokenbucket"
)

// minPrunedPartyCount is the number of parties below which the idle ones are kept.
const minPrunedPartyCount = 64

// owner divides the time of one session.Owner between its parties, by self-clocked fair queueing of their charged
// costs. A trader has one party.
type owner struct {
	time    tokenbucket.Bucket
	parties map[session.Source]*party
	// keptPartyCount is the number of parties after the last pruning.
	keptPartyCount int
	// ready holds the parties that can start a job, by increasing finishTime.
	ready []*party
	// maxChargedTime is the highest chargedTime of any party.
	virtualTime, maxChargedTime time.Duration
	running                     runningJobs
	// isQueued is set while the owner is in Scheduler.queue, or a timer will put it there.
	isQueued bool
}

func newOwner() *owner {
	return &owner{time: tokenbucket.NewTimeShare(timeShare, burstCost, maxDebtCost), parties: map[session.Source]*party{}}
}

// getParty adds the party of key if it is missing.
func (o *owner) getParty(now time.Duration, key session.Party) *party {
	if len(o.ready) == 0 && o.running.count == 0 && o.time.GetDelay(now) <= 0 {
		// The earlier costs have been repaid, and delay nobody any more.
		o.virtualTime = max(o.virtualTime, o.maxChargedTime)
	}
	if len(o.parties) >= max(2*o.keptPartyCount, minPrunedPartyCount) {
		maps.DeleteFunc(o.parties, func(_ session.Source, idle *party) bool {
			return len(idle.flows) == 0 && idle.running.count == 0 && idle.chargedTime <= o.virtualTime
		})
		o.keptPartyCount = len(o.parties)
	}
	if o.parties[key.Source] == nil {
		o.parties[key.Source] = &party{flows: map[*session.Session]*flow{}, isAnonymous: key.IsAnonymous}
	}
	return o.parties[key.Source]
}

// updateParty follows every change of changed, and gives it its position in o.ready.
func (o *owner) updateParty(changed *party) {
	o.maxChargedTime = max(o.maxChargedTime, changed.chargedTime)
	if changed.isQueued {
		index := o.findIndex(changed.finishTime)
		index += slices.Index(o.ready[index:], changed)
		o.ready = slices.Delete(o.ready, index, index+1)
	} else {
		changed.chargedTime = max(changed.chargedTime, o.virtualTime)
	}
	changed.isQueued = len(changed.ready) > 0 && changed.running.hasRoom(changed.predictCost(), 1)
	if changed.isQueued {
		changed.finishTime = changed.chargedTime + changed.ready[0].jobs[0].estimate
		o.ready = slices.Insert(o.ready, o.findIndex(changed.finishTime+1), changed)
	}
}

// findIndex returns the first index in o.ready that has at least finishTime.
func (o *owner) findIndex(finishTime time.Duration) int {
	index, _ := slices.BinarySearchFunc(o.ready, finishTime, func(other *party, time time.Duration) int {
		return cmp.Compare(other.finishTime, time)
	})
	return index
}
