package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/recording/segment"
)

// siblingTimeout bounds the delay that an unreachable sibling adds to a backup, and the wait for what a sibling has.
const siblingTimeout = 5 * time.Second

// SiblingLogs is what the servers of a region know of the meetings. A data directory cannot show that its server has missed one.
type SiblingLogs struct {
	// logs has the union of their control logs, by file name.
	logs map[string]heldLog
	// origins has the segment.Seal.Origins of all their ledgers of each meeting.
	origins map[segment.MeetingID][]segment.Origin
	// tombstones has the union of their tombstones of each meeting.
	tombstones map[segment.MeetingID]segment.Tombstone
	// serverOnlyPaths has the union of their holdings.ServerOnlyPaths.
	serverOnlyPaths map[string]bool
	// text has the union of their captions, questions and votes. No seal lists a decision from after a meeting's end.
	text textlog.Holdings
	// reports has, by path, the contents of each report that is absent or older in the data directory.
	reports map[string]fetchedReport
	// haveAllAnswered is true if logs lacks no log of a sibling.
	haveAllAnswered bool
	// IsSufficient is true if all servers were read, or all but one and none of those is outdated. One of them then has each
	// confirmed command and each confirmed record of text.
	IsSufficient bool
}

type fetchedReport struct {
	header statistics.Header
	data   []byte
}

// siblingAnswer is the result of one server. Without err, source has held.
type siblingAnswer struct {
	source holdingsSource
	held   holdings
	err    error
}

// FetchSiblingLogs asks the servers of the region, and needs only the fields Deployment, ID, SigningKey, Client, Files and OpenLocalDirectory.
// With an error, the result has the answers of the remaining servers.
func (refiller *Refiller) FetchSiblingLogs(ctx context.Context) (SiblingLogs, error) {
	siblings, err := refiller.listOtherServers(int(refiller.ID.Region))
	if err != nil {
		return SiblingLogs{}, err
	}
	answers := make([]siblingAnswer, len(siblings))
	var ownError error
	var requests sync.WaitGroup
	for index, sibling := range siblings {
		requests.Go(func() { answers[index] = refiller.fetchAnswer(ctx, sibling) })
	}
	if len(siblings) > 0 {
		own := siblings[0]
		own.URL = refiller.Deployment.GetServer(refiller.ID).URL
		_, ownError = own.fetchHoldings(ctx) // The request makes a running server save its report.
	}
	requests.Wait()
	logs := SiblingLogs{
		logs: map[string]heldLog{}, origins: map[segment.MeetingID][]segment.Origin{}, tombstones: map[segment.MeetingID]segment.Tombstone{},
		serverOnlyPaths: map[string]bool{}, text: textlog.Holdings{}, reports: map[string]fetchedReport{},
	}
	sequences := readReportSequences(refiller.Files)
	unreadCount, hasOutdatedSibling := 0, false
	for index, answer := range answers {
		if answer.err == nil {
			answer.err = logs.addAnswer(ctx, answer, sequences)
		}
		if hasOutdatedSibling = hasOutdatedSibling || answer.held.IsOutdated; answer.err != nil {
			unreadCount, err = unreadCount+1, errors.Join(err, fmt.Errorf("%v: %w", siblings[index], answer.err))
		}
	}
	if logs.haveAllAnswered = unreadCount == 0; unreadCount > 0 {
		unreadCount += refiller.countRetiredSiblings(unreadCount == len(siblings))
	}
	logs.IsSufficient = unreadCount == 0 || unreadCount == 1 && !hasOutdatedSibling
	waitCtx, cancel := context.WithTimeout(ctx, siblingTimeout)
	defer cancel()
	if ownError == nil { // A server that does not run receives nothing.
		waitForText(waitCtx, refiller.Files, logs.text)
		logs.waitForCommands(waitCtx, refiller.Files)
		waitForReplays(waitCtx, refiller.Files)
	}
	return logs, err
}

// countRetiredSiblings returns the number of servers that the region had when this server last ran, and has no longer. Each can have
// confirmed data together with a server that does not answer. With includesEarlier it adds those that were retired before, since a start
// does not show that the server has caught up.
func (refiller *Refiller) countRetiredSiblings(includesEarlier bool) (count int) {
	identity, err := ReadIdentity(refiller.Files)
	if err != nil { // CopyDirectory refuses such a directory.
		return 0
	}
	current := refiller.Deployment.Regions[refiller.ID.Region].ListServers()
	for _, name := range identity.Regions[identity.Region].Servers {
		if (name != segment.VacantName || includesEarlier) && !slices.ContainsFunc(current, func(server deployment.Server) bool { return server.Name == name }) {
			count++
		}
	}
	return count
}

func (refiller *Refiller) fetchAnswer(ctx context.Context, sibling ServerSource) (answer siblingAnswer) {
	answer.source = sibling
	if answer.held, answer.err = sibling.fetchHoldings(ctx); answer.err == nil || refiller.OpenLocalDirectory == nil {
		return answer
	}
	if files := refiller.OpenLocalDirectory(sibling.Name); files != nil {
		answer.source = DirectorySource{Files: files}
		answer.held, answer.err = answer.source.fetchHoldings(ctx)
	}
	return answer
}

// addAnswer also fetches each report that is later than in sequences, which it updates.
func (logs *SiblingLogs) addAnswer(ctx context.Context, answer siblingAnswer, sequences map[string]uint64) error {
	logs.text.AddHoldings(answer.held.Text)
	for id, data := range answer.held.Ledgers {
		ledger, _ := segment.ParseLedger(data) // A damaged ledger states nothing.
		logs.origins[id] = append(logs.origins[id], ledger.Seal.Origins...)
	}
	for id, data := range answer.held.Tombstones {
		tombstone, _ := segment.ParseTombstone(data) // A damaged tombstone states nothing.
		tombstone.Merge(logs.tombstones[id])
		logs.tombstones[id] = tombstone
	}
	for _, choicePath := range answer.held.ServerOnlyPaths {
		if name, isBelow := strings.CutPrefix(choicePath, ServerOnlyDirectoryName+"/"); isBelow && control.GetPseudonym(name) == name {
			logs.serverOnlyPaths[choicePath] = true
		}
	}
	for name, log := range answer.held.Logs {
		if known := logs.logs[name]; known.Meeting != "" {
			log.Meeting = known.Meeting
		}
		log.IDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(log.IDs, logs.logs[name].IDs))))
		logs.logs[name] = log
	}
	for path, sequence := range answer.held.Reports {
		if sequence <= sequences[path] || !isReportPath(path) {
			continue
		}
		data, err := answer.source.fetchReport(ctx, path)
		if err != nil {
			return err
		}
		header, err := statistics.ParseHeader(path, data)
		if err != nil {
			return err
		}
		logs.reports[path], sequences[path] = fetchedReport{header, data}, header.Sequence
	}
	return nil
}

// countLackedCommands returns the number of entries that the servers have in the log fileName, and that are not in heldIDs.
func (logs *SiblingLogs) countLackedCommands(fileName string, heldIDs []control.EntryID) int {
	lacked := map[control.EntryID]bool{}
	for _, id := range logs.logs[fileName].IDs {
		lacked[id] = true
	}
	for _, id := range heldIDs {
		delete(lacked, id)
	}
	return len(lacked)
}

// waitForCommands waits until ctx ends for the data directory files to have the entries of logs, which its server can still be receiving.
func (logs *SiblingLogs) waitForCommands(ctx context.Context, files fs.FS) {
	for isWaiting := true; isWaiting; isWaiting = timeutil.SleepUnlessDone(ctx, sealPollInterval) {
		held := readHeldLogs(files)
		if !slices.ContainsFunc(slices.Collect(maps.Keys(logs.logs)), func(name string) bool { return logs.countLackedCommands(name, held[name].IDs) > 0 }) {
			return
		}
	}
}

// addSiblingChunks adds to a seal of the copy what the region has recorded since, so that its lack shows also after a restore.
func (job *directoryCopy) addSiblingChunks(id segment.MeetingID) {
	if seal := &job.meetings[id].ledger.Seal; hasSignature(*seal, job.region) {
		isOfOtherRegion := func(origin segment.Origin) bool { return origin.Region != segment.GetSignerID(job.region) }
		seal.MergeSeal(segment.Seal{Origins: slices.DeleteFunc(slices.Clone(job.Siblings.origins[id]), isOfOtherRegion)})
	}
}

// writeSiblingChoices adds the selections of "servers only" that other servers have to the copy.
func (job *directoryCopy) writeSiblingChoices() error {
	for choicePath := range job.Siblings.serverOnlyPaths {
		if err := job.WriteFile(choicePath, nil); err != nil {
			return err
		}
	}
	return nil
}

// writeSiblingReports adds the reports of other servers to the copy, unless their meeting is deleted.
func (job *directoryCopy) writeSiblingReports() error {
	schedule := job.installation.GetSchedule()
	for path, report := range job.Siblings.reports {
		state, _ := schedule.FindMeeting(report.header.Meeting)
		meeting := job.meetings[segment.GetMeetingID(report.header.Meeting)]
		if report.header.Rehearsal == "" && (state.IsDeleted || meeting != nil && meeting.tombstone.Scope == segment.WholeMeeting) {
			continue
		}
		if err := job.WriteFile(path, report.data); err != nil {
			return err
		}
	}
	return nil
}
