package config

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"slices"

	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// CachedGenesis is a validated genesis. Parsing and validating the JSON of a large one takes
// a good part of a node's start, so a node keeps the outcome in a cache file.
type CachedGenesis struct {
	Genesis *protocol.Genesis
	Network *protocol.Network

	cachePath string
	// newCache is the content that the cache file lacks, or nil.
	newCache []byte
}

// genesisCacheEntry follows a digest in the cache file. The digest covers the genesis file, this
// type's definition and the encoded entry, so a change of any of them is a cache miss.
type genesisCacheEntry struct {
	Genesis   protocol.Genesis
	NetworkID protocol.Hash
}

// ReadCachedGenesis reads the genesis at path, through the cache file at cachePath. It writes nothing.
func ReadCachedGenesis(path, cachePath string) (*CachedGenesis, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("expected a genesis file: %w", err)
	}
	defer file.Close()
	// The text is not kept, because faulting in its pages takes longer than reading it again after a miss.
	cached, textHash := &CachedGenesis{cachePath: cachePath}, sha256.New()
	if _, err := io.Copy(textHash, io.LimitReader(file, protocol.MaxGenesisBytes+1)); err != nil {
		return nil, fmt.Errorf("expected a genesis file: %w", err)
	}
	entry, isHit := readCacheEntry(cachePath, [sha256.Size]byte(textHash.Sum(nil)))
	textHash.Reset()
	text := io.TeeReader(io.NewSectionReader(file, 0, protocol.MaxGenesisBytes+1), textHash)
	if isHit {
		cached.Network, err = protocol.NewNetwork(protocol.NetworkFile{Version: entry.Genesis.Version, ID: entry.NetworkID, Topology: entry.Genesis.Topology})
	} else if err = jsonfile.Decode(text, protocol.MaxGenesisBytes, &entry.Genesis); err != nil {
		return nil, fmt.Errorf("expected a genesis file: %s: %w", path, err)
	} else if cached.Network, err = entry.Genesis.NewNetwork(); err == nil {
		entry.NetworkID = cached.Network.ID
		encoded := entry.encode()
		cached.newCache = append(computeCacheDigest([sha256.Size]byte(textHash.Sum(nil)), encoded), encoded...)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	cached.Genesis = &entry.Genesis
	return cached, nil
}

// WriteCache updates the cache file after a miss. It is durable, because a start after a power loss needs it most.
func (c *CachedGenesis) WriteCache() error {
	content := c.newCache
	if c.newCache = nil; content == nil {
		return nil
	}
	return storage.ReplacePlainFile(c.cachePath, content, 0o600)
}

func (e *genesisCacheEntry) encode() []byte {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(e); err != nil {
		panic(err) // The type is encodable.
	}
	return buffer.Bytes()
}

func computeCacheDigest(key [sha256.Size]byte, encodedEntry []byte) []byte {
	digest := sha256.Sum256(slices.Concat(key[:], new(genesisCacheEntry).encode(), encodedEntry))
	return digest[:]
}

// readCacheEntry returns an empty entry on a miss.
func readCacheEntry(cachePath string, key [sha256.Size]byte) (entry *genesisCacheEntry, isHit bool) {
	content, err := os.ReadFile(cachePath)
	encoded := content[min(len(content), sha256.Size):]
	if err != nil || !bytes.HasPrefix(content, computeCacheDigest(key, encoded)) || gob.NewDecoder(bytes.NewReader(encoded)).Decode(&entry) != nil {
		return &genesisCacheEntry{}, false
	}
	return entry, true
}
