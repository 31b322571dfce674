package ingest_test

import (
	"testing"
	"time"
)

func (cluster *cluster) restartFirstRegionInTurn() {
	for _, server := range cluster.servers[:cluster.config.serverCount] {
		server.killProcess()
		cluster.startServer(server)
		cluster.RunFor(2 * startupTime)
	}
	cluster.RunFor(25 * time.Second)
}

func TestExportIsCompleteWithoutTheStartsAfterTheEnd(t *testing.T) {
	cluster, _ := startShow(t, 2)
	cluster.command(1, endMeeting, 3*time.Second)
	cluster.speakers[1].cutPower()
	backups := cluster.copyBackups(cluster.takeBackups(), false)
	cluster.restartFirstRegionInTurn()
	cluster.restoreFirstRegion(cluster.copyBackups(backups, true))
	cluster.exportAll()
}
