package signature

import "kiwara.example/kiwara/internal/signature/ifma"

var nativeBackend = selectBackend()

func selectBackend() *backend {
	if !ifma.Supported {
		return portableBackend
	}
	return &backend{
		multiplyBase:  ifma.MultiplyBase,
		checkSum:      func(terms []term, _ int) bool { return ifma.CheckSum(terms) },
		checkTriples:  ifma.CheckTriples,
		maxExactItems: 8, maxCombinedItems: (ifma.MaxTerms - 1) / 2,
	}
}
