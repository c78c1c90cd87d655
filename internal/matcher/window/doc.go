// Package window bounds the unsettled work of each gateway at one matcher, so that a gateway which ignores flow
// control cannot delay the others' batches. It performs no I/O.
//
// Work is measured in the units of sequencer.Reference.Size. A matcher decodes a gateway's chunk only while less than
// the gateway's window has been accepted and is unsettled or unverified, and lists one only while less than that has been cut and is
// unsettled. Other chunks wait. The windows are local: they decide when a matcher lists a chunk, never a block's validity.
//
// A batch's delay is the time from the previous cut to its settlement, less one interval. Each settled batch changes
// the windows of the gateways that had work in it:
//
//   - Within the gateway's target, the window rises to its unsettled work times target / delay.
//   - Beyond it, the window falls to the same product, unless another gateway has over twice as much work. So the largest gateways yield first.
//
// The target is twice the delay at which a correct gateway lowers its own rate, so these windows do not limit it.
// A gateway whose chunks keep waiting for longer than that target is not correct, and its target falls to half of that delay.
// Such a gateway is limited: it gets only the capacity that the others leave, and is paused if one chunk is too much.
//
// A batch that is late although a gateway at the smallest window has hardly any work in it ends that gateway's limitation.
// If batches stay as late although the load has halved, the windows are restored, and each target grows by twice the lowest delay from then on.
package window
