package main

import (
	"fmt"
	"strings"

	"kiwara.example/kiwara/internal/protocol"
)

// describeSiteLosses returns one line for each site whose loss stops the network, and one for all others.
func describeSiteLosses(losses []protocol.SiteLoss) string {
	var text strings.Builder
	toleratedCount := 0
	for _, loss := range losses {
		if len(loss.StopReasons) == 0 {
			toleratedCount++
			continue
		}
		fmt.Fprintf(&text, "Losing site %s stops the network: %s.\n", escapeText(loss.Site), escapeText(strings.Join(loss.StopReasons, "; ")))
	}
	if toleratedCount == len(losses) {
		fmt.Fprintf(&text, "The network continues after the loss of any one of its %d sites.\n", len(losses))
	} else if toleratedCount > 0 {
		fmt.Fprintf(&text, "It continues after the loss of any other one of its %d sites.\n", len(losses))
	}
	return text.String()
}
