// Package memberchange has only tests. They replace keys, add gateways and move shards through the kiwara command, on real processes.
package memberchange
