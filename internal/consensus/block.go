package consensus

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	// MaxPayloadBytes bounds Block.Payload.
	MaxPayloadBytes = 1 << 20
	// maxView bounds decoded views and heights, so arithmetic on them cannot overflow.
	maxView = 1 << 62

	blockDomain = "kiwara consensus block v1"
)

// BlockID identifies a block. The zero value is the genesis block.
type BlockID struct {
	View uint64
	// Height counts the block and its ancestors, without the genesis block.
	Height uint64
	Digest [32]byte
}

func (id BlockID) String() string {
	return fmt.Sprintf("%x (view %d, height %d)", id.Digest[:4], id.View, id.Height)
}

// Append appends the canonical bytes of id.
func (id BlockID) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, id.View)
	buffer = binary.AppendUvarint(buffer, id.Height)
	return append(buffer, id.Digest[:]...)
}

// ReadBlockID reads what BlockID.Append wrote.
func ReadBlockID(decoder *codec.Decoder) BlockID {
	return BlockID{View: readView(decoder), Height: readView(decoder), Digest: decoder.Hash()}
}

// readView reads a view or a height.
func readView(decoder *codec.Decoder) uint64 {
	value := decoder.Uvarint()
	if value > maxView {
		decoder.Failf("view or height %d exceeds %d", value, uint64(maxView))
	}
	return value
}

// Block is a payload at a position in the chain. As a message, it is the
// leader's proposal. It is immutable, and must be built by NewBlock.
type Block struct {
	BlockID
	ParentView   uint64
	ParentDigest [32]byte
	// Payload is empty in a block that only finalizes its ancestors.
	Payload []byte
}

// NewBlock returns the block of view that extends parent with payload.
func NewBlock(networkID [32]byte, view uint64, parent BlockID, payload []byte) *Block {
	block := &Block{
		BlockID:      BlockID{View: view, Height: parent.Height + 1},
		ParentView:   parent.View,
		ParentDigest: parent.Digest,
		Payload:      payload,
	}
	hasher := sha256.New()
	hasher.Write(block.appendHeader(append([]byte(blockDomain), networkID[:]...)))
	hasher.Write(payload)
	hasher.Sum(block.Digest[:0])
	return block
}

// Parent returns the ID of the block that b extends.
func (b *Block) Parent() BlockID {
	return BlockID{View: b.ParentView, Height: b.Height - 1, Digest: b.ParentDigest}
}

func (*Block) kind() messageKind { return kindBlock }

func (b *Block) appendHeader(buffer []byte) []byte {
	return b.Parent().Append(binary.AppendUvarint(buffer, b.View))
}

func (b *Block) appendBody(buffer []byte) []byte {
	return codec.AppendBytes(b.appendHeader(buffer), b.Payload)
}

func readBlock(networkID [32]byte, decoder *codec.Decoder) *Block {
	view, parent := readView(decoder), ReadBlockID(decoder)
	if view <= parent.View {
		decoder.Failf("block view %d is not above parent view %d", view, parent.View)
	}
	return NewBlock(networkID, view, parent, bytes.Clone(decoder.Bytes(MaxPayloadBytes)))
}
