package node

// PeerLimits is a core's access to the limits on what its peers may send (package limits).
// It is safe for concurrent use.
type PeerLimits interface {
	// ExpectMessages lets from send messageCount messages and byteCount bytes of kind
	// beyond its limit, within the next seconds.
	ExpectMessages(from ID, kind Kind, messageCount, byteCount int)
	// RecordChunks takes the size of newly stored chunks, which every matcher may then fetch once.
	RecordChunks(byteCount int)
	// RecordSnapshot takes the size of each new stable snapshot, which every matcher may then download in a fixed time.
	RecordSnapshot(byteCount int)
	// SuspendPeer makes the node read peer only once a second for a while.
	SuspendPeer(peer ID, cause error)
	// IsPeerSuspended reports whether peer is connected, but was reported to the core as disconnected for what it has sent.
	IsPeerSuspended(peer ID) bool
}

// NoPeerLimits is the PeerLimits of an Environment without a transport.
type NoPeerLimits struct{}

// ExpectMessages implements PeerLimits.
func (NoPeerLimits) ExpectMessages(ID, Kind, int, int) {}

// RecordChunks implements PeerLimits.
func (NoPeerLimits) RecordChunks(int) {}

// RecordSnapshot implements PeerLimits.
func (NoPeerLimits) RecordSnapshot(int) {}

// SuspendPeer implements PeerLimits.
func (NoPeerLimits) SuspendPeer(ID, error) {}

// IsPeerSuspended implements PeerLimits.
func (NoPeerLimits) IsPeerSuspended(ID) bool { return false }

// RejectMessage records a message that no correct node could have sent, and suspends its sender.
func RejectMessage(environment Environment, from ID, err error) {
	DropMessage(environment, from, err)
	environment.PeerLimits().SuspendPeer(from, err)
}

// DropMessage records an unusable message that does not prove its sender faulty, such as relayed
// content or a late response.
func DropMessage(environment Environment, from ID, err error) {
	environment.Metrics().AddCounter("invalid_messages", 1)
	environment.Logger().Debug("dropped a message", "from", from, "error", err)
}
