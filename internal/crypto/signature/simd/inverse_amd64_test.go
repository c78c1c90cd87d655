package simd

import (
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519/field"
	"github.com/stretchr/testify/require"
)

func TestInvertElementMatchesTheLibrary(t *testing.T) {
	one := new(field.Element).One()
	var operands []*field.Element
	power := new(field.Element).One()
	for range 512 {
		operands = append(operands, power, new(field.Element).Add(power, one), new(field.Element).Subtract(power, one))
		power = new(field.Element).Add(power, power)
	}
	random := rand.NewChaCha8([32]byte{})
	for i := range 20_000 {
		var encoded [32]byte
		_, _ = random.Read(encoded[:min(1+i%64, len(encoded))])
		operand, err := new(field.Element).SetBytes(encoded[:])
		require.NoError(t, err)
		operands = append(operands, operand)
	}
	for _, operand := range operands {
		for _, actual := range []field.Element{*operand, *new(field.Element).Negate(operand), *new(field.Element).Invert(operand)} {
			expected := new(field.Element).Invert(&actual)
			invertElement(&actual)
			require.Equal(t, expected.Bytes(), actual.Bytes())
		}
	}
}
