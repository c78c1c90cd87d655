// Package priority lets work without a deadline yield the CPUs to other processes.
package priority
