package ingest_test

import (
	"fmt"
	"testing"
)

// runOnSeeds runs a subtest for each of the seeds 1 to seedCount.
func runOnSeeds(t *testing.T, name string, seedCount uint64, runTest func(t *testing.T, seed uint64)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint(name, ", seed ", seed+1), func(t *testing.T) { runTest(t, seed+1) })
	}
}

func (config clusterConfig) setSeed(seed uint64) clusterConfig {
	config.seed = seed
	return config
}
