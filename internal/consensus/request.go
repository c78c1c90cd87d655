package consensus

// IsRequest reports, without decoding data, whether it asks for blocks, certificates or votes.
// A host may handle a request later than the sender's other messages.
func IsRequest(data []byte) bool {
	if len(data) < 2 {
		return false
	}
	kind := messageKind(data[1])
	return kind == kindCertificateRequest || kind == kindBlockRequest || kind == kindRecoveryRequest
}

// IsBlockRequest is IsRequest for the one request whose response can be large.
func IsBlockRequest(data []byte) bool {
	return IsRequest(data) && messageKind(data[1]) == kindBlockRequest
}

// EncodeBlockRequest returns a request for target and all of its ancestors, for fault injectors.
func EncodeBlockRequest(target BlockID) []byte { return EncodeMessage(&blockRequest{target: target}) }

// EncodeBlockResponse returns a response that holds block, for fault injectors.
func EncodeBlockResponse(block *Block) []byte {
	return EncodeMessage(&blockResponse{target: block.BlockID, blocks: []*Block{block}})
}
