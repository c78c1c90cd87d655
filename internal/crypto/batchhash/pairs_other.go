//go:build !amd64

package batchhash

import "kiwara.example/kiwara/internal/protocol/codec"

func sumPairs([]codec.Hash, AppendMessage) (count int) { return 0 }
