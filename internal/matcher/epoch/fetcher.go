package epoch

import (
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher/peers"
)

// keyFetcher requests master keys from peers, and answers their requests.
type keyFetcher struct {
	Config
	store *keyStore
	// recipient is created for the first request.
	recipient *escrow.Recipient
}

func (f *keyFetcher) requestFromHolders(references []escrow.KeyReference) {
	for matcher := range f.Network.Matchers {
		if matcher != f.Peers.Index() {
			f.requestKeys(matcher, references)
		}
	}
}

// requestKeys asks matcher for the keys among references that both hold and the store lacks.
func (f *keyFetcher) requestKeys(matcher int, references []escrow.KeyReference) {
	var request KeyRequest
	for _, reference := range selectHeld(f.store.listMissing(references), matcher) {
		request.Hashes = append(request.Hashes, reference.Hash)
	}
	if len(request.Hashes) == 0 {
		return
	}
	if f.recipient == nil {
		var secret [32]byte
		f.Environment.FillRandom(secret[:])
		f.recipient = escrow.NewRecipient(secret)
	}
	request.Recipient = f.recipient.PublicKey()
	request.Signature = f.Key.Sign(request.Digest(f.Network))
	f.Peers.Send(matcher, peers.KindMasterKeyRequest, request.Append(nil))
}

// serveRequest answers the node key that matcher from has as of batch. It serves no epoch above
// highestEpoch, whose setup starts by batch: a restarted matcher can hold the keys of a later
// epoch, for which the node key as of batch may have been replaced.
func (f *keyFetcher) serveRequest(from int, payload []byte, batch uint64, highestEpoch uint32) error {
	request, err := DecodeKeyRequest(f.Network, payload)
	if err != nil {
		return err
	}
	response := KeyResponse{RequestDigest: request.Digest(f.Network)}
	if !signature.Verify(f.Network.MatcherAt(from, batch).Key, response.RequestDigest, request.Signature) {
		// A correct replacement also sends such a request, before its key takes effect.
		f.Environment.Metrics().AddCounter("refused_master_key_requests", 1)
		return nil
	}
	var keys []escrow.Key
	for _, hash := range request.Hashes {
		stored := f.store.keys[hash]
		if stored == nil || stored.id.Epoch > highestEpoch {
			continue
		}
		if !stored.id.Set.IsHeldBy(from) {
			return fmt.Errorf("matcher %d requested the key of set %#b, which it does not hold", from, stored.id.Set)
		}
		response.Hashes, keys = append(response.Hashes, hash), append(keys, stored.key)
	}
	if len(keys) == 0 {
		return nil
	}
	if response.EncryptedKeys, err = escrow.EncryptKeys(request.Recipient, response.RequestDigest, keys); err == nil {
		f.Peers.Send(from, peers.KindMasterKeys, response.Append(nil))
	}
	return err
}

// handleResponse stores the keys that match one of required, which is known as of batch.
func (f *keyFetcher) handleResponse(payload []byte, required []escrow.KeyReference, batch uint64) error {
	response, err := decodeKeyResponse(f.Network, payload)
	if err != nil {
		return err
	}
	supplied := slices.DeleteFunc(f.store.listMissing(required), func(reference escrow.KeyReference) bool {
		return !slices.Contains(response.Hashes, reference.Hash)
	})
	if len(supplied) == 0 || f.recipient == nil {
		return nil
	}
	keys, err := f.recipient.DecryptKeys(response.RequestDigest, response.EncryptedKeys, len(response.Hashes))
	if err != nil {
		return err
	}
	validCount := uint64(0)
	for _, reference := range supplied {
		if f.store.addKey(reference, keys[slices.Index(response.Hashes, reference.Hash)], batch) {
			validCount++
		}
	}
	if validCount == 0 {
		return errors.New("no supplied master key matches its hash")
	}
	f.Environment.Metrics().AddCounter("fetched_master_keys", validCount)
	f.store.flush()
	return nil
}
