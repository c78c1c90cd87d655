package archive

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// No signature covers a segment's envelope keys, or shows that its blocks were finalized. The certificate of its last result does
// both, through the hash chain, for whoever recomputes that result. The other certificates spare a recovery the keys of their batches.
//
// The object is certificateListVersion and a list of certificates in batch order. A matcher that has replayed a segment after
// a restart may have none, and uploads the empty list, so that an audit can require the object. Release 0.5.0 wrote the last certificate alone.

// certificateListVersion differs from protocol.ResultVersion, with which a certificate starts.
const certificateListVersion = 0x80

// errFewerCertificates replaces a copy that is not corrupt.
var errFewerCertificates = errors.New("the copy has fewer certificates than this matcher")

// SegmentCertificates is the archived result certificates of a segment of inputs.
type SegmentCertificates struct {
	Certificates []protocol.ResultCertificate
	// IsList is false for an object of release 0.5.0, which did not write one for every segment.
	IsList bool
}

// Find returns nil if c lacks the certificate of batch.
func (c SegmentCertificates) Find(batch uint64) *protocol.ResultCertificate {
	for index := range c.Certificates {
		if c.Certificates[index].Header.Batch == batch {
			return &c.Certificates[index]
		}
	}
	return nil
}

func formatCertificateName(segment Range) string {
	return formatName(inputDirectory, segment.FirstBatch) + certificateSuffix
}

func encodeCertificates(certificates []protocol.ResultCertificate) []byte {
	return codec.AppendList([]byte{certificateListVersion}, certificates, (*protocol.ResultCertificate).Append)
}

// decodeCertificates verifies no signature.
func decodeCertificates(segment Range, content []byte) (decoded SegmentCertificates, err error) {
	decoder := codec.NewDecoder(content)
	decoded.IsList = decoder.SkipByte(certificateListVersion)
	nextBatch := segment.FirstBatch
	if decoded.IsList {
		decoded.Certificates = codec.ReadBoundedList(decoder, maxSegmentBatches, protocol.ReadResultCertificate)
	} else {
		decoded.Certificates, nextBatch = append(decoded.Certificates, protocol.ReadResultCertificate(decoder)), segment.LastBatch
	}
	if err := decoder.Finish(); err != nil {
		return SegmentCertificates{}, err
	}
	for _, certificate := range decoded.Certificates {
		if err := protocol.CheckRange("certified batch", certificate.Header.Batch, nextBatch, segment.LastBatch); err != nil {
			return SegmentCertificates{}, err
		}
		nextBatch = certificate.Header.Batch + 1
	}
	return decoded, nil
}

func verifyCertificates(network *protocol.Network, segment Range, content []byte) (SegmentCertificates, error) {
	decoded, err := decodeCertificates(segment, content)
	for index := 0; index < len(decoded.Certificates) && err == nil; index++ {
		err = decoded.Certificates[index].Verify(network)
	}
	return decoded, err
}

// checkCertificateCopy returns an error if stored is invalid, or if the object own has each of its results and more.
func checkCertificateCopy(network *protocol.Network, segment Range, stored, own []byte) error {
	storedList, err := verifyCertificates(network, segment, stored)
	if err != nil {
		return err
	}
	ownList, _ := decodeCertificates(segment, own) // An invalid one replaces nothing.
	hasOtherResult := slices.ContainsFunc(storedList.Certificates, func(certificate protocol.ResultCertificate) bool {
		other := ownList.Find(certificate.Header.Batch)
		return other == nil || other.Header != certificate.Header
	})
	if !hasOtherResult && len(storedList.Certificates) < len(ownList.Certificates) {
		return errFewerCertificates
	}
	return nil
}

// AddCertificate takes each result certificate, and uploads those of its segment if it is the last.
func (a *Archiver) AddCertificate(certificate protocol.ResultCertificate) {
	if a.spool == nil {
		return
	}
	batch := certificate.Header.Batch
	a.certificates[batch] = certificate
	if segment := FindSegment(a.config.Network, batch); segment.LastBatch == batch {
		a.uploadCertificates(segment)
	}
}

// finishCertificates takes each settled segment. It keeps that segment's certificates, because the last one may still arrive.
func (a *Archiver) finishCertificates(segment Range) {
	if _, isUploaded := a.certificates[segment.LastBatch]; !isUploaded {
		a.uploadCertificates(segment)
	}
	maps.DeleteFunc(a.certificates, func(batch uint64, _ protocol.ResultCertificate) bool { return batch < segment.FirstBatch })
}

func (a *Archiver) uploadCertificates(segment Range) {
	var certificates []protocol.ResultCertificate
	for batch := segment.FirstBatch; batch <= segment.LastBatch; batch++ {
		if certificate, exists := a.certificates[batch]; exists {
			certificates = append(certificates, certificate)
		}
	}
	own := encodeCertificates(certificates)
	a.addUpload(&upload{pinnedBatch: segment.FirstBatch, object: &objectstore.Object{
		Name:   formatCertificateName(segment),
		Build:  func() ([]byte, error) { return own, nil },
		Verify: func(stored []byte) error { return checkCertificateCopy(a.config.Network, segment, stored, own) },
	}})
}

// ReadCertificates returns the verified certificates of segment.
func (r Reader) ReadCertificates(segment Range) (SegmentCertificates, error) {
	return objectstore.ReadValid(r.Stores, formatCertificateName(segment), func(content []byte) (SegmentCertificates, error) {
		return verifyCertificates(r.Network, segment, content)
	})
}

// ReadCertificate returns the verified certificate of batch, from the first store whose list has it.
func (r Reader) ReadCertificate(batch uint64) (protocol.ResultCertificate, error) {
	segment := FindSegment(r.Network, batch)
	return objectstore.ReadValid(r.Stores, formatCertificateName(segment), func(content []byte) (protocol.ResultCertificate, error) {
		return verifyCertificate(r.Network, batch, content)
	})
}

// verifyCertificate returns the certificate of batch in the object of its segment.
func verifyCertificate(network *protocol.Network, batch uint64, content []byte) (protocol.ResultCertificate, error) {
	decoded, err := decodeCertificates(FindSegment(network, batch), content)
	if err != nil {
		return protocol.ResultCertificate{}, err
	}
	certificate := decoded.Find(batch)
	if certificate == nil {
		return protocol.ResultCertificate{}, fmt.Errorf("it lacks the certificate of batch %d", batch)
	}
	return *certificate, certificate.Verify(network)
}
