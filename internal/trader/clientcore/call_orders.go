package clientcore

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// emulateCallOrders gives each call order an expiry after its call's scheduled end, unless parameters have call orders.
// It does not modify operations.
func emulateCallOrders(operations []protocol.Operation, parameters *protocol.Parameters) []protocol.Operation {
	if parameters.RulesVersion >= protocol.Rules6 {
		return operations
	}
	isCopy := false
	for i := range operations {
		expiryMS := operations[i].Order.ExpiryMS
		if !protocol.IsCallExpiry(expiryMS) {
			continue
		}
		if !isCopy {
			operations, isCopy = slices.Clone(operations), true
		}
		operations[i].Order.ExpiryMS = protocol.EmulateCallExpiry(expiryMS, int64(parameters.BatchIntervalMS))
	}
	return operations
}
