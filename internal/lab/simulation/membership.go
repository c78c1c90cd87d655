package simulation

import (
	"reflect"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/daemon/membership"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const maxSupervisorDelay = 2 * time.Second

// followMembership applies the link policy now and after every membership.ObserveInterval, as a daemon does.
func (p *process) followMembership() {
	if err := p.membership.Observe(p.membership.Status()); err != nil {
		p.Fail(err)
		return
	}
	if p.simulation.storesProgress {
		p.machine.storedProgress = p.membership.GetProgress()
	}
	links := map[node.ID]membership.Link{}
	for _, link := range p.membership.ListLinks() {
		links[link.Peer] = link
	}
	if !reflect.DeepEqual(links, p.links) {
		p.links = links
		p.simulation.updateConnections()
	}
	p.After(membership.ObserveInterval, p.followMembership)
}

func (p *process) acceptsPeer(peer *machine) bool {
	key := peer.key.PublicKey()
	return slices.ContainsFunc(p.links[peer.id].Identities, func(member protocol.Member) bool { return member.Key == key })
}

// exitAsRetired ends a process whose key is replaced. Without a supervisor it never runs again.
func (p *process) exitAsRetired() {
	s, m := p.simulation, p.machine
	p.logger.Info("node retired")
	s.counters["retired_processes"]++
	s.monitor.checkExit(m)
	m.hasExited, m.isHeldDown = true, !m.hasSupervisor
	m.kill()
	s.schedule(s.drawDuration(maxSupervisorDelay), m.start)
}
