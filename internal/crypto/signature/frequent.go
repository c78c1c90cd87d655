package signature

import (
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"

	"kiwara.example/kiwara/internal/crypto/signature/simd"
)

const (
	// maxFrequentKeys bounds the tables of a process to 23 MB.
	maxFrequentKeys = 256
	// tableCostVerifications is the number of verifications that cost as much as building a table.
	tableCostVerifications = 8
)

// frequentKey is a key whose signatures are verified with a table once it has been used often enough.
type frequentKey struct {
	useCount atomic.Int64
	getTable func() keyTable
}

// keyTable is implemented by simd.Table.
type keyTable interface {
	AddBaseProduct(scalar, baseScalar *simd.Scalar) [32]byte
}

var frequentKeys = struct {
	sync.RWMutex
	byKey map[PublicKey]*frequentKey
}{byKey: map[PublicKey]*frequentKey{}}

// MarkFrequent says that this process will verify many signatures under k, a few at a
// time, as with a node's key. It makes them faster, and changes no verdict.
func (k PublicKey) MarkFrequent() {
	frequentKeys.Lock()
	defer frequentKeys.Unlock()
	if nativeBackend.newTable == nil || frequentKeys.byKey[k] != nil || len(frequentKeys.byKey) == maxFrequentKeys {
		return
	}
	if decoded, err := new(edwards25519.Point).SetBytes(k[:]); err == nil {
		frequentKeys.byKey[k] = &frequentKey{getTable: sync.OnceValue(func() keyTable { return nativeBackend.newTable(decoded.Negate(decoded)) })}
	}
}

// isValidByTable reports whether the key has a table, and the commitment is the canonical
// encoding of sB - kA. That implies validity, and holds for the signatures of a correct signer.
func (e equation) isValidByTable() bool {
	frequentKeys.RLock()
	key := frequentKeys.byKey[e.item.Key]
	frequentKeys.RUnlock()
	if key == nil || key.useCount.Add(1) <= tableCostVerifications {
		return false
	}
	s, _ := subtractScalars(&groupOrder, &e.negatedS)
	return key.getTable().AddBaseProduct(&e.challenge, &s) == *e.item.getCommitment()
}
