package protocol

// ComputeProvenSettledBatch returns the highest batch that must be settled, given that cutBatch
// has been cut. A correct matcher reports a cut only within MaxUnsettledBatches of the watermark.
func (t *Topology) ComputeProvenSettledBatch(cutBatch uint64) uint64 {
	return cutBatch - min(cutBatch, t.Parameters.MaxUnsettledBatches)
}
