package client

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestOperationConversionKeepsEveryField(t *testing.T) {
	require.NoError(t, quick.Check(func(operation protocol.Operation) bool {
		return reflect.DeepEqual(operation, new(newOperation(operation)).convert())
	}, &quick.Config{Rand: rand.New(rand.NewSource(1))}))
}

func TestRecordHasEveryFieldOfATraderRecord(t *testing.T) {
	var missingFields []string
	for field := range reflect.TypeFor[protocol.Record]().Fields() {
		if _, isFound := reflect.TypeFor[Record]().FieldByName(field.Name); !isFound {
			missingFields = append(missingFields, field.Name)
		}
	}
	require.ElementsMatch(t, []string{"Asset", "Instrument", "Halted", "MarketData", "Settings", "Band", "Withdrawal", "Sweep", "Terms", "CallEnd"}, missingFields)
}
