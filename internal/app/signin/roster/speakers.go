package roster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.com/meshrelay/internal/base/csvtable"
	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
)

// SpeakersFileName is the default name of the file of speaker IDs, beside the authority key.
const SpeakersFileName = "speakers.csv"

// maxAssignedID is the highest ID that a new speaker gets. Servers give the higher ones to guests.
const maxAssignedID = auth.FirstGuestSpeakerID - 1

var speakerColumns = []csvtable.Column{
	{Names: []string{"subject"}, IsRequired: true, IsValue: subjectPattern.MatchString}, {Names: []string{"speaker_id"}, IsRequired: true},
}

// LoadSpeakerIDs reads the speaker ID of each subject. A missing file has no speakers.
func LoadSpeakerIDs(path string) (map[string]media.SpeakerID, error) {
	ids := map[string]media.SpeakerID{}
	text, err := csvtable.LoadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return ids, nil
	}
	if err != nil {
		return nil, err
	}
	table, err := csvtable.Parse(path, text, speakerColumns)
	if err != nil {
		return nil, err
	}
	subjects, spellings := map[media.SpeakerID]string{}, table.GetValues(table.Positions[0])
	err = table.VisitRows(func(row csvtable.Row) error {
		number, err := strconv.ParseUint(row.Cells[1], 10, 16)
		subject, id := auth.NormalizeSubject(row.Cells[0]), media.SpeakerID(number)
		if err != nil || id == 0 || id > media.MaxSpeakerID || subject == "" {
			return fmt.Errorf("subject is %q and speaker_id is %q, expected a subject and an ID from 1 to %d",
				subject, row.Cells[1], media.MaxSpeakerID)
		}
		// A file can list "ann@example.com." beside "ann@example.com". A link carries each ID, so both stay reserved.
		if !strings.EqualFold(subject, row.Cells[0]) && slices.Contains(spellings, subject) {
			subject = row.Cells[0]
		}
		if ids[subject] != id && (ids[subject] != 0 || subjects[id] != "") {
			return fmt.Errorf("subject %q or speaker_id %d is in an earlier row, expected each once", subject, id)
		}
		ids[subject], subjects[id] = id, subject
		return nil
	})
	if err != nil {
		return nil, err
	}
	return ids, nil
}

// RecordSpeakers adds the subjects of speakers to the file at path. It fails if that would give one of them another ID.
func RecordSpeakers(path string, speakers []auth.Claims) error {
	var assigned []*auth.Claims
	for _, claims := range speakers {
		assigned = append(assigned, &claims)
	}
	if err := assignSpeakerIDs(path, assigned); err != nil {
		return err
	}
	if !slices.EqualFunc(assigned, speakers, func(actual *auth.Claims, expected auth.Claims) bool { return actual.Speaker == expected.Speaker }) {
		return fmt.Errorf("%s has other speakers, expected a new file", path)
	}
	return nil
}

// assignSpeakerIDs sets the ID of each speaker from the file at path. A new subject gets the highest
// ID plus 1, which is on disk before any token carries it: two speakers with one ID would supersede
// each other. The temporary file is also the lock against a concurrent assignment.
func assignSpeakerIDs(path string, speakers []*auth.Claims) (err error) {
	if len(speakers) == 0 {
		return nil
	}
	lockPath := path + ".lock"
	file, err := os.OpenFile(lockPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists: another `meshrelay token` is running, or one was interrupted and the file must be removed", lockPath)
	}
	if err != nil {
		return fmt.Errorf("record speaker IDs: %w", err)
	}
	records, err := extendSpeakerIDs(path, speakers)
	if err == nil {
		err = cmp.Or(csvtable.Write(file, records), file.Sync())
	}
	if err = cmp.Or(err, file.Close()); err == nil {
		err = os.Rename(lockPath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(lockPath))
	}
	return durable.SyncDirectory(filepath.Dir(path))
}

// extendSpeakerIDs sets the ID of each speaker, and returns the new records of the file at path.
func extendSpeakerIDs(path string, speakers []*auth.Claims) ([][]string, error) {
	ids, err := LoadSpeakerIDs(path)
	if err != nil {
		return nil, err
	}
	var highestID media.SpeakerID
	for _, id := range ids {
		if id <= maxAssignedID { // A file of an earlier release can have higher IDs, which their subjects keep.
			highestID = max(highestID, id)
		}
	}
	for _, speaker := range speakers {
		if ids[speaker.Subject] == 0 {
			if highestID++; highestID > maxAssignedID {
				return nil, fmt.Errorf("%s: speaker %q needs ID %d, expected at most %d; remove the file between meetings to start again at 1", path, speaker.Subject, highestID, maxAssignedID)
			}
			ids[speaker.Subject] = highestID
		}
		speaker.Speaker = ids[speaker.Subject]
	}
	records := [][]string{{"subject", "speaker_id"}}
	for _, subject := range slices.SortedFunc(maps.Keys(ids), func(left, right string) int { return cmp.Compare(ids[left], ids[right]) }) {
		records = append(records, []string{subject, strconv.Itoa(int(ids[subject]))})
	}
	return records, nil
}
