package protocol

// Release is the release that this source code belongs to.
const Release = "0.6.0"

// The version of each format of this package, which is the first byte of its encoding or the
// field "version" of its JSON. A format of another package has its constant beside its encoder.
const (
	// GenesisVersion covers the genesis and the network file.
	GenesisVersion = 1

	// DescriptorVersion is that of a descriptor with a site. One without has version 1.
	DescriptorVersion = 2

	AmendmentVersion = 1

	LiveAmendmentVersion = 1

	EnvelopeVersion = 1

	ChunkVersion = 1

	CutVersion = 1

	BodyVersion = 1

	SliceVersion = 1

	ResultVersion = 1
)

// tagVersion is part of every domain tag and of the network ID, so it never changes.
const tagVersion = 1
