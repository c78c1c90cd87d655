package node

// Loop is a further event loop of a node that needs several cores. Its timer and
// completion callbacks run on it, concurrently with the node's other loops. Now has
// the same origin on all of them.
type Loop interface {
	Environment
	// Post queues event for this loop. It is safe for concurrent use, never blocks, and
	// keeps the order of its calls. The caller bounds its queued events.
	Post(event func())
}

type sharedLoop struct {
	Environment
	events Queue
}

// NewSharedLoop returns a Loop that runs on the event loop of environment. A posted
// event is delayed like an item of work, so a simulator varies how loops interleave.
func NewSharedLoop(environment Environment) Loop {
	return sharedLoop{environment, environment.NewQueue()}
}

func (l sharedLoop) Post(event func()) { l.events.Run(func() {}, event) }
