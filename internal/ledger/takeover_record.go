package ledger

import (
	"slices"

	"kiwara.example/kiwara/internal/platform/storage"
)

// takenOverName is an empty file in the directory of a group that has taken over from fenced placements, which
// therefore have settled no batch beyond its log. The absence of joiningName does not prove that for release 0.4.0.
const takenOverName = "taken-over"

// ReadTakeoverState reports whether the group in directory has yet to take over, and whether it has taken over
// from fenced placements. A directory that cannot be listed counts as joining.
func ReadTakeoverState(directory storage.FS) (isJoining, isFenced bool) {
	names, err := directory.List()
	isJoining = err != nil || slices.Contains(names, joiningName)
	return isJoining, !isJoining && slices.Contains(names, takenOverName)
}
