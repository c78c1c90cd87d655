package matcher

// durabilityGate holds whatever leaves a matcher or is stored because of a result, until a power loss would leave
// that batch's finalization, chunks and envelope keys. Clearing continues meanwhile, so one slow sync delays no later batch's work.
type durabilityGate struct {
	isDurable func(batch uint64) bool
	// held is in the order of hold.
	held []heldAction
}

type heldAction struct {
	batch uint64
	run   func()
}

// hold makes releaseDurable call action once batch, and that of every earlier call, is durable.
func (g *durabilityGate) hold(batch uint64, action func()) {
	g.held = append(g.held, heldAction{batch, action})
}

func (g *durabilityGate) releaseDurable() {
	for len(g.held) > 0 && g.isDurable(g.held[0].batch) {
		action := g.held[0]
		g.held[0], g.held = heldAction{}, g.held[1:]
		action.run()
	}
}

// limitBatch returns the highest batch up to clearedBatch of which nothing is held.
func (g *durabilityGate) limitBatch(clearedBatch uint64) uint64 {
	for _, action := range g.held {
		clearedBatch = min(clearedBatch, action.batch-1)
	}
	return clearedBatch
}
