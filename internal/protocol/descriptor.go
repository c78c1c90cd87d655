package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"strconv"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
)

const maxMemberNameBytes = 64

// Descriptor is what an operator publishes about a node so that it can join a genesis. It is signed
// with the node's key, so nobody can pair that key with another role, name, address or site.
type Descriptor struct {
	Version int            `json:"version"`
	Role    internode.Role `json:"role"`
	Member
	// Site is empty if the node's host is its failure domain.
	Site      string              `json:"site,omitempty"`
	Signature signature.Signature `json:"signature"`
}

// NewDescriptor returns the descriptor of member, whose Key it sets.
func NewDescriptor(role internode.Role, member Member, site string, key *signature.PrivateKey) (*Descriptor, error) {
	member.Key = key.PublicKey()
	descriptor := &Descriptor{Version: 1, Role: role, Member: member, Site: site}
	if site != "" {
		descriptor.Version = DescriptorVersion
	}
	descriptor.Signature = key.Sign(descriptor.computeDigest())
	return descriptor, descriptor.Verify()
}

// computeDigest uses the zero network ID, because a descriptor precedes its network.
func (d *Descriptor) computeDigest() Hash {
	tag := computeTag(Hash{}, "descriptor")
	preimage := d.append(append(tag[:], byte(d.Role)))
	if d.Version > 1 || d.Site != "" {
		preimage = codec.AppendBytes(preimage, d.Site)
	}
	return sha256.Sum256(preimage)
}

// Verify checks d's fields and signature.
func (d *Descriptor) Verify() error {
	err := errors.Join(CheckRange("version", d.Version, 1, DescriptorVersion), d.Key.Validate(), d.ValidateEndpoint(d.Role))
	if d.Site != "" {
		err = errors.Join(err, ValidateSite(d.Site))
	}
	if err == nil && !signature.Verify(d.Key, d.computeDigest(), d.Signature) {
		return fmt.Errorf("signature is invalid for key %s: the descriptor was changed after it was signed", d.Key)
	}
	return err
}

// ValidateEndpoint checks m's name, and that m has the one address that a node of role listens on.
func (m *Member) ValidateEndpoint(role internode.Role) error {
	if len(m.Name) > maxMemberNameBytes || !symbolPattern.MatchString(m.Name) {
		return fmt.Errorf("name is %.100q, expected at most %d bytes that match %s", m.Name, maxMemberNameBytes, symbolPattern)
	}
	field, address, unusedField, unusedAddress := "address", m.Address, "client_address", m.ClientAddress
	if role == internode.RoleGateway {
		field, address, unusedField, unusedAddress = unusedField, unusedAddress, field, address
	}
	if unusedAddress != "" {
		return fmt.Errorf("%s is %q, but a %s has none", unusedField, unusedAddress, role)
	}
	host, portText, _ := net.SplitHostPort(address)
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 || host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%s is %q, expected the host:port at which others reach the node", field, address)
	}
	return nil
}

// SetEndpoint sets the address that a node of role publishes.
func (m *Member) SetEndpoint(role internode.Role, address string) {
	if role == internode.RoleGateway {
		m.ClientAddress = address
	} else {
		m.Address = address
	}
}
