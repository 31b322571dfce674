package archive

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

const (
	// IdentityPath publishes the segment.Identity of a server's data directory. It needs no token.
	IdentityPath    = "/api/directory"
	identityTimeout = 2 * time.Second
)

var (
	// ErrForeignDirectory reports a data directory that is not known to belong to the deployment.
	ErrForeignDirectory = errors.New("the data directory is not known to belong to this deployment")
	// ErrClaimUndecided reports that too few servers have answered to tell an upgrade or new keys from a mistake.
	ErrClaimUndecided = errors.New("the data directory has other keys or none, and too few servers confirm its origin")
)

// directoryDescription is the response of IdentityPath.
type directoryDescription struct {
	segment.Identity
	// EpochDigests identifies the media that the server holds of the meeting in the query, by default of its current one.
	// Only a claim of segment.UnnamedDeployment compares them, so a directory that never had that ID omits them.
	EpochDigests []string `json:"epoch_digests"`
}

// getEpochDigests returns a digest of each speaker's epoch in chunks. Epochs are random, so two deployments share none.
func getEpochDigests(chunks ranges.Set) (digests []string) {
	for _, part := range chunks {
		if !history.IsHistoryStream(part.Stream) {
			digest := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(part.Stream.Epoch)))
			digests = append(digests, hex.EncodeToString(digest[:8]))
		}
	}
	slices.Sort(digests)
	return slices.Compact(digests)
}

// Claim decides whether a server may use its data directory. The directory names the deployment by its authority key.
//
// A replacement of the keys changes that name for all servers at once, and keeps their URLs, whereas a mistake
// concerns one server. So a directory with other keys and the same URL is accepted if most of the region's servers
// have had those keys too. An upgrade is alike: a directory that names no deployment is accepted if most of them have
// had such a one, and have no other recording of the current meeting.
type Claim struct {
	// Stored is the directory's identity, and Next what it becomes. They are equal for a new directory.
	Stored, Next segment.Identity
	// IsNew is true if the directory has no identity file.
	IsNew   bool
	files   fs.FS
	meeting string
	// readError is why a directory with data has no valid identity.
	readError error
	// witnesses are the other servers that are asked.
	witnesses     []ServerSource
	readOnce      sync.Once
	unnamedChunks ranges.Set
}

// ReadClaim reads the identity of files, the data directory of server id, and nothing else in it.
func ReadClaim(files fs.FS, meeting string, servers *deployment.Deployment, id deployment.ServerID, client *http.Client) *Claim {
	claim := &Claim{files: files, meeting: meeting, Next: segment.NewIdentity(servers, id), witnesses: GetServerSources(servers, "", client)}
	region := servers.Regions[id.Region].ListServers()
	claim.witnesses = slices.DeleteFunc(claim.witnesses, func(source ServerSource) bool {
		isInRegion := slices.ContainsFunc(region, func(server deployment.Server) bool { return server.Name == source.Name })
		return source.Name == servers.GetServer(id).Name || len(region) > 1 && !isInRegion
	})
	var err error
	claim.Stored, err = ReadIdentity(files)
	if err != nil {
		claim.Stored, claim.IsNew = claim.Next, true
		if !errors.Is(err, fs.ErrNotExist) || hasServerFiles(files) {
			claim.readError = err
		}
		return claim
	}
	current := claim.Next.GetDeploymentID()
	earlier := slices.DeleteFunc(slices.Clone(claim.Stored.Deployments), func(id segment.DeploymentID) bool { return id == current })
	claim.Next.Deployments = append(earlier, current)
	return claim
}

func hasServerFiles(files fs.FS) bool {
	entries, _ := fs.ReadDir(files, ".") // A directory that cannot be listed fails when it is opened.
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), "rec-") || strings.HasPrefix(entry.Name(), "control-") || entry.Name() == ReportDirectoryName
	})
}

// Check returns nil if the directory belongs to the deployment. Otherwise the error wraps ErrForeignDirectory, or
// ErrClaimUndecided if a later call may succeed.
func (claim *Claim) Check(ctx context.Context) error {
	stored, next := claim.Stored, claim.Next
	isUnnamed := stored.GetDeploymentID() == segment.UnnamedDeployment
	foreign := fmt.Errorf("%w: server %s of deployment %s wrote it, expected deployment %s",
		ErrForeignDirectory, stored.GetServerName(), stored.GetDeploymentID(), next.GetDeploymentID())
	switch {
	case claim.readError != nil:
		return fmt.Errorf("%w: %w", ErrForeignDirectory, claim.readError)
	case stored.GetDeploymentID() == next.GetDeploymentID():
		return nil
	case !slices.Contains(stored.Regions[stored.Region].Servers, next.GetServerName()), !isUnnamed && stored.URL != next.URL:
		return foreign
	}
	if isUnnamed {
		claim.readOnce.Do(func() { claim.unnamedChunks = claim.readChunks(ctx) })
	}
	confirmingCount, contradictingCount := claim.askWitnesses(ctx)
	serverCount := len(claim.witnesses) + 1
	switch {
	case contradictingCount > confirmingCount && 2*contradictingCount >= serverCount:
		return fmt.Errorf("%w; the directories of %d other servers have another origin", foreign, contradictingCount)
	case 2*(confirmingCount+1) > serverCount:
		return nil
	}
	return ErrClaimUndecided
}

// askWitnesses counts the other servers whose directories have the origin of this one, and those that have another.
func (claim *Claim) askWitnesses(ctx context.Context) (confirmingCount, contradictingCount int) {
	answers := make([]directoryDescription, len(claim.witnesses))
	_ = callServers(claim.witnesses, func(index int, server ServerSource) error { // A server that does not answer is not counted.
		path := IdentityPath + "?meeting=" + url.QueryEscape(claim.meeting)
		return server.sendRequest(ctx, identityTimeout, http.MethodGet, path, nil, newJSONReader(&answers[index]))
	})
	ownDigests := getEpochDigests(claim.unnamedChunks)
	hasRecording := len(ownDigests) > 0 ||
		claim.Stored.GetDeploymentID() == segment.UnnamedDeployment && readTombstone(claim.files, claim.meeting).Scope != segment.NoDeletion
	for _, answer := range answers {
		hasOtherRecording := hasRecording && answer.Region == claim.Next.Region && len(answer.EpochDigests) > 0 &&
			!slices.ContainsFunc(ownDigests, func(digest string) bool { return slices.Contains(answer.EpochDigests, digest) })
		if slices.Contains(answer.Deployments, claim.Stored.GetDeploymentID()) && !hasOtherRecording {
			confirmingCount++
		} else if len(answer.Deployments) > 0 {
			contradictingCount++
		}
	}
	return confirmingCount, contradictingCount
}

// ListDeploymentIDs returns the deployments that have used the data directories of those of servers that answer.
func ListDeploymentIDs(ctx context.Context, servers *deployment.Deployment, client *http.Client) []segment.DeploymentID {
	sources := GetServerSources(servers, "", client)
	ids := make([][]segment.DeploymentID, len(sources))
	_ = callServers(sources, func(index int, server ServerSource) error {
		var answer directoryDescription
		err := server.sendRequest(ctx, identityTimeout, http.MethodGet, IdentityPath, nil, newJSONReader(&answer))
		if slices.Contains(answer.Deployments, segment.ComputeDeploymentID(servers)) { // Otherwise the server has not accepted its directory.
			ids[index] = answer.Deployments
		}
		return err
	})
	return slices.Concat(ids...)
}

// GetUnnamedChunks returns the current meeting's chunks if the directory names no deployment, and meeting is that one or empty.
// Check must have been called.
func (claim *Claim) GetUnnamedChunks(meeting string) ranges.Set {
	if meeting != "" && meeting != claim.meeting {
		return nil
	}
	return claim.unnamedChunks
}

// readChunks returns the chunks of the current meeting's readable segments.
func (claim *Claim) readChunks(ctx context.Context) ranges.Set {
	listing, _ := listSegments(claim.files, claim.meeting) // The store reports what is unreadable.
	for _, listed := range listing.Segments {
		if _, isKnown := listed.getChunks(); !isKnown {
			listing.Acknowledged.AddSet(scanSegment(ctx, DirectorySource{Files: claim.files}, claim.meeting, listed.Name).GetChunkSet())
		}
	}
	return listing.Acknowledged
}

// NewIdentityHandler returns the handler of IdentityPath. getChunks returns those of a meeting, or for "" of the current one.
func NewIdentityHandler(identity segment.Identity, getChunks func(meeting string) ranges.Set) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		description := directoryDescription{Identity: identity}
		if slices.Contains(identity.Deployments, segment.UnnamedDeployment) {
			description.EpochDigests = getEpochDigests(getChunks(request.URL.Query().Get("meeting")))
		}
		httpapi.WriteJSON(writer, description)
	})
}

// readLargeJSON decodes the body of an authenticated request that holds a set of chunks.
func readLargeJSON(writer http.ResponseWriter, request *http.Request, target any) error {
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestBytes)).Decode(target); err != nil {
		return httpapi.NewProblem(http.StatusBadRequest, "the request body is not the expected JSON: %v", err)
	}
	return nil
}
