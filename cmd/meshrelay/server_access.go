package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/httpapi"
)

// serverAccessFlags say how an operator's command reaches the running servers.
type serverAccessFlags struct {
	Link       string `arg:"" optional:"" env:"MESHRELAY_LINK" help:"An operator's link; for a recording or a rebroadcast also a producer's. Other users of this machine can read an argument, but not the variable."`
	Deployment string `placeholder:"FILE|URL" help:"A deployment.yaml, or a server that publishes it and takes the command. The default is the link's server."`
	CAFile     string `name:"ca-file" type:"path" placeholder:"FILE" help:"PEM certificates to trust besides the system's."`
}

type serverAccess struct {
	deployment *config.Deployment
	client     *http.Client
	token      string
	// preferredURL is the URL of --deployment if isServerExplicit is true, and otherwise that of the link's server.
	preferredURL     string
	isServerExplicit bool
}

func (flags *serverAccessFlags) resolveAccess(ctx context.Context) (access serverAccess, err error) {
	if flags.Link == "" {
		return access, errors.New("link is missing, expected an operator's link as an argument or in MESHRELAY_LINK")
	}
	link, err := config.ParseLink(flags.Link)
	if err != nil {
		return access, err
	}
	access.token, access.preferredURL = link.Token, link.ServerURL
	if access.client, err = httpapi.NewClient(flags.CAFile); err != nil {
		return access, err
	}
	if access.deployment, err = config.FetchDeployment(ctx, access.client, cmp.Or(flags.Deployment, link.ServerURL)); err != nil {
		return access, fmt.Errorf("%w (if the link's server is down, name deployment.yaml or another server with --deployment)", err)
	}
	if serverURL := strings.TrimSuffix(flags.Deployment, "/"); slices.Contains(access.deployment.GetServerURLs(), serverURL) {
		access.preferredURL, access.isServerExplicit = serverURL, true
	}
	return access, nil
}
