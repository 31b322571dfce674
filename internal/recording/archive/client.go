package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/httpapi"
)

const (
	// controlTimeout bounds a listing or a deletion, and so the delay that a paused server adds to a command.
	controlTimeout = 20 * time.Second
	// segmentTimeout lets prefetchCount segments share a link of 2 Mbit/s.
	segmentTimeout = 2 * time.Minute
	// maxListingBytes is enough for 100,000 segments.
	maxListingBytes = 64 << 20
)

// errUnreachable marks a failure of the connection, after which a source's other segments are not tried.
var errUnreachable = errors.New("server is unreachable")

// ServerSource is a running server, reached through the API of NewHandler.
type ServerSource struct {
	Name string
	// URL is the server's base URL.
	URL string
	// Token is an operator's or a producer's.
	Token  string
	Client *http.Client
}

// GetServerSources returns every server of a deployment.
func GetServerSources(servers *deployment.Deployment, token string, client *http.Client) []ServerSource {
	var sources []ServerSource
	for _, region := range servers.Regions {
		for _, server := range region.Servers {
			sources = append(sources, ServerSource{Name: server.Name, URL: server.URL, Token: token, Client: client})
		}
	}
	return sources
}

func (source ServerSource) String() string { return source.Name }

// sendRequest passes a successful response to readBody.
func (source ServerSource) sendRequest(ctx context.Context, timeout time.Duration, method, path string, readBody func(*http.Response) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := httpapi.SendRequest(ctx, source.Client, method, strings.TrimSuffix(source.URL, "/")+PathPrefix+path, source.Token, nil)
	if problem, isProblem := errors.AsType[*httpapi.Problem](err); isProblem {
		return fmt.Errorf("%d %s: %w", problem.Status, http.StatusText(problem.Status), err)
	}
	if err == nil {
		defer response.Body.Close()
		err = readBody(response)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errUnreachable, err)
	}
	return nil
}

// ListFiles implements Source.
func (source ServerSource) ListFiles(ctx context.Context, meeting string) (listing Listing, err error) {
	err = source.sendRequest(ctx, controlTimeout, http.MethodGet, url.PathEscape(meeting), func(response *http.Response) error {
		return json.NewDecoder(io.LimitReader(response.Body, maxListingBytes)).Decode(&listing)
	})
	return listing, err
}

// ReadSegment implements Source.
func (source ServerSource) ReadSegment(ctx context.Context, meeting, name string) (data []byte, err error) {
	err = source.sendRequest(ctx, segmentTimeout, http.MethodGet, url.PathEscape(meeting)+"/"+url.PathEscape(name), func(response *http.Response) (readError error) {
		data, readError = readSegmentData(response.Body, name, response.ContentLength)
		return readError
	})
	return data, err
}

// DeleteMeeting deletes a meeting's recording on every server. It refuses a name that no reachable server
// knows, since the tombstone would keep a future meeting of that name from being recorded.
func DeleteMeeting(ctx context.Context, meeting string, servers []ServerSource) error {
	sources := make([]Source, len(servers))
	for index, server := range servers {
		sources[index] = server
	}
	if _, err := Open(ctx, meeting, sources); err != nil && !errors.Is(err, ErrDeleted) {
		return err
	}
	failures := make([]error, len(servers))
	var group sync.WaitGroup
	for index, server := range servers {
		group.Go(func() {
			if err := server.sendRequest(ctx, controlTimeout, http.MethodDelete, url.PathEscape(meeting), func(*http.Response) error { return nil }); err != nil {
				failures[index] = fmt.Errorf("%v: %w", server, err)
			}
		})
	}
	group.Wait()
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("these servers did not confirm the deletion of meeting %q; each deletes it once it reaches a server of its region that did, or when the deletion is repeated:\n%w", meeting, err)
	}
	return nil
}
