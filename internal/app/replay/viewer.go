package replay

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/connlimit"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

const (
	// PlaybackPath answers a participant's token with a Playback. A POST also carries a Viewing.
	PlaybackPath   = "/api/replay/playback"
	filePathPrefix = "/api/replay/files/"
	// ticketLifetime bounds the use of a file's URL by whoever finds it in a log. The page then gets a new URL.
	ticketLifetime = 4 * time.Hour
	// accessCheckInterval is how long a response can outlast a removal, a withdrawal or the start of a live meeting.
	accessCheckInterval = 100 * time.Millisecond
	// pausedRetryHint keeps the requests of waiting pages rare during a live meeting.
	pausedRetryHint = 30 * time.Second
)

var (
	errNotPublished = httpapi.NewProblem(http.StatusNotFound, "this meeting has no replay, or it is no longer available")
	errNotStored    = httpapi.NewProblem(http.StatusServiceUnavailable, "the replay is still being copied to this server")
	errPaused       = &httpapi.Problem{
		Status: http.StatusServiceUnavailable, Detail: "replays are paused during a live meeting; this page continues when it has ended", RetryAfter: pausedRetryHint,
		Extensions: map[string]any{"is_paused": true},
	}
	contentTypes = map[string]string{".mp4": "video/mp4", ".vtt": "text/vtt; charset=utf-8", ".json": "application/json"}
)

// Playback is what a player needs. Its paths are for one server and one viewer, and need no Authorization header.
type Playback struct {
	// Digest changes when the files do.
	Digest    string           `json:"digest"`
	VideoPath string           `json:"video_path"`
	Chapters  []export.Chapter `json:"chapters"`
	Captions  []CaptionTrack   `json:"captions"`
	// LanguagePaths has, by tag, the video with each language's interpreters.
	LanguagePaths map[string]string `json:"language_paths"`
}

// CaptionTrack is a WebVTT file.
type CaptionTrack struct {
	Language    string `json:"language"`
	Path        string `json:"path"`
	IsAutomatic bool   `json:"is_automatic,omitempty"`
}

// Mount adds the endpoints of viewers and of other servers. They run behind the process's other goroutines.
func (library *Library) Mount(mux *http.ServeMux) {
	queue := httpapi.NewWorkQueue()
	mux.Handle("OPTIONS /api/replay/", httpapi.NoContentHandler)
	for pattern, handler := range map[string]httpapi.HandlerFunc{
		"GET " + PlaybackPath: library.servePlayback, "POST " + PlaybackPath: library.servePlayback, "GET " + filePathPrefix + "{digest}/{name}": library.serveFile,
		"GET " + copyPathPrefix + "{directory}/{name}": library.serveCopy, "GET " + readinessPathPrefix + "{request}": library.serveReadiness,
	} {
		mux.Handle(pattern, httpapi.AllowCrossOrigin(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			queue.ServeRequest(handler, writer, request)
		})))
	}
}

// AuthenticateViewer returns the claims of a request that may watch the replay of its token's meeting, and that meeting.
func (library *Library) AuthenticateViewer(request *http.Request) (claims auth.Claims, meeting control.MeetingState, err error) {
	claims, err = httpapi.Authenticate(request, library.config.Deployment.GetTokenKeys(), auth.Attendee, auth.Speaker, auth.Interpreter, auth.Producer, auth.Captioner)
	if err == nil {
		err = httpapi.DelayRequest(request, library.config.IsResuming)
	}
	if err == nil {
		meeting, err = library.checkAccess(claims, library.config.GetControl())
	}
	claims.Expiry, claims.ExpiryAfterEnd = claims.GetExpiry(meeting.EndTime), time.Time{}
	return claims, meeting, err
}

// checkAccess returns the meeting of claims if they may watch its replay now. snapshot may be nil.
func (library *Library) checkAccess(claims auth.Claims, snapshot *control.Snapshot) (control.MeetingState, error) {
	if snapshot == nil {
		return control.MeetingState{}, httpapi.ErrUnavailable
	}
	meeting, _ := snapshot.Schedule.FindMeeting(claims.Meeting)
	switch now := time.Now(); {
	case !now.Before(claims.GetExpiry(meeting.EndTime)):
		return meeting, httpapi.NewProblem(http.StatusUnauthorized, "%v", auth.ErrExpired)
	case !snapshot.Schedule.HasReplay(now, meeting), library.isDeleted(meeting):
		return meeting, errNotPublished
	case meeting.IsViewerRemoved(claims.Subject), meeting.Name == snapshot.Meeting && snapshot.IsRevoked(claims.Subject):
		return meeting, httpapi.NewProblem(http.StatusForbidden, "%v", control.ErrActorRevoked)
	}
	return meeting, nil
}

// checkIdle returns nil if no live meeting needs the network. snapshot may be nil.
func (library *Library) checkIdle(snapshot *control.Snapshot) error {
	switch {
	case snapshot == nil:
		return httpapi.ErrUnavailable
	case library.isPaused(snapshot):
		return errPaused
	}
	return nil
}

// servePlayback puts a ticket in the paths, since a video element sends no token. The ticket is a token signed with this server's
// key, so a URL in a proxy's log admits to nothing but the replay.
func (library *Library) servePlayback(writer http.ResponseWriter, request *http.Request) error {
	claims, meeting, err := library.AuthenticateViewer(request)
	if err == nil && request.Method == http.MethodPost {
		err = library.noteViewing(writer, request, claims, meeting.Replay)
	}
	if err = cmp.Or(err, library.checkIdle(library.config.GetControl())); err != nil {
		return err
	}
	stored := library.findStored(meeting.Replay)
	if stored == nil {
		return errNotStored
	}
	expiry := slices.MinFunc([]time.Time{claims.Expiry, time.Now().Add(ticketLifetime)}, time.Time.Compare)
	ticket, err := auth.IssueToken(suite.Standard{}, library.config.SigningKey, auth.Claims{
		Meeting: claims.Meeting, Subject: claims.Subject, Role: auth.Attendee, Expiry: expiry, Name: library.findSignerName(httpapi.GetBearerToken(request)),
	})
	if err != nil {
		return err
	}
	getPath := func(name string) string {
		return filePathPrefix + meeting.Replay.Digest + "/" + url.PathEscape(name) + "?ticket=" + ticket
	}
	playback := Playback{Digest: meeting.Replay.Digest, VideoPath: getPath(export.MixedFileName), Chapters: stored.Chapters, Captions: stored.listCaptions(getPath)}
	playback.LanguagePaths = map[string]string{}
	for _, language := range stored.Languages {
		playback.LanguagePaths[language.String()] = getPath(export.GetLanguageFileName(language))
	}
	httpapi.WriteJSON(writer, playback)
	return nil
}

// getSignerName is the Name in a ticket whose link has a signature of key.
func getSignerName(key ed25519.PublicKey) string { return hex.EncodeToString(key[:8]) }

// findSignerName returns getSignerName of the key that has signed token, or "".
func (library *Library) findSignerName(token string) string {
	keys := library.config.Deployment.GetTokenKeys()
	for index, key := range keys {
		// The caller has verified token, so the last key needs no second check.
		if index == len(keys)-1 || auth.IsSignedByAny(suite.Standard{}, keys[index:index+1], token) {
			return getSignerName(key)
		}
	}
	return ""
}

func (library *Library) serveFile(writer http.ResponseWriter, request *http.Request) error {
	key, _ := library.config.SigningKey.Public().(ed25519.PublicKey)
	claims, err := auth.VerifyToken(suite.Standard{}, []ed25519.PublicKey{key}, request.URL.Query().Get("ticket"), time.Now())
	if err != nil {
		return httpapi.NewProblem(http.StatusUnauthorized, "ticket: %v", err)
	}
	if claims.Role != auth.Attendee { // This key also signs the tokens of guests.
		return httpapi.NewProblem(http.StatusUnauthorized, "ticket: role is %v, expected a ticket from %s", claims.Role, PlaybackPath)
	}
	if !slices.ContainsFunc(library.config.Deployment.GetTokenKeys(), func(key ed25519.PublicKey) bool { return getSignerName(key) == claims.Name }) {
		return httpapi.NewProblem(http.StatusUnauthorized, "ticket: the key of its link is retired")
	}
	connlimit.ProtectRequest(request.Context())
	if err := httpapi.DelayRequest(request, library.config.IsResuming); err != nil {
		return err
	}
	meeting, err := library.checkAccess(claims, library.config.GetControl())
	if err != nil {
		return err
	}
	stored, name := library.findUnchanged(meeting.Replay), request.PathValue("name")
	switch {
	case stored == nil:
		return errNotStored
	case request.PathValue("digest") != meeting.Replay.Digest || stored.Digests[name] == "":
		return errNotPublished
	}
	file, err := os.OpenInRoot(stored.directory, name)
	if err != nil {
		library.stored.Delete(getDirectoryName(meeting.Replay)) // The next job verifies the files.
		return errNotStored
	}
	writer.Header().Set("ETag", `"`+stored.Digests[name]+`"`)
	countBytes := func(byteCount uint64) {
		stored.sentBytes.Add(byteCount)
		library.viewerBytes.Add(byteCount)
	}
	return sendFile(writer, request, file, countBytes, func() error {
		snapshot := library.config.GetControl()
		_, err := library.checkAccess(claims, snapshot)
		return cmp.Or(err, library.checkIdle(snapshot))
	})
}

// sendFile answers with the requested range of file, and closes it. The response ends early once checkPermission fails.
func sendFile(writer http.ResponseWriter, request *http.Request, file *os.File, countBytes func(uint64), checkPermission func() error) error {
	defer func() { _ = file.Close() }() // It was only read.
	checkTime := time.Now()
	if err := checkPermission(); err != nil {
		return err
	}
	readChecked := func(buffer []byte) (int, error) {
		if time.Since(checkTime) >= accessCheckInterval {
			if err := checkPermission(); err != nil {
				return 0, err
			}
			checkTime = time.Now()
		}
		byteCount, err := file.Read(buffer)
		countBytes(uint64(byteCount))
		return byteCount, err
	}
	writer.Header().Set("Content-Type", contentTypes[filepath.Ext(file.Name())])
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	http.ServeContent(writer, request, "", time.Time{}, struct {
		io.Reader
		io.Seeker
	}{readerFunc(readChecked), file})
	return nil
}
