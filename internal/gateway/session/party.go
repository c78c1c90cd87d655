package session

// Party is the unit between which a shared limit is divided: a trader's Owner, or one Source of the anonymous Owner.
type Party struct {
	Owner       *Owner
	IsAnonymous bool
	// Source is zero unless IsAnonymous is set.
	Source Source
}

// GetParty returns the Party that s is charged to. It changes at the first AddTrader.
func (s *Session) GetParty() Party {
	owner := s.GetOwner()
	if owner != s.registry.anonymousOwner {
		return Party{Owner: owner}
	}
	return Party{Owner: owner, IsAnonymous: true, Source: s.Source}
}
