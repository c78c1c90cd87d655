package signature

import "kiwara.example/kiwara/internal/signature/ifma"

func verifyNatively(items []Item) []bool {
	if ifma.Supported {
		return ifma.Verify(items)
	}
	return verifyPortably(items)
}
