//go:build !amd64

package batchhash

import "kiwara.example/kiwara/internal/protocol/codec"

func sumPairs([]codec.Hash, AppendMessage) bool { return false }

func sumLanes([][64]byte, []Triple) int { return 0 }
