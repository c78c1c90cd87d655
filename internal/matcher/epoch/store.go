package epoch

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// The key file is its version, a nonce, and a list of storedKey under AES-128-GCM.
const (
	keyDirectory   = "escrow"
	keyFileName    = "keys"
	keyFileVersion = 1
	nonceBytes     = 12
)

type storedKey struct {
	id  escrow.KeyID
	key escrow.Key
	// knownAtBatch is at least the setup batch of the key's epoch.
	knownAtBatch uint64
	isDurable    bool
}

// keyStore holds master keys by hash, so that two dealings of one dealer never replace each other.
// Its methods that take references ignore those of sets that this matcher does not hold.
type keyStore struct {
	Config
	directory storage.FS
	aead      cipher.AEAD
	onSynced  func()

	keys map[protocol.Hash]*storedKey
	// isChanged is set while keys differs from the file and from the write in progress.
	isChanged, isWriting bool
}

// openKeyStore treats a corrupt file, or that of another node key, as empty, since peers have every key.
// They may all have the same read error, so an unreadable file is retained, and merged at a later start.
func openKeyStore(config Config, root storage.FS, onSynced func()) (*keyStore, error) {
	s := &keyStore{Config: config, onSynced: onSynced, keys: map[protocol.Hash]*storedKey{}}
	secret := escrow.DeriveNodeSecret(config.Network, config.Key, "escrow-key-store")
	block, err := aes.NewCipher(secret[:])
	if err != nil {
		return nil, err
	}
	if s.aead, err = cipher.NewGCM(block); err != nil {
		return nil, err
	}
	if s.directory, err = root.Sub(keyDirectory); err != nil {
		return nil, err
	}
	err = storage.LoadFile(s.directory, keyFileName, s.decodeFile, s.encodeFile)
	if errors.Is(err, storage.ErrCorrupt) {
		config.Environment.Logger().Warn("fetching any missing escrow keys again, because their file is unreadable, is corrupt or belongs to another node key", "error", err)
	} else if err != nil {
		return nil, err
	}
	// An earlier process may have renamed the file without syncing its directory.
	return s, s.directory.Sync()
}

func (s *keyStore) encodeFile() []byte {
	var plaintext []byte
	for _, stored := range s.listKeys() {
		plaintext = append(binary.BigEndian.AppendUint64(stored.id.Append(plaintext), stored.knownAtBatch), stored.key[:]...)
	}
	nonce := make([]byte, nonceBytes)
	s.Environment.FillRandom(nonce)
	return s.aead.Seal(append([]byte{keyFileVersion}, nonce...), nonce, plaintext, nil)
}

func (s *keyStore) decodeFile(data []byte) error {
	decoder := codec.NewDecoder(data)
	decoder.Version(keyFileVersion)
	nonce := decoder.Raw(nonceBytes)
	if decoder.Err() != nil {
		return decoder.Err()
	}
	plaintext, err := s.aead.Open(nil, nonce, data[decoder.Offset():], nil)
	if err != nil {
		return errors.Join(storage.ErrCorrupt, err)
	}
	for decoder = codec.NewDecoder(plaintext); decoder.Remaining() > 0; {
		stored := &storedKey{id: escrow.ReadKeyID(decoder), knownAtBatch: decoder.Uint64(), isDurable: true}
		decoder.Fill(stored.key[:])
		s.keys[stored.id.HashKey(s.Network, stored.key)] = stored
	}
	return decoder.Finish()
}

// findKey compares the ID too, because a dealing can list the hash of another dealer's key.
func (s *keyStore) findKey(reference escrow.KeyReference) *storedKey {
	if stored := s.keys[reference.Hash]; stored != nil && stored.id == reference.KeyID {
		return stored
	}
	return nil
}

func (s *keyStore) listMissing(references []escrow.KeyReference) []escrow.KeyReference {
	return slices.DeleteFunc(selectHeld(references, s.Peers.Index()), func(reference escrow.KeyReference) bool { return s.findKey(reference) != nil })
}

func (s *keyStore) countUnsynced(references []escrow.KeyReference) (count int) {
	for _, reference := range selectHeld(references, s.Peers.Index()) {
		if stored := s.findKey(reference); stored == nil || !stored.isDurable {
			count++
		}
	}
	return count
}

// getDurable returns the keys of references, or nil unless all are synced.
func (s *keyStore) getDurable(references []escrow.KeyReference) (keys []escrow.Key) {
	if s.countUnsynced(references) > 0 {
		return nil
	}
	for _, reference := range selectHeld(references, s.Peers.Index()) {
		keys = append(keys, s.findKey(reference).key)
	}
	return keys
}

func (s *keyStore) hasEpoch(epoch uint32) bool {
	for _, stored := range s.keys {
		if stored.id.Epoch == epoch {
			return true
		}
	}
	return false
}

// addKey reports whether key matches reference, and if so adds it for the next flush.
func (s *keyStore) addKey(reference escrow.KeyReference, key escrow.Key, knownAtBatch uint64) bool {
	if reference.HashKey(s.Network, key) != reference.Hash {
		return false
	}
	s.keys[reference.Hash], s.isChanged = &storedKey{id: reference.KeyID, key: key, knownAtBatch: knownAtBatch}, true
	return true
}

// dealKey returns the stored key id, or else adds a random one for the next flush.
func (s *keyStore) dealKey(id escrow.KeyID, knownAtBatch uint64) (key escrow.Key) {
	for _, stored := range s.listKeys() {
		if stored.id == id {
			return stored.key
		}
	}
	s.Environment.FillRandom(key[:])
	s.addKey(escrow.KeyReference{KeyID: id, Hash: id.HashKey(s.Network, key)}, key, knownAtBatch)
	return key
}

// listKeys returns the keys in the order of their hashes.
func (s *keyStore) listKeys() (keys []*storedKey) {
	for _, hash := range slices.SortedFunc(maps.Keys(s.keys), protocol.Hash.Compare) {
		keys = append(keys, s.keys[hash])
	}
	return keys
}

func (s *keyStore) removeKeys(isObsolete func(*storedKey) bool) {
	count := len(s.keys)
	maps.DeleteFunc(s.keys, func(_ protocol.Hash, stored *storedKey) bool { return isObsolete(stored) })
	s.isChanged = s.isChanged || len(s.keys) < count
	s.flush()
}

// flush replaces the file in the background until it is current, and calls onSynced after each write.
func (s *keyStore) flush() {
	if !s.isChanged || s.isWriting {
		return
	}
	s.isChanged, s.isWriting = false, true
	data, written := s.encodeFile(), s.listKeys()
	var err error
	s.Environment.Run(func() { err = storage.WriteFile(s.directory, keyFileName, data) }, func() {
		if err != nil {
			s.Environment.Logger().Warn("cannot write the escrow keys", "error", err)
			s.Environment.After(s.Network.Parameters.ViewTimeout(), func() {
				s.isChanged, s.isWriting = true, false
				s.flush()
			})
			return
		}
		for _, stored := range written {
			stored.isDurable = true
		}
		s.isWriting = false
		s.flush()
		s.onSynced()
	})
}
