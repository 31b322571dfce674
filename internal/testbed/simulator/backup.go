package simulator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

// Operator backs up and restores data directories through the calls behind `recording backup` and `recording restore`.
type Operator struct {
	simulation *Simulation
	// copies has the latest backup of each server, from backupTime.
	copies     []disk.Snapshot
	backupTime time.Duration
	exports    []*checker.Export
	restores   []checker.Restore
	isSettled  bool
	err        error
}

// GetOperator returns the run's one operator.
func (simulation *Simulation) GetOperator() *Operator {
	simulation.operator.simulation = simulation
	return &simulation.operator
}

// NoteSettled sets checker.Export.IsSettled for the later exports.
func (operator *Operator) NoteSettled() { operator.isSettled = true }

// BackUpServers copies every server's disk, and keeps the export of the copies for the checker.
func (operator *Operator) BackUpServers() {
	simulation := operator.simulation
	operator.copies, operator.backupTime = nil, simulation.GetTime()
	var sources []archive.Source
	for host := range simulation.options.Plan.Servers {
		copied := operator.copyDisk(simulation.nodes[host].disk.TakeSnapshot(), false)
		operator.copies = append(operator.copies, copied)
		sources = append(sources, archive.DirectorySource{Name: simulation.nodes[host].GetName(), Files: copied.GetFS()})
	}
	exported := selectExport(context.Background(), sources)
	exported.Time, exported.IsSettled = operator.backupTime, operator.isSettled
	operator.exports = append(operator.exports, exported)
}

// RestoreRegion stops the servers of region and gives them their latest backups. Without a backup it does nothing.
func (operator *Operator) RestoreRegion(region int) {
	if operator.copies == nil {
		return
	}
	simulation := operator.simulation
	operator.restores = append(operator.restores, checker.Restore{Region: region, BackupTime: operator.backupTime, Time: simulation.GetTime()})
	for host, server := range simulation.options.Plan.Servers {
		if int(server.Region) == region {
			simulation.nodes[host].CutPower()
			simulation.nodes[host].replaceDisk(savedDisk{snapshot: operator.copyDisk(operator.copies[host], true)})
		}
	}
}

// copyDisk returns an empty disk for one without an identity, which the commands refuse.
func (operator *Operator) copyDisk(files disk.Snapshot, isRestore bool) disk.Snapshot {
	copied := disk.Snapshot{}
	if _, err := archive.ReadIdentity(files.GetFS()); err != nil {
		return copied
	}
	if _, err := archive.CopyDirectory(context.Background(), archive.CopyOptions{
		Source: files.GetFS(), IsRestore: isRestore, WriteFile: func(path string, data []byte) error { copied[path] = data; return nil },
	}); err != nil {
		operator.err = errors.Join(operator.err, fmt.Errorf("copy simulated disk: %w", err))
	}
	return copied
}
