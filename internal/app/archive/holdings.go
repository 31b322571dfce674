package archive

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
)

const (
	// OutdatedMarkerName is the empty file of a data directory that can lack what its server has acknowledged.
	OutdatedMarkerName = "disk-outdated"
	// ReportDirectoryName is the directory of a statistics.Store in a data directory.
	ReportDirectoryName = "reports"
	// ServerOnlyDirectoryName is the directory of the sharing choices in a data directory.
	ServerOnlyDirectoryName = "server-only"
	// holdingsName follows ControlRefillPath in the request for a server's holdings.
	holdingsName = "holdings"
)

// holdings describes what a data directory has.
type holdings struct {
	// Logs has the intact entries of each control log, by file name.
	Logs map[string]heldLog `json:"logs"`
	// Ledgers has the contents of each ledger. A late resend adds chunks to its seal.
	Ledgers map[segment.MeetingID][]byte `json:"ledgers"`
	// Tombstones has the contents of each tombstone.
	Tombstones map[segment.MeetingID][]byte `json:"tombstones"`
	// ServerOnlyPaths has the empty file of each subject that has selected "servers only".
	ServerOnlyPaths []string `json:"server_only_paths"`
	// Text is as textlog.Store.GetSubmissions.
	Text textlog.Holdings `json:"text"`
	// Reports has the statistics.Header.Sequence of each intact report, by path.
	Reports map[string]uint64 `json:"reports"`
	// IsOutdated is true if the directory has OutdatedMarkerName.
	IsOutdated bool `json:"is_outdated"`
}

type heldLog struct {
	Meeting string            `json:"meeting"`
	IDs     []control.EntryID `json:"ids"`
}

// holdingsSource is a server of a backup's region, or its data directory.
type holdingsSource interface {
	fetchHoldings(ctx context.Context) (holdings, error)
	// fetchReport takes a key of holdings.Reports.
	fetchReport(ctx context.Context, reportPath string) ([]byte, error)
}

func readHeldLogs(files fs.FS) map[string]heldLog {
	logs := map[string]heldLog{}
	names, _ := fs.Glob(files, "control-*") // The pattern is valid.
	for _, name := range names {
		if !control.IsFileName(name) && name != control.InstallationFileName {
			continue
		}
		data, _ := fs.ReadFile(files, name) // A backup of that directory reports a damaged or unreadable file.
		file, _ := control.ParseFile(data)
		logs[name] = heldLog{Meeting: file.Meeting, IDs: listEntryIDs(file)}
	}
	return logs
}

func listEntryIDs(file control.File) (ids []control.EntryID) {
	for _, entry := range file.Entries {
		ids = append(ids, entry.ID)
	}
	return ids
}

func readReportSequences(files fs.FS) map[string]uint64 {
	sequences := map[string]uint64{}
	paths, _ := fs.Glob(files, ReportDirectoryName+"/[^.]*") // The pattern is valid.
	for _, reportPath := range paths {
		data, _ := fs.ReadFile(files, reportPath) // A backup of that directory reports a damaged or unreadable file.
		if header, err := statistics.ParseHeader(reportPath, data); err == nil {
			sequences[reportPath] = header.Sequence
		}
	}
	return sequences
}

// readMeetingFiles returns the contents of each meeting's file of fileType.
func readMeetingFiles(files fs.FS, fileType segment.FileType) map[segment.MeetingID][]byte {
	contents := map[segment.MeetingID][]byte{}
	paths, _ := fs.Glob(files, "rec-*."+string(fileType)) // The pattern is valid.
	for _, filePath := range paths {
		if name, isValid := segment.ParseFileName(filePath); isValid {
			contents[name.Meeting], _ = fs.ReadFile(files, filePath) // A backup of that directory reports an unreadable file.
		}
	}
	return contents
}

// readHoldings omits holdings.Text, which a running server has in memory.
func readHoldings(files fs.FS) holdings {
	_, err := fs.Stat(files, OutdatedMarkerName)
	serverOnlyPaths, _ := fs.Glob(files, ServerOnlyDirectoryName+"/[^.]*") // The pattern is valid.
	return holdings{
		Logs: readHeldLogs(files), Ledgers: readMeetingFiles(files, segment.LedgerFile), Tombstones: readMeetingFiles(files, segment.TombstoneFile),
		ServerOnlyPaths: serverOnlyPaths, Reports: readReportSequences(files), IsOutdated: !errors.Is(err, fs.ErrNotExist),
	}
}

func (source DirectorySource) fetchHoldings(context.Context) (held holdings, err error) {
	held = readHoldings(source.Files)
	held.Text, err = textlog.ReadSubmissions(source.Files)
	return held, err
}

func (source DirectorySource) fetchReport(_ context.Context, reportPath string) ([]byte, error) {
	return fs.ReadFile(source.Files, reportPath)
}

func (source ServerSource) fetchHoldings(ctx context.Context) (held holdings, err error) {
	err = source.sendRequest(ctx, siblingTimeout, http.MethodGet, ControlRefillPath+holdingsName, nil, newJSONReader(&held))
	return held, err
}

func (source ServerSource) fetchReport(ctx context.Context, reportPath string) (data []byte, err error) {
	requestPath := ControlRefillPath + ReportDirectoryName + "/" + url.PathEscape(path.Base(reportPath))
	err = source.sendRequest(ctx, controlTimeout, http.MethodGet, requestPath, nil, newJSONReader(&data))
	return data, err
}

func isReportPath(name string) bool {
	return fs.ValidPath(name) && path.Dir(name) == ReportDirectoryName
}

// IsHoldingsPath reports whether urlPath is that of a backup's request, which a server also answers during a rehearsal.
func IsHoldingsPath(urlPath string) bool {
	name, isBelow := strings.CutPrefix(urlPath, ControlRefillPath)
	return isBelow && (name == holdingsName || isReportPath(name))
}

// serveHoldings answers a backup in this server's region. name is holdingsName or the path of a report.
func (refiller *Refiller) serveHoldings(writer http.ResponseWriter, request *http.Request, name string) error {
	if err := refiller.authenticateSibling(request); err != nil {
		return err
	}
	files := refiller.Files
	if refiller.MeetingFiles != nil {
		files = refiller.MeetingFiles
	}
	if name != holdingsName {
		data, err := fs.ReadFile(files, name)
		if err == nil {
			httpapi.WriteJSON(writer, data)
		}
		return err
	}
	if refiller.SaveReport != nil {
		refiller.SaveReport()
	}
	held := readHoldings(files)
	if refiller.GetTextSubmissions != nil {
		held.Text = refiller.GetTextSubmissions()
	}
	httpapi.WriteJSON(writer, held)
	return nil
}
