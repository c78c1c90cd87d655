package trading

import "kiwara.example/kiwara/internal/clearing/portfolio"

// findUsedID searches the current trader's log and its earlier operations of the batch.
func (t *traderRun) findUsedID(kind portfolio.IDKind, id uint64) (value uint64, isInUse bool) {
	value, isInUse = t.usage.newIDs[kind][id]
	if isInUse {
		return value, true
	}
	return t.trader.IDLogs[kind].FindValue(id, t.step.Header.TimeMS)
}

func (t *traderRun) countUsedIDs(kind portfolio.IDKind) int {
	return t.trader.IDLogs[kind].CountInUse(t.step.Header.TimeMS) + len(t.usage.newIDs[kind])
}

func (t *traderRun) addUsedID(kind portfolio.IDKind, id, value uint64) {
	if t.usage.newIDs[kind] == nil {
		t.usage.newIDs[kind] = map[uint64]uint64{}
	}
	t.usage.newIDs[kind][id] = value
	effects := t.useEffects()
	effects.UsedIDs[kind] = append(effects.UsedIDs[kind], portfolio.UsedID{ID: id, Value: value, TimeMS: t.step.Header.TimeMS})
}
