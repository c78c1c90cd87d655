package archive

import (
	"math"

	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// No signature covers a segment's envelope keys, or shows that its blocks were finalized. The certificate of
// its last result does both, through the hash chain, for whoever recomputes that result.

func formatCertificateName(segment Range) string {
	return formatName(inputDirectory, segment.FirstBatch) + certificateSuffix
}

func verifyCertificate(network *protocol.Network, batch uint64, content []byte) (protocol.ResultHeader, error) {
	decoder := codec.NewDecoder(content)
	certificate := protocol.ReadResultCertificate(decoder)
	if err := decoder.Finish(); err != nil {
		return protocol.ResultHeader{}, err
	}
	if err := protocol.CheckRange("certified batch", certificate.Header.Batch, batch, batch); err != nil {
		return protocol.ResultHeader{}, err
	}
	return certificate.Header, certificate.Verify(network)
}

// AddCertificate takes each result certificate, and archives those that end a segment.
func (a *Archiver) AddCertificate(certificate protocol.ResultCertificate) {
	network, batch := a.config.Network, certificate.Header.Batch
	segment := FindSegment(network, batch)
	if a.spool == nil || segment.LastBatch != batch {
		return
	}
	a.addUpload(&upload{pinnedBatch: math.MaxUint64, object: &objectstore.Object{
		Name:  formatCertificateName(segment),
		Build: func() ([]byte, error) { return certificate.Append(nil), nil },
		Verify: func(content []byte) error {
			_, err := verifyCertificate(network, batch, content)
			return err
		},
	}})
}

// ReadCertifiedHeader returns the verified header of the last batch of segment.
func (r Reader) ReadCertifiedHeader(segment Range) (protocol.ResultHeader, error) {
	return objectstore.ReadValid(r.Stores, formatCertificateName(segment), func(content []byte) (protocol.ResultHeader, error) {
		return verifyCertificate(r.Network, segment.LastBatch, content)
	})
}
