package daemon

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/protocol/control"
)

// restoreRecordName starts with a dot, so a backup omits the file.
const restoreRecordName = ".restore.json"

// writeRestoreRecord records in dataDirectory that it was restored from backupDirectory.
func writeRestoreRecord(dataDirectory, backupDirectory string) error {
	record := control.RestoreRecord{Time: time.Now().UTC(), Meetings: []string{}}
	for _, meeting := range readInstallationLog(backupDirectory).GetSchedule().Meetings {
		record.Meetings = append(record.Meetings, meeting.Name)
	}
	data, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return durable.CreateFile(filepath.Join(dataDirectory, restoreRecordName), 0o600, data)
}

// readRestoreRecord returns the zero value for a directory that was not restored, and after an error.
func readRestoreRecord(dataDirectory string) (control.RestoreRecord, error) {
	var record control.RestoreRecord
	data, err := os.ReadFile(filepath.Join(dataDirectory, restoreRecordName))
	if err == nil {
		err = json.Unmarshal(data, &record)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return control.RestoreRecord{}, fmt.Errorf("read %s: %w", restoreRecordName, err)
	}
	return record, nil
}
