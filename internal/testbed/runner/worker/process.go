//go:build linux

package worker

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/provision"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/script"
)

// A server process listens on a random address of 127.16.0.0/12, so that runs on one machine do not
// collide, and on ports below the ephemeral range, so that they are still free for its restart.
const (
	processAddressBase, processAddressCount = 127<<24 | 16<<16, 1 << 20
	firstProcessPort, processPortCount      = 2000, 6000
	maxPortAttemptCount                     = 100
)

// serverNiceness applies to a server that has its worker to itself, and shares its cores. The worker stands for the server's network, which does not
// wait for the server's processors.
const serverNiceness = 10

// serverProcess runs `meshrelay server`, and applies the actions on its process and disk in order, on a
// goroutine of its own.
type serverProcess struct {
	worker *worker
	id     deployment.ServerID
	name   string
	// addresses has the real UDP address of the ingest machine, then of each cell. HTTP uses the first.
	addresses []netip.AddrPort
	tasks     chan func()
	finished  chan struct{}

	// usageMutex guards the changes of running and cpuTime, and their use by other goroutines.
	usageMutex sync.Mutex
	// running is nil while the server is down. isKilled is true if an action is the reason.
	running  *processInstance
	isKilled bool
	// cpuTime is of the programs that have ended.
	cpuTime, measuredCPUTime time.Duration
	maxResidentBytes         int64
}

// processInstance is one start of the program.
type processInstance struct {
	command        *exec.Cmd
	isExitExpected atomic.Bool
	exited         chan struct{}
}

func newServerProcess(worker *worker, id deployment.ServerID) (*serverProcess, error) {
	server := worker.credentials.Deployment.GetServer(id)
	// An event causes at most four actions on one server, so a loop never waits for the channel.
	process := &serverProcess{worker: worker, id: id, name: server.Name, tasks: make(chan func(), 4*len(worker.Plan.Events)+1), finished: make(chan struct{})}
	var err error
	for range maxPortAttemptCount {
		if process.addresses, err = drawFreeAddresses(1 + len(server.CellAddresses)); err == nil {
			go process.runTasks()
			return process, nil
		}
	}
	return nil, fmt.Errorf("find free ports for %s: %w", server.Name, err)
}

func drawFreeAddresses(count int) (addresses []netip.AddrPort, err error) {
	ip, port := processAddressBase+rand.Uint32N(processAddressCount), uint16(firstProcessPort+rand.IntN(processPortCount))
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(convertToAddress(ip, port)))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	for offset := range uint16(count) {
		addresses = append(addresses, convertToAddress(ip, port+offset))
		socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(addresses[offset]))
		if err != nil {
			return nil, err
		}
		defer socket.Close()
	}
	return addresses, nil
}

func (worker *worker) getConfigurationDirectory() string {
	return filepath.Join(worker.DataDirectory, "configuration")
}

// writeServerConfigurations writes the files that `meshrelay init` would, for this worker's servers.
func (worker *worker) writeServerConfigurations() error {
	if len(worker.servers) == 0 {
		return nil
	}
	servers, keys := worker.credentials.Deployment, worker.credentials.Keys
	// The consoles call each other's URLs on real sockets, which must not get an emulated address. The run needs no such
	// call, so each URL is that of a listener that answers 404.
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return fmt.Errorf("listen for the consoles' calls: %w", err)
	}
	go func() {
		_ = (&http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Second}).Serve(listener)
	}()
	for _, id := range worker.Plan.Servers {
		servers.GetServer(id).URL = "http://" + listener.Addr().String()
	}
	var certificate config.TLS
	if !worker.HasReverseProxy {
		if certificate, worker.tlsConfig, err = writeCertificate(worker.DataDirectory); err != nil {
			return err
		}
		worker.attendeeTLSConfig = worker.tlsConfig.Clone()
		worker.attendeeTLSConfig.CurvePreferences = native.GetAttendeeCurves()
	}
	_, startsWaiting := worker.Plan.GetGoLiveTime()
	cluster := config.Cluster{
		Deployment:   &config.Deployment{Deployment: *servers, Meeting: provision.MeetingName, Settings: worker.Settings},
		AuthorityKey: keys.AuthorityKey, Agent: config.GetAgentDefaults(),
	}
	for _, proxy := range worker.servers {
		process := proxy.process
		server := config.ClusterServer{Server: config.GetServerDefaults(), ID: process.id, Secrets: keys.Servers[process.id.Region][process.id.Index]}
		server.Name, server.DataDirectory, server.StartLive = process.name, process.getDiskPath(), !startsWaiting
		server.TLS = certificate
		server.Listen = config.Listen{HTTP: process.addresses[0].String(), Ingest: process.addresses[0], Cells: process.addresses[1:]}
		cluster.Servers = append(cluster.Servers, server)
	}
	if err := os.RemoveAll(worker.getConfigurationDirectory()); err != nil {
		return err
	}
	return cluster.Write(worker.getConfigurationDirectory())
}

func (process *serverProcess) getDiskPath() string {
	return filepath.Join(process.worker.DataDirectory, process.name)
}

func (process *serverProcess) submitAction(action script.Action) {
	process.tasks <- func() {
		if err := process.applyAction(action); err != nil {
			process.worker.noteProblem(fmt.Errorf("%s at %v: %w", process.name, action.At, err))
		}
	}
}

func (process *serverProcess) runTasks() {
	defer close(process.finished)
	for task := range process.tasks {
		task()
	}
}

func (process *serverProcess) applyAction(action script.Action) error {
	diskPath := process.getDiskPath()
	copyPath := fmt.Sprintf("%s-copy-%d", diskPath, action.Event)
	switch action.Kind {
	case script.Start:
		process.isKilled = false
		return process.startProgram()
	case script.Stop:
		process.isKilled = true
		process.killProgram()
	case script.SetPaused:
		if process.running != nil && action.IsOn {
			return process.running.command.Process.Signal(syscall.SIGSTOP)
		} else if process.running != nil {
			return process.running.command.Process.Signal(syscall.SIGCONT)
		}
	case script.SaveDisk:
		return copyLiveDirectory(diskPath, copyPath)
	case script.RestoreDisk:
		if err := os.RemoveAll(diskPath); err != nil || action.Disk == scenario.DiskEmpty {
			return err
		}
		// The copy stands for a disk, so a later power loss must not cut it.
		if err := errors.Join(os.Rename(copyPath, diskPath), visitFiles(diskPath, (*os.File).Sync)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	default:
	}
	return nil
}

// copyLiveDirectory copies a directory that a server is writing to. It starts again if a file disappears
// meanwhile, and copies nothing if the directory does not exist.
func copyLiveDirectory(sourcePath, targetPath string) (err error) {
	const maxAttemptCount = 10
	if _, err := os.Stat(sourcePath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for range maxAttemptCount {
		if err = errors.Join(os.RemoveAll(targetPath), os.CopyFS(targetPath, os.DirFS(sourcePath))); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

func (process *serverProcess) startProgram() error {
	worker := process.worker
	logPath := filepath.Join(worker.OutputDirectory, process.name+".log")
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(worker.Executable, "server", "--config", config.GetServerConfigPath(worker.getConfigurationDirectory(), process.name))
	command.Stdout, command.Stderr = logFile, logFile
	// In its own process group, the server does not get the terminal's interrupt. It ends with the worker.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := startOnCores(command, worker.serverCores); err != nil {
		return err
	}
	if len(worker.placement.Hosts[worker.Index]) == 1 && worker.serverCores == nil {
		_ = syscall.Setpriority(syscall.PRIO_PGRP, command.Process.Pid, serverNiceness) // After a failure the run is only more likely to be invalid.
	}
	instance := &processInstance{command: command, exited: make(chan struct{})}
	process.setRunning(instance)
	go func() {
		defer close(instance.exited)
		if _ = command.Wait(); !instance.isExitExpected.Load() {
			worker.noteProblem(fmt.Errorf("%s ended by itself (%v); see %s", process.name, command.ProcessState, logPath))
		}
	}()
	return nil
}

// killProgram sends SIGKILL, and drops what the program has written and not synced.
func (process *serverProcess) killProgram() {
	instance := process.running
	if instance == nil {
		return
	}
	process.setRunning(nil)
	instance.isExitExpected.Store(true)
	process.maxResidentBytes = max(process.maxResidentBytes, readPeakResidentBytes(instance.command.Process.Pid))
	_ = instance.command.Process.Kill() // It fails only if the program has ended, which is noted already.
	<-instance.exited
	if err := dropUnsyncedWrites(process.getDiskPath()); err != nil {
		process.worker.noteProblem(fmt.Errorf("emulate the power loss of %s: %w", process.name, err))
	}
}

// finishRun kills the program, so that no orderly shutdown adds to its recording, and reports its usage.
func (process *serverProcess) finishRun(shard *checker.Shard) {
	close(process.tasks)
	<-process.finished
	process.killProgram()
	shard.NoteServerUsage(process.id, process.cpuTime, process.measuredCPUTime, process.maxResidentBytes)
}

// readRecording passes the server's recording to shard, unless an event has left the server down.
func (process *serverProcess) readRecording(ctx context.Context, shard *checker.Shard) (byteCount int64, err error) {
	if process.isKilled {
		return 0, nil
	}
	err = archive.ReadDirectories(ctx, provision.MeetingName, []fs.FS{os.DirFS(process.getDiskPath())}, func(chunk media.Chunk) error {
		shard.NoteRecordedChunk(chunk)
		byteCount += int64(len(chunk.Body))
		return nil
	})
	if err != nil {
		return byteCount, fmt.Errorf("read the recording of %s: %w", process.name, err)
	}
	return byteCount, nil
}
