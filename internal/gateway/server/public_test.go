package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestEveryFieldOfAPublicQueryCanBeSet(t *testing.T) {
	bodies := (&kiwarav1.ClientMessage{}).ProtoReflect().Descriptor().Fields()
	for _, bodyName := range publicQueries {
		body := bodies.ByName(bodyName)
		for index := range body.Message().Fields().Len() {
			field := body.Message().Fields().Get(index)
			query, err := parseQuery(bodyName, string(field.Name())+"=1")
			require.NoError(t, err)
			require.True(t, query.ProtoReflect().Get(body).Message().Has(field), field.FullName())
			_, err = parseQuery(bodyName, string(field.Name())+"=maybe")
			require.ErrorContains(t, err, string(field.Name())+` is "maybe", expected`)
		}
	}
}
