//go:build !amd64

package batchhash

import "kiwara.example/kiwara/internal/protocol/codec"

func sumPairs([]codec.Hash, AppendMessage) (count int) { return 0 }

func sumLanes([]codec.Hash, AppendMessage) bool { return false }

func sumLaneBlock(*LaneDigests, *LaneBlock) bool { return false }
