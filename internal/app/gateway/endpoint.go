package gateway

import (
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/pion/sdp/v3"

	"example.com/meshrelay/internal/app/httpapi"
)

const (
	sdpMediaType     = "application/sdp"
	trickleMediaType = "application/trickle-ice-sdpfrag"
	// maxSDPBytes is about four times Chromium's offer for eight tracks with all its codecs.
	maxSDPBytes = 128 << 10
	// drainDuration lets a publisher's last packets, which its DELETE request can overtake, become frames.
	drainDuration = 200 * time.Millisecond
)

// endpoint is the HTTP protocol that WHIP and WHEP share.
type endpoint struct {
	gateway *Gateway
	path    string
	// profile is the URI by which a client recognizes the endpoint's protocol, or "".
	profile string
	// createSession authorizes request, reads its offer and starts a session.
	createSession func(writer http.ResponseWriter, request *http.Request) (*session, *sdp.SessionDescription, error)
}

func (endpoint *endpoint) mountHandlers(mux *http.ServeMux) {
	mux.Handle(endpoint.path, httpapi.AllowCrossOrigin(httpapi.HandlerFunc(endpoint.serveEndpoint)))
	mux.Handle(endpoint.path+"/{session}", httpapi.AllowCrossOrigin(httpapi.HandlerFunc(endpoint.serveSession)))
}

func (endpoint *endpoint) serveEndpoint(writer http.ResponseWriter, request *http.Request) error {
	switch request.Method {
	case http.MethodPost:
		return endpoint.answerOffer(writer, request)
	case http.MethodOptions:
		writer.Header().Set("Accept-Post", sdpMediaType)
	case http.MethodGet, http.MethodHead:
		writer.Header().Set("Content-Type", sdpMediaType)
		if endpoint.profile != "" {
			writer.Header().Set("Link", "<"+endpoint.profile+`>; rel="profile"`)
		}
	default:
		return refuseMethod(writer, request, "GET, HEAD, OPTIONS, POST")
	}
	return nil
}

func (endpoint *endpoint) answerOffer(writer http.ResponseWriter, request *http.Request) error {
	session, answer, err := endpoint.createSession(writer, request)
	if err != nil {
		return err
	}
	body, err := answer.Marshal()
	if err != nil {
		session.close()
		return fmt.Errorf("encode the SDP answer: %w", err)
	}
	writer.Header().Set("Content-Type", sdpMediaType)
	// ffmpeg cannot read a chunked response, which net/http sends for a large body of unknown length.
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.Header().Set("Location", endpoint.path+"/"+session.id)
	writer.WriteHeader(http.StatusCreated)
	_, _ = writer.Write(body) // Without the answer, the session ends at connectTimeout.
	return nil
}

func (endpoint *endpoint) serveSession(writer http.ResponseWriter, request *http.Request) error {
	if request.Method == http.MethodOptions {
		writer.Header().Set("Accept-Patch", trickleMediaType)
		return nil
	}
	session, err := endpoint.gateway.findSession(request.PathValue("session"), httpapi.GetBearerToken(request))
	if err != nil {
		return err
	}
	switch request.Method {
	case http.MethodDelete:
		if session.isPublisher {
			time.Sleep(drainDuration)
		}
		session.close()
	case http.MethodPatch:
		return session.acceptCandidates(writer, request)
	case http.MethodGet, http.MethodHead:
		writer.WriteHeader(http.StatusNoContent)
	default:
		return refuseMethod(writer, request, "DELETE, GET, HEAD, OPTIONS, PATCH")
	}
	return nil
}

// acceptCandidates acknowledges trickled candidates, which the gateway does not need, and refuses
// an ICE restart (RFC 9725, section 4.3.1).
func (session *session) acceptCandidates(writer http.ResponseWriter, request *http.Request) error {
	fragment, err := readBody(writer, request, trickleMediaType)
	if err != nil {
		return err
	}
	offer := session.connection.RemoteDescription()
	for line := range strings.Lines(string(fragment)) {
		line = strings.TrimSpace(line)
		if line != "" && !strings.HasPrefix(line, "a=") && !strings.HasPrefix(line, "m=") {
			return httpapi.NewProblem(http.StatusBadRequest, "the SDP fragment has the line %q, expected only a= and m= lines", line)
		}
		if strings.HasPrefix(line, "a=ice-ufrag:") && (offer == nil || !strings.Contains(offer.SDP, line+"\r\n")) {
			return httpapi.NewProblem(http.StatusUnprocessableEntity, "ICE restarts are not supported: create a new session")
		}
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func readOffer(writer http.ResponseWriter, request *http.Request, rules offerRules) (*offer, error) {
	body, err := readBody(writer, request, sdpMediaType)
	if err != nil {
		return nil, err
	}
	return parseOffer(body, rules)
}

func readBody(writer http.ResponseWriter, request *http.Request, expectedType string) ([]byte, error) {
	contentType := request.Header.Get("Content-Type")
	if mediaType, _, _ := mime.ParseMediaType(contentType); mediaType != expectedType {
		return nil, httpapi.NewProblem(http.StatusUnsupportedMediaType, "Content-Type is %q, expected %q", contentType, expectedType)
	}
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(connectTimeout)) // Test recorders have no deadlines.
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxSDPBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, httpapi.NewProblem(http.StatusRequestEntityTooLarge, "the body is larger than %d bytes", maxSDPBytes)
	}
	if err != nil {
		return nil, httpapi.NewProblem(http.StatusBadRequest, "the body is incomplete: %v", err)
	}
	return body, nil
}

func refuseMethod(writer http.ResponseWriter, request *http.Request, allowedMethods string) error {
	writer.Header().Set("Allow", allowedMethods)
	return httpapi.NewProblem(http.StatusMethodNotAllowed, "the method is %s, expected one of %s", request.Method, allowedMethods)
}
