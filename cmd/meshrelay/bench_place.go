package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"

	"example.com/meshrelay/internal/testbed/runner/machine"
)

type benchPlaceCommand struct {
	Probes          []string `arg:"" type:"existingfile" help:"Files with the output of bench probe."`
	ServerWorkers   uint16   `required:"" placeholder:"N" help:"Number of machines for servers, as for bench worker."`
	ServerCores     uint16   `placeholder:"N" help:"Reserve the machines with this many cores for servers, and give servers no others."`
	AttendeeWorkers uint16   `placeholder:"N" help:"Give attendees only to this many machines. The default is all that qualify."`
	MaxSteal        uint8    `default:"10" placeholder:"PERCENT" help:"Steal time above which a machine gets no attendees."`
}

// Run prints the hosts file.
func (command *benchPlaceCommand) Run() error {
	var probes []machine.Probe
	for _, path := range command.Probes {
		text, err := os.ReadFile(path)
		if err != nil {
			return fmt.Errorf("read probes: %w", err)
		}
		for decoder := json.NewDecoder(bytes.NewReader(text)); decoder.More(); {
			probes = append(probes, machine.Probe{})
			if err := decoder.Decode(&probes[len(probes)-1]); err != nil {
				return fmt.Errorf("read %s, which should have the output of `bench probe`: %w", path, err)
			}
		}
	}
	hosts, err := machine.SelectHosts(probes, machine.Selection{
		ServerWorkerCount: int(command.ServerWorkers), ServerCoreCount: int(command.ServerCores),
		AttendeeWorkerCount: int(command.AttendeeWorkers), MaxStealShare: float64(command.MaxSteal) / 100,
	})
	if err != nil {
		return err
	}
	_, err = fmt.Print(machine.FormatHosts(hosts))
	return err
}
