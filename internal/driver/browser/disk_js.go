package browser

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall/js"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
)

// Disk implements the operations of node.Disk that a speaker uses.
type Disk struct {
	Host *Host
	// Directory is a SpoolDirectory of spool_directory.js, whose writes are atomic and durable.
	Directory js.Value
	// queue starts with the running request.
	queue []diskTask
}

type diskTask struct {
	request node.DiskRequest
	done    func(now clock.Instant, result node.DiskResult)
}

// Submit implements node.Disk.
func (disk *Disk) Submit(request node.DiskRequest, done func(now clock.Instant, result node.DiskResult)) {
	if disk.queue = append(disk.queue, diskTask{request, done}); len(disk.queue) == 1 {
		disk.startNextTask()
	}
}

func (disk *Disk) startNextTask() {
	task := disk.queue[0]
	var handleOutcome js.Func
	handleOutcome = js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		handleOutcome.Release()
		disk.Host.Call(func(now clock.Instant) {
			if disk.queue = disk.queue[1:]; len(disk.queue) > 0 {
				disk.startNextTask()
			}
			task.done(now, disk.convertOutcome(task.request, arguments[0].Index(0)))
		})
		return nil
	})
	js.Global().Get("Promise").Call("allSettled", []any{disk.startOperation(task.request)}).Call("then", handleOutcome)
}

// startOperation returns a promise, or the result itself.
func (disk *Disk) startOperation(request node.DiskRequest) js.Value {
	switch operation := request.Operation; {
	case operation == node.DiskList:
		return disk.Directory.Call("listFiles")
	case operation == node.DiskRead:
		return disk.Directory.Call("readFile", request.Name, request.Offset, request.Length)
	case operation == node.DiskAppend && !request.IsExclusive, operation == node.DiskReplace:
		data := js.Global().Get("Uint8Array").New(len(request.Data))
		js.CopyBytesToJS(data, request.Data)
		return disk.Directory.Call("writeFile", request.Name, data, operation == node.DiskAppend)
	case operation == node.DiskRemove:
		return disk.Directory.Call("removeFile", request.Name)
	case operation == node.DiskSync:
		return js.Undefined()
	default:
		return js.Global().Get("Promise").Call("reject", fmt.Sprintf("disk operation %d is not supported in a browser", operation))
	}
}

// convertOutcome takes an element of the result of Promise.allSettled.
func (disk *Disk) convertOutcome(request node.DiskRequest, outcome js.Value) (result node.DiskResult) {
	switch value := outcome.Get("value"); {
	case outcome.Get("status").String() == "rejected":
		result.Err = errors.New(js.Global().Call("String", outcome.Get("reason")).String())
	case request.Operation == node.DiskList:
		for index := range value.Length() {
			entry := value.Index(index)
			result.Files = append(result.Files, node.FileInfo{Name: entry.Index(0).String(), SizeBytes: int64(entry.Index(1).Int())})
		}
	case request.Operation == node.DiskRead && value.IsUndefined():
		result.Err = fmt.Errorf("read %s: %w", request.Name, fs.ErrNotExist)
	case request.Operation == node.DiskRead:
		result.Data = slices.Clone(disk.Host.readBytes(value))
	}
	return result
}
