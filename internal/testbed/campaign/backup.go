package campaign

import (
	"time"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/simulator"
)

const (
	// BackUp copies the disks of all servers at Start.
	BackUp Kind = "back_up"
	// Restore stops the servers of the host's region at Start, restores their latest backups and starts them at End.
	Restore Kind = "restore"
	// FirstBackupSeed is the first seed that draws BackUp and Restore. Lower seeds keep the trials that tests replay.
	FirstBackupSeed = 4_000_000
	maxRestoreDelay = 6 * time.Second
)

// addBackups ends the meeting in half the trials, and backs up, restores and deletes before or after that.
func (drawer *faultDrawer) addBackups() {
	random, endTime := drawer.random, firstCommandTime+drawer.drawDuration(faultTime/2)
	if random.IntN(2) == 0 {
		return
	}
	drawer.addCommand(EndMeeting, drawer.drawRole(link.Speaker), endTime)
	for range 1 + random.IntN(2) {
		backupTime := max(firstCommandTime, drawElement(random, drawer.drawEventTime(), endTime+drawer.drawDuration(5*time.Second)))
		drawer.appendFault(BackUp, 0, 0, backupTime, 0)
		if restoreTime := backupTime + drawer.drawDuration(maxRestoreDelay); random.IntN(2) == 0 {
			drawer.appendFault(Restore, drawer.drawRole(link.Server), 0, restoreTime, restoreTime+drawer.drawDuration(3*time.Second))
		}
	}
	if random.IntN(6) == 0 {
		drawer.addDeletion(drawer.drawEventTime())
	}
	for _, fault := range drawer.faults {
		if fault.Kind == Restore && random.IntN(2) == 0 {
			drawer.hideRestore(fault)
		}
	}
}

// hideRestore restarts the region's speakers and partitions the region beforehand, so that neither they nor other regions
// know what restore loses.
func (drawer *faultDrawer) hideRestore(restore Fault) {
	drawer.appendFault(Partition, restore.Host, restore.Host, restore.Start-maxRestoreDelay, restore.End)
	for host, config := range drawer.hosts {
		if config.Role == link.Speaker && config.Region == drawer.hosts[restore.Host].Region {
			drawer.appendFault(Crash, host, host, restore.Start-time.Millisecond, restore.End)
		}
	}
}

func (fault Fault) addBackup(options *simulator.Options) {
	options.Faults = append(options.Faults, simulator.Fault{At: fault.Start, Apply: func(simulation *simulator.Simulation) {
		simulation.GetOperator().BackUpServers()
	}})
}

func (fault Fault) addRestore(options *simulator.Options) {
	servers := options.Plan.Servers
	region := servers[fault.Host].Region
	options.Faults = append(options.Faults, simulator.Fault{At: fault.Start, Apply: func(simulation *simulator.Simulation) {
		simulation.GetOperator().RestoreRegion(int(region))
	}}, simulator.Fault{At: fault.End, Apply: func(simulation *simulator.Simulation) {
		for host, server := range servers {
			if server.Region == region {
				simulation.GetNode(host).Start()
			}
		}
	}})
}
