// Package ordering reports the markers that are due and runs consensus on them.
//
// A matcher reports cut N + 1 only after it has seen cut N proposed. It signs fresh reports until the marker is
// finalized, at intervals that grow from one to eight times view_timeout_ms. Any of its reports may be used, so two
// different reports are not evidence of a fault. For a close, a leader uses only reports whose chunks it holds.
//
// The timers stay in phase without comparing clocks. The f + 1st report of a cut proves that a correct timer has fired.
// A matcher that has not yet reported does so at once, and one that was more than a quarter interval earlier restarts
// its timer.
//
// From rules 3, matchers measure and announce their round trip to the nearest quorum. Up to f distant ones become standby leaders.
package ordering
