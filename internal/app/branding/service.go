// Package branding stores and serves a meeting's logo, color and waiting image.
//
// They are records in a log of package textlog, and so have the text's replication, repair, backup and deletion.
// journal/decisions/branding.md has the reasons.
package branding

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/httpapi"
)

const (
	// ImagePathPrefix starts the URL path of every image.
	ImagePathPrefix = "/branding/"
	// maxRequestBytes holds both images in base64.
	maxRequestBytes = 512 << 10
	// maxLogBytes allows 70 changes of both images. A replaced image stays in the log until the meeting is deleted.
	maxLogBytes = 16 << 20
	// saveTimeout exceeds the pushes of both images on the longest link, and one more round of the store.
	saveTimeout = 8 * time.Second
)

// Description is what a page needs to show a meeting's branding. Each field can be empty.
type Description struct {
	Color            string `json:"color,omitempty"`
	LogoPath         string `json:"logo_path,omitempty"`
	WaitingImagePath string `json:"waiting_image_path,omitempty"`
}

// Service is safe for concurrent use.
type Service struct {
	store     *textlog.Store
	sentBytes atomic.Uint64

	mutex sync.Mutex
	cache map[string]cachedState
}

type cachedState struct {
	*state
	held textlog.Vector
}

// NewService returns the service of the logs in store.
func NewService(store *textlog.Store) *Service {
	return &Service{store: store, cache: map[string]cachedState{}}
}

// getState reads the log of meeting only after it has changed.
func (service *Service) getState(meeting string) *state {
	log := service.store.FindLog(textlog.GetBrandingLogName(meeting))
	if log == nil {
		return newState()
	}
	service.mutex.Lock()
	defer service.mutex.Unlock()
	held := log.GetHeld()
	if cached := service.cache[meeting]; cached.state != nil && maps.Equal(cached.held, held) {
		return cached.state
	}
	current := newState()
	log.ReadRecords(&textlog.Cursor{}, func() {}, current.applyRecord)
	maps.DeleteFunc(current.images, func(digest string, _ []byte) bool {
		return digest != current.fields[logoField].Value && digest != current.fields[waitingImageField].Value
	})
	service.cache[meeting] = cachedState{state: current, held: held}
	return current
}

// DescribeBranding returns the zero value for a meeting without any.
func (service *Service) DescribeBranding(meeting string) Description {
	current := service.getState(meeting)
	getPath := func(field string) string {
		if digest := current.fields[field].Value; digest != "" {
			return ImagePathPrefix + url.PathEscape(meeting) + "/" + digest
		}
		return ""
	}
	return Description{Color: current.fields[colorField].Value, LogoPath: getPath(logoField), WaitingImagePath: getPath(waitingImageField)}
}

// ServeChange applies the Change in the body of request, which the caller has authorized, and answers once it is saved.
func (service *Service) ServeChange(writer http.ResponseWriter, request *http.Request, meeting string) error {
	var change Change
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&change); err != nil {
		return httpapi.NewProblem(http.StatusBadRequest, "the request body is not the expected JSON of at most %d bytes: %v", maxRequestBytes, err)
	}
	current := service.getState(meeting)
	records, err := current.encodeChange(change, time.Now().UnixMilli())
	if err != nil {
		return httpapi.NewProblem(http.StatusBadRequest, "%v", err)
	}
	if current.sizeBytes > maxLogBytes && records[0][0] == partKind {
		return httpapi.NewProblem(http.StatusConflict, "the meeting's present and earlier images have %d bytes, expected at most %d", current.sizeBytes, maxLogBytes)
	}
	ctx, cancel := context.WithTimeout(request.Context(), saveTimeout)
	defer cancel()
	switch err := service.store.SaveRecords(ctx, textlog.GetBrandingLogName(meeting), records); {
	case errors.Is(err, textlog.ErrDeleted) || errors.Is(err, textlog.ErrFull):
		return httpapi.NewProblem(http.StatusConflict, "%v", err)
	case err != nil:
		return httpapi.NewProblem(http.StatusServiceUnavailable, "two servers of one region did not save this within %v; it is safe to send it again", saveTimeout)
	}
	httpapi.WriteJSON(writer, service.DescribeBranding(meeting))
	return nil
}

// Mount serves the images that are in use. They need no token, so that browsers and proxies cache them: only a link's holder learns the digest.
func (service *Service) Mount(mux *http.ServeMux) {
	mux.HandleFunc("GET "+ImagePathPrefix+"{meeting}/{digest}", func(writer http.ResponseWriter, request *http.Request) {
		data, header := service.getState(request.PathValue("meeting")).images[request.PathValue("digest")], writer.Header()
		if data == nil {
			header.Set("Cache-Control", "no-store") // The image can be on its way to this server.
			http.NotFound(writer, request)
			return
		}
		header.Set("Content-Type", http.DetectContentType(data))
		header.Set("Content-Length", strconv.Itoa(len(data)))
		header.Set("Cache-Control", "public, max-age=31536000, immutable")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Content-Security-Policy", "default-src 'none'; sandbox")
		if request.Method != http.MethodHead {
			byteCount, _ := writer.Write(data) // A client that has gone needs no report.
			service.sentBytes.Add(uint64(byteCount))
		}
	})
}

// GetSentBytes returns the bytes of the images that the service has sent.
func (service *Service) GetSentBytes() uint64 { return service.sentBytes.Load() }
