package bench

import (
	"fmt"

	"kiwara.example/kiwara/internal/platform/affinity"
)

// resolveCPUs gives the allowed CPUs that one of o.Cluster.CPUs and o.GeneratorCPUs leaves to the other, if that is empty.
func (o *Options) resolveCPUs(allowed affinity.CPUs) error {
	nodes, generators := o.Cluster.CPUs, o.GeneratorCPUs
	if len(nodes) == 0 {
		nodes = allowed.Subtract(generators)
	}
	if len(generators) == 0 {
		generators = allowed.Subtract(nodes)
	}
	for flag, cpus := range map[string]affinity.CPUs{"--node-cpus": nodes, "--generator-cpus": generators} {
		if len(cpus) == 0 || len(cpus.Subtract(allowed)) > 0 {
			return fmt.Errorf("%s is %v, expected at least one CPU, and only those that this process may use: %v", flag, cpus, allowed)
		}
	}
	if len(nodes.Subtract(generators)) < len(nodes) {
		return fmt.Errorf("--node-cpus is %v and --generator-cpus is %v, expected no CPU in both", nodes, generators)
	}
	o.Cluster.CPUs, o.GeneratorCPUs = nodes, generators
	return nil
}

func (o *Options) isConfined() bool { return len(o.Cluster.CPUs)+len(o.GeneratorCPUs) > 0 }

func (r *run) assignCPUs() (err error) {
	if !r.isConfined() {
		return nil
	}
	if r.allowedCPUs, err = affinity.ReadAllowed(); err != nil {
		return err
	}
	return r.resolveCPUs(r.allowedCPUs)
}

// moveChecker confines this process to cpus, if the run confines the nodes.
func (r *run) moveChecker(cpus affinity.CPUs) error {
	if !r.isConfined() || !r.OwnsProcess {
		return nil
	}
	return cpus.ConfineProcess()
}
