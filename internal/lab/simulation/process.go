package simulation

import (
	"errors"
	"log/slog"
	"syscall"
	"time"

	"kiwara.example/kiwara/internal/daemon/limits/limitstest"
	"kiwara.example/kiwara/internal/daemon/membership"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
)

// backlogDuration bounds the time in which a process answers the messages that waited during its pause.
const backlogDuration = time.Second

// process is one start of a node. It implements node.Environment and node.Metrics.
type process struct {
	simulation *simulation
	machine    *machine
	core       node.Core
	// relay wraps membership, which wraps core, as in a daemon.
	membership *membership.Core
	relay      *governance.Relay
	limiter    limitstest.Receiver
	logger     *slog.Logger
	startedAt  time.Duration
	// connected holds what the core has been told about each peer.
	connected map[node.ID]bool
	// links is the last result of membership.ListLinks, by peer.
	links map[node.ID]membership.Link
	// disconnectionCounts identifies the current connection to each peer.
	disconnectionCounts map[node.ID]int
	// While paused is set, the process's events collect in deferred.
	paused   bool
	deferred []*event
	// backlogEndsAt is backlogDuration after the end of the last pause.
	backlogEndsAt time.Duration
	// verifiedAt is when the signatures so far are verified, one at a time. The next Run waits nextWorkDuration for that.
	verifiedAt, nextWorkDuration time.Duration
}

func (p *process) isRunning() bool { return p.machine.process == p }

// post runs action on the event loop after delay, unless the process has ended.
func (p *process) post(delay time.Duration, action func()) *event {
	scheduled := p.simulation.schedule(delay, action)
	scheduled.owner = p
	return scheduled
}

func (p *process) resume() {
	deferred := p.deferred
	if p.paused {
		p.backlogEndsAt = p.simulation.now + backlogDuration
	}
	p.paused, p.deferred = false, nil
	for _, e := range deferred {
		e.run()
	}
}

func (p *process) Now() time.Duration {
	return (p.simulation.now - p.startedAt) * p.machine.clockPercent / 100
}

func (p *process) WallClock() time.Time {
	return startTime.Add(p.simulation.now + p.machine.clockOffset)
}

func (p *process) After(delay time.Duration, callback func()) (cancel func()) {
	scheduled := p.post(delay*100/p.machine.clockPercent+1, callback)
	return func() { scheduled.action = nil }
}

func (p *process) Send(to node.ID, message node.Message) {
	if !p.isRunning() {
		return
	}
	p.simulation.monitor.observeMessage(p.machine, message)
	p.simulation.monitor.checkLimits(p.machine, to, message)
	p.limiter.RecordSent(to, message)
	if p.connected[to] {
		p.simulation.sendMessage(p.machine, to, message)
	}
}

func (p *process) Run(work, done func()) {
	(&queue{process: p, extraDuration: p.nextWorkDuration}).Run(work, done)
	p.nextWorkDuration = 0
}

func (p *process) NewQueue() node.Queue { return &queue{process: p} }

func (p *process) FillRandom(buffer []byte) { p.simulation.FillRandom(buffer) }

// Fail is a violation, except that a node may refuse to start on a full disk, and exits once its key is replaced.
func (p *process) Fail(err error) {
	if !p.isRunning() {
		return
	}
	if errors.Is(err, node.ErrRetired) {
		p.exitAsRetired()
		return
	}
	if p.simulation.now != p.startedAt || !errors.Is(err, syscall.ENOSPC) {
		p.simulation.reportViolation("%v failed: %v", p.machine.id, err)
	}
	p.machine.kill()
}

func (p *process) Logger() *slog.Logger {
	return slog.New(releaseRecorder{dropRecorder{p.logger.Handler(), &p.simulation.archive, p.machine}, p})
}

func (p *process) Metrics() node.Metrics { return p }

// AddCounter also applies machine.signatureDuration, since a matcher counts signatures right before it verifies them.
func (p *process) AddCounter(name string, delta uint64) {
	s := p.simulation
	s.counters[name] += delta
	if name == "verified_signatures" && p.machine.signatureDuration > 0 {
		p.verifiedAt = max(p.verifiedAt, s.now) + time.Duration(delta)*p.machine.signatureDuration
		p.nextWorkDuration = p.verifiedAt - s.now
	}
}

func (p *process) ObserveStage(string, time.Duration) {}

func (p *process) SetGauge(string, float64) {}

// queue gives each item a random duration when it starts, so a repaired machine works off its backlog
// at normal speed. Other events, a crash included, can come between an item's work and its done callback.
type queue struct {
	process *process
	// The first of items is running.
	items         []workItem
	doneAt        time.Duration
	extraDuration time.Duration
	// idleAt is when the syncs of the last item end.
	idleAt time.Duration
}

type workItem struct{ work, done func() }

func (q *queue) Run(work, done func()) {
	if q.items = append(q.items, workItem{work, done}); len(q.items) == 1 {
		q.startItem()
	}
}

func (q *queue) startItem() {
	s := q.process.simulation
	q.process.post(max(q.idleAt-s.now, 0)+q.extraDuration+q.process.machine.drawWorkDuration(), q.finishItem)
}

func (q *queue) finishItem() {
	s, item := q.process.simulation, q.items[0]
	syncDuration := q.process.machine.measureSyncs(item.work)
	q.idleAt = s.now + syncDuration
	if storeDelay := s.archive.takeDelay(); item.done != nil {
		q.doneAt = max(q.doneAt, q.idleAt+storeDelay+s.drawDuration(normalWorkDuration/4))
		q.process.post(q.doneAt-s.now, item.done)
	}
	if q.items = q.items[1:]; len(q.items) > 0 {
		q.startItem()
	}
}
