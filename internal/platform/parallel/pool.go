package parallel

import (
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Priority orders the loops that share the process's workers. A free worker joins the oldest loop of the highest priority.
type Priority uint8

// The priorities.
const (
	Low Priority = iota
	High
)

func envInt(name string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return d
}

var (
	maxSpin  = time.Duration(envInt("SPIN", 0)) * time.Microsecond
	flip     = envInt("FLIP", 0)
	direct   = envInt("DIRECT", 0)
	migrate  = envInt("MIGRATE", 0)
	sliceUS  = envInt("SLICE", 0)
)

// EnableSpinning is experimental.
func EnableSpinning() {
	if direct > 0 {
		pool.cpus = newCPUTable()
	}
	if sliceUS > 0 {
		setSlice(time.Duration(sliceUS) * time.Microsecond)
	}
}

// loop is one call of Priority.Run.
type loop struct {
	priority Priority
	run      func(index int)
	count    int64
	// nextIndex may exceed count.
	nextIndex, unfinishedCount atomic.Int64

	// pool.mutex guards these fields. vacancyCount is the number of further workers that may join.
	vacancyCount  int
	blockedCaller *runner
}

func (l *loop) countVacancies() int { return min(l.vacancyCount, int(max(0, l.count-l.nextIndex.Load()))) }

// runNext runs an iteration, if one is unclaimed.
func (l *loop) runNext() (hasRun bool) {
	index := l.nextIndex.Add(1) - 1
	if index >= l.count {
		return false
	}
	l.run(int(index))
	l.unfinishedCount.Add(-1)
	return true
}

type runner struct {
	cpu    int
	thread threadParker
	wake   chan struct{}
}

type workerPool struct {
	version atomic.Uint64
	cpus    *cpuTable

	mutex sync.Mutex
	loops []*loop
	parked []*runner
	activeCount, idleCount, maxActiveCount int
}

var pool workerPool

func spinUntil(isDone func() bool) bool {
	for start := time.Now(); !isDone(); {
		if time.Since(start) >= maxSpin {
			return false
		}
	}
	return true
}

// Run is as the function of that name.
func (p Priority) Run(count, workerCount int, run func(index int)) {
	if count == 0 {
		return
	}
	if flip == 1 {
		p = 1 - p
	}
	l := &loop{priority: p, run: run, count: int64(count), vacancyCount: max(0, min(count, workerCount)-1)}
	l.unfinishedCount.Store(l.count)
	caller := &runner{}
	pool.addLoop(l, caller)
	for l.runNext() {
	}
	spinUntil(func() bool { return l.unfinishedCount.Load() == 0 })
	pool.removeLoop(l, caller)
}

func (p *workerPool) occupy(r *runner, cpu int) {
	p.activeCount++
	if r.cpu = cpu; p.cpus != nil {
		p.cpus.counts[cpu]++
	}
}

func (p *workerPool) vacate(r *runner) {
	p.activeCount--
	if p.cpus != nil {
		p.cpus.counts[r.cpu]--
	}
}

func (p *workerPool) getCPU() int {
	if p.cpus == nil {
		return 0
	}
	return getCPU()
}

func (p *workerPool) addLoop(l *loop, caller *runner) {
	maxActiveCount, cpu := CountWorkers(), p.getCPU()
	p.mutex.Lock()
	index := len(p.loops)
	for index > 0 && p.loops[index-1].priority < l.priority {
		index--
	}
	p.loops = slices.Insert(p.loops, index, l)
	mustMove := false
	if p.cpus != nil && migrate > 0 && p.cpus.counts[cpu] > 0 && p.activeCount < maxActiveCount {
		cpu, mustMove = p.cpus.findFree(), true
	}
	p.occupy(caller, cpu)
	p.maxActiveCount = maxActiveCount
	p.version.Add(1)
	var buffer [8]*runner
	woken := p.assignWorkers(buffer[:0])
	p.mutex.Unlock()
	p.wakeRunners(woken)
	if mustMove {
		p.cpus.moveTo(cpu)
	}
}

func (p *workerPool) removeLoop(l *loop, caller *runner) {
	p.mutex.Lock()
	p.loops = slices.DeleteFunc(p.loops, func(other *loop) bool { return other == l })
	p.vacate(caller)
	mustWait := l.unfinishedCount.Load() > 0
	if mustWait {
		l.blockedCaller = caller
		p.preparePark(caller)
	}
	var buffer [8]*runner
	woken := p.assignWorkers(buffer[:0])
	p.mutex.Unlock()
	p.wakeRunners(woken)
	if mustWait {
		p.park(caller)
	}
}

func (p *workerPool) preparePark(r *runner) {
	if p.cpus != nil {
		r.thread.prepare()
	} else if r.wake == nil {
		r.wake = make(chan struct{}, 1)
	}
}

func (p *workerPool) park(r *runner) {
	if r.wake == nil {
		r.thread.park(p.cpus)
	} else {
		<-r.wake
	}
}

func (p *workerPool) wakeRunners(runners []*runner) {
	for _, r := range runners {
		if r.wake == nil {
			r.thread.unpark(r.cpu)
		} else {
			r.wake <- struct{}{}
		}
	}
}

func (p *workerPool) assignWorkers(woken []*runner) []*runner {
	vacancyCount := 0
	for _, l := range p.loops {
		vacancyCount += l.countVacancies()
	}
	for p.idleCount < vacancyCount && p.activeCount < p.maxActiveCount {
		p.idleCount++
		cpu := 0
		if p.cpus != nil {
			cpu = p.cpus.findFree()
		}
		if last := len(p.parked) - 1; last >= 0 {
			woken, p.parked = append(woken, p.parked[last]), p.parked[:last]
			p.occupy(woken[len(woken)-1], cpu)
		} else {
			worker := &runner{}
			p.occupy(worker, cpu)
			go p.runWorker(worker)
		}
	}
	return woken
}

func (p *workerPool) runWorker(worker *runner) {
	var current *loop
	maySpin := false
	for {
		var version uint64
		var mustPark bool
		current, version, mustPark = p.selectLoop(worker, current, maySpin)
		switch {
		case mustPark:
			p.park(worker)
		case current == nil:
			maySpin = spinUntil(func() bool { return p.version.Load() != version })
		default:
			for current.runNext() && p.version.Load() == version {
			}
			maySpin = maxSpin > 0
		}
	}
}

func (p *workerPool) selectLoop(worker *runner, previous *loop, maySpin bool) (next *loop, version uint64, mustPark bool) {
	cpu := p.getCPU()
	p.mutex.Lock()
	p.vacate(worker)
	var caller *runner
	if previous == nil {
		p.idleCount--
	} else if previous.vacancyCount++; previous.unfinishedCount.Load() == 0 {
		caller, previous.blockedCaller = previous.blockedCaller, nil
	}
	index := slices.IndexFunc(p.loops, func(l *loop) bool { return l.countVacancies() > 0 })
	isStacked := p.cpus != nil && p.cpus.counts[cpu] > 0
	if caller != nil || isStacked || p.activeCount >= p.maxActiveCount || index < 0 && !maySpin {
		var woken []*runner
		if caller != nil {
			caller.cpu, woken = cpu, []*runner{caller}
		} else {
			woken = p.assignWorkers(nil)
		}
		p.preparePark(worker)
		p.parked = append(p.parked, worker)
		p.mutex.Unlock()
		p.wakeRunners(woken)
		return nil, 0, true
	}
	p.occupy(worker, cpu)
	if index < 0 {
		p.idleCount++
	} else {
		next = p.loops[index]
		next.vacancyCount--
	}
	version = p.version.Load()
	p.mutex.Unlock()
	return next, version, false
}
