// Package parking carries out the operator's commands that park, resume and check a deployment. Their only state is the deployment
// file in the operator's directory: each step writes that file, and then has the servers confirm it. So every command can be repeated.
package parking

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
)

const (
	pollInterval = 200 * time.Millisecond
	// requestTimeout includes TLS on the longest link, and an fsync.
	requestTimeout = 10 * time.Second
	// tokenSubject names the commands in the servers' logs. tokenLifetime tolerates a difference between the clocks.
	tokenSubject, tokenLifetime = "meshrelay deployment", time.Hour
)

// errInUse ends a wait at once.
var errInUse = errors.New("runs a live meeting or a rehearsal; end that first")

// Operator acts on the servers of Directory, with its authority key.
type Operator struct {
	Directory *config.Directory
	Client    *http.Client
	// Timeout is the longest time without progress.
	Timeout time.Duration
	// Output receives a line for each step.
	Output       io.Writer
	authorityKey ed25519.PrivateKey
}

// NewOperator reads the deployment file and the authority key under path.
func NewOperator(path string, client *http.Client, timeout time.Duration, output io.Writer) (_ *Operator, err error) {
	operator := &Operator{Client: client, Timeout: timeout, Output: output}
	if operator.Directory, err = config.OpenDirectory(path); err != nil {
		return nil, err
	}
	operator.authorityKey, err = config.LoadAuthorityKey(filepath.Join(path, config.AuthorityKeyFileName))
	return operator, err
}

func (operator *Operator) newClient(server deployment.Server) (console.Client, error) {
	token, err := auth.IssueToken(suite.Standard{}, operator.authorityKey, auth.Claims{
		Meeting: operator.Directory.Deployment.Meeting, Subject: tokenSubject, Role: auth.Operator, Expiry: time.Now().Add(tokenLifetime),
	})
	return console.Client{HTTPClient: operator.Client, ServerURL: server.URL, Token: token}, err
}

// listServers returns the servers of the regions for whose name isSelected is true.
func (operator *Operator) listServers(isSelected func(region string) bool) (servers []deployment.Server) {
	for _, region := range operator.Directory.Deployment.Regions {
		if isSelected(region.Name) {
			servers = append(servers, region.ListServers()...)
		}
	}
	return servers
}

func (operator *Operator) listAllServers() []deployment.Server {
	return operator.listServers(func(string) bool { return true })
}

// retryUntilTimeout calls attempt until it returns nil or errInUse, or Timeout has passed. It returns the last result.
func (operator *Operator) retryUntilTimeout(ctx context.Context, attempt func() error) error {
	for deadline := time.Now().Add(operator.Timeout); ; {
		if err := attempt(); err == nil || errors.Is(err, errInUse) || time.Now().After(deadline) || !timeutil.SleepUnlessDone(ctx, pollInterval) {
			return err
		}
	}
}

// fetchStatus returns an error unless server is in order and runs the membership of the directory.
func (operator *Operator) fetchStatus(ctx context.Context, server deployment.Server) (status console.MembershipStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	client, err := operator.newClient(server)
	if err == nil {
		status, err = client.FetchMembershipStatus(ctx)
	}
	switch expected := operator.Directory.Deployment; {
	case err != nil:
		return status, fmt.Errorf("does not answer: %w", err)
	case status.Generation > expected.Parking.Generation:
		return status, fmt.Errorf("has generation %d, expected %d; this directory is an outdated copy", status.Generation, expected.Parking.Generation)
	case status.Generation < expected.Parking.Generation:
		return status, fmt.Errorf("has generation %d, expected %d", status.Generation, expected.Parking.Generation)
	case status.Digest != expected.ComputeMembershipDigest():
		return status, fmt.Errorf("has other servers, addresses or keys than this directory; copy %s to it, and reload it", config.DeploymentFileName)
	case status.Obstacle != "":
		return status, errors.New(status.Obstacle)
	}
	return status, nil
}

// sendMembership returns nil once server has stored membership, a result of config.Deployment.SignMembership.
func (operator *Operator) sendMembership(ctx context.Context, server deployment.Server, membership []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := httpapi.SendRequest(ctx, operator.Client, http.MethodPut, server.URL+config.MembershipPath, "", bytes.NewReader(membership))
	if err != nil {
		return fmt.Errorf("has not stored the list of servers: %w", err)
	}
	return response.Body.Close()
}

// waitForServers sends the directory's membership to servers, and returns nil once all of them run it and are in order.
// With needsIdle, a live meeting or a rehearsal is an error.
func (operator *Operator) waitForServers(ctx context.Context, servers []deployment.Server, needsIdle bool) error {
	membership, err := operator.Directory.Deployment.SignMembership(operator.authorityKey)
	if err != nil {
		return err
	}
	return operator.retryUntilTimeout(ctx, func() error {
		return callServers(servers, func(_ int, server deployment.Server) error {
			if err := operator.sendMembership(ctx, server, membership); err != nil {
				return err
			}
			status, err := operator.fetchStatus(ctx, server)
			if needsIdle && status.IsInUse {
				return errInUse
			}
			return err
		})
	})
}

// callServers runs call for each of servers at once, and returns their errors, each after the server's name.
func callServers(servers []deployment.Server, call func(index int, server deployment.Server) error) error {
	failures := make([]error, len(servers))
	var calls sync.WaitGroup
	for index, server := range servers {
		calls.Go(func() {
			if err := call(index, server); err != nil {
				failures[index] = fmt.Errorf("server %s %w", server.Name, err)
			}
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}
