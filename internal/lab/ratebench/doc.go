// Package ratebench measures one trader's orders through each interface, on a cluster of real processes.
// It has only benchmarks. Run them with -benchtime=1x, and BenchmarkTraderRate with -cpu=4.
package ratebench
