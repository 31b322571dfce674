package branding

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.com/meshrelay/internal/app/eventtext/textlog"
)

// The first byte of a record is its kind. A part continues with the image's digest, its offset as a uint32, and the image's bytes from there.
// A field continues with a fieldRecord in JSON.
const (
	partKind, fieldKind = 'p', 'f'
	digestLength        = 32
	partHeaderBytes     = 1 + digestLength + 4
)

const colorField, logoField, waitingImageField = "color", "logo", "waiting_image"

var colorPattern = regexp.MustCompile(`^#([0-9a-f]{3}){1,2}$`)

// Change is the body of PATCH /api/console/meetings/NAME/branding. A nil field stays as it is, and an empty one is removed.
type Change struct {
	Color        *string `json:"color,omitempty"`
	Logo         *[]byte `json:"logo,omitempty"`
	WaitingImage *[]byte `json:"waiting_image,omitempty"`
}

// fieldRecord sets one field, so that concurrent changes of different fields both count. The highest revision wins.
type fieldRecord struct {
	Name string `json:"name"`
	// Value is a color, an image's digest, or empty.
	Value    string `json:"value"`
	Revision int64  `json:"revision"`
}

// state is a function of a set of records. It is immutable once its records are applied.
type state struct {
	fields map[string]fieldRecord
	// images has the bytes by digest, including replaced images.
	images    map[string][]byte
	sizeBytes int
}

func newState() *state {
	return &state{fields: map[string]fieldRecord{}, images: map[string][]byte{}}
}

func getDigest(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data))[:digestLength] }

// applyRecord ignores a record of an unknown kind or format. An image's parts precede the field that names it.
func (current *state) applyRecord(payload []byte) {
	current.sizeBytes += len(payload)
	var field fieldRecord
	switch {
	case payload[0] == partKind && len(payload) > partHeaderBytes:
		digest, offset := string(payload[1:1+digestLength]), binary.BigEndian.Uint32(payload[1+digestLength:])
		if int64(offset) == int64(len(current.images[digest])) { // Any other part is a copy from a repeated request.
			current.images[digest] = append(current.images[digest], payload[partHeaderBytes:]...)
		}
	case payload[0] == fieldKind && json.Unmarshal(payload[1:], &field) == nil:
		if old := current.fields[field.Name]; cmp.Or(cmp.Compare(field.Revision, old.Revision), cmp.Compare(field.Value, old.Value)) > 0 {
			current.fields[field.Name] = field
		}
	}
}

// encodeChange returns the records of change, or an error that names the invalid field. nowMs orders it among concurrent changes.
func (current *state) encodeChange(change Change, nowMs int64) (records [][]byte, err error) {
	var fieldRecords [][]byte
	addField := func(name, value string) {
		encoded, _ := json.Marshal(fieldRecord{Name: name, Value: value, Revision: max(current.fields[name].Revision+1, nowMs)}) // It is plain data.
		fieldRecords = append(fieldRecords, append([]byte{fieldKind}, encoded...))
	}
	if change.Color != nil {
		color := strings.ToLower(strings.TrimSpace(*change.Color))
		if color != "" {
			if color = "#" + strings.TrimPrefix(color, "#"); !colorPattern.MatchString(color) {
				return nil, fmt.Errorf("color is %.40q, expected hexadecimal RGB such as #0a66c2", *change.Color)
			}
		}
		addField(colorField, color)
	}
	for _, image := range []struct {
		name  string
		data  *[]byte
		limit ImageLimit
	}{{logoField, change.Logo, LogoLimit}, {waitingImageField, change.WaitingImage, WaitingImageLimit}} {
		switch {
		case image.data == nil:
		case len(*image.data) == 0:
			addField(image.name, "")
		default:
			if err := image.limit.checkImage(*image.data); err != nil {
				return nil, fmt.Errorf("%s %w", image.name, err)
			}
			records = append(records, encodeParts(*image.data)...)
			addField(image.name, getDigest(*image.data))
		}
	}
	if len(fieldRecords) == 0 {
		return nil, fmt.Errorf("nothing to change, expected %s, %s or %s", colorField, logoField, waitingImageField)
	}
	return append(records, fieldRecords...), nil
}

func encodeParts(data []byte) (records [][]byte) {
	header, offset := append([]byte{partKind}, getDigest(data)...), uint32(0)
	for part := range slices.Chunk(data, textlog.MaxPayloadBytes-partHeaderBytes) {
		records = append(records, slices.Concat(header, binary.BigEndian.AppendUint32(nil, offset), part))
		offset += uint32(len(part))
	}
	return records
}
