//go:build !linux

package clustertest

import "runtime"

// listCPUs returns every CPU of the machine.
func listCPUs() (cpus []int, err error) {
	for cpu := range runtime.NumCPU() {
		cpus = append(cpus, cpu)
	}
	return cpus, nil
}
