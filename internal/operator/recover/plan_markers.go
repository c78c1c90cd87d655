package recover

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

// A plan marker records in the stores that a matcher holds a plan, so that no node gets a second plan by mistake.
// It is in a directory that matchers may write. Its name is not a number, so nodes and audits ignore it.
const (
	planMarkerDirectory = "snapshots"
	planMarkerSeparator = ".plan-"
)

func formatPlanMarker(network *protocol.Network, recovery *protocol.LiveAmendment) string {
	return fmt.Sprintf("%012d%s%s", recovery.EffectiveBatch, planMarkerSeparator, recovery.Digest(network))
}

// listOtherMarkers returns the markers in stores whose recoveries resume after p.LastBatch and are not among p.Amendments.
func (p *Plan) listOtherMarkers(network *protocol.Network, stores []objectstore.Store) ([]string, error) {
	if p.Snapshot == nil || len(stores) == 0 {
		return nil, nil
	}
	names, err := newStoreGroup(stores).List(planMarkerDirectory)
	var markers []string
	for _, name := range names {
		prefix, _, isMarker := strings.Cut(name, planMarkerSeparator)
		resumeBatch, _ := strconv.ParseUint(prefix, 10, 64)
		isOwn := func(amendment protocol.LiveAmendment) bool { return formatPlanMarker(network, &amendment) == name }
		if isMarker && resumeBatch > p.LastBatch && !slices.ContainsFunc(p.Amendments, isOwn) {
			markers = append(markers, name)
		}
	}
	return markers, err
}

func (i *Installation) checkPlanMarkers() error {
	markers, err := i.Plan.listOtherMarkers(i.Network, i.Stores)
	for _, marker := range markers {
		if !slices.Contains(i.Plan.ReplacedMarkers, marker) {
			return fmt.Errorf("the object %s/%s shows that a matcher holds another plan; install that plan, or abandon it and build a new one with every store",
				planMarkerDirectory, marker)
		}
	}
	return err
}

func (i *Installation) writePlanMarker() error {
	name := planMarkerDirectory + "/" + formatPlanMarker(i.Network, i.Plan.GetRecovery())
	for _, store := range i.Stores {
		if err := store.Put(name, []byte(i.Plan.ComputeDigest(i.Network).String()+"\n")); err != nil {
			return fmt.Errorf("write %s to %s: %w", name, store, err)
		}
	}
	return nil
}
