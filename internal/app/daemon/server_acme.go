package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"os"

	"example.com/meshrelay/internal/app/acme"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/driver/native"
)

// acmeService orders a server's certificate for as long as its process runs. The zero value does nothing.
type acmeService struct {
	manager  *acme.Manager
	service  *httpService
	stopTask func()
}

// startACME returns once the data directory has a certificate or ctx ends, or at once if loaded names no ACME directory. The caller calls stop.
func startACME(ctx context.Context, loaded *config.LoadedServer, lock *native.DirectoryLock, logger *slog.Logger) (running acmeService, err error) {
	if loaded.TLS.ACME.DirectoryURL == "" {
		return running, nil
	}
	trust, err := httpapi.LoadTrust(loaded.TLS.CAFile, false)
	if err != nil {
		return running, fmt.Errorf("tls.ca_file is unusable: %w", err)
	}
	manager := acme.NewManager(acme.Config{
		DirectoryURL: loaded.TLS.ACME.DirectoryURL, Email: loaded.TLS.ACME.Email, HTTPClient: trust.NewClient(), Logger: logger,
		ReadFile:    func() ([]byte, error) { return os.ReadFile(loaded.GetCertificateFiles().CertificateFile) },
		ReplaceFile: func(data []byte) error { return lock.ReplaceFile(config.ACMECertificateFileName, data) },
	}, acme.Members{})
	if running.service, err = listenHTTP(ctx, loaded.Listen.ACME, manager, nil, logger); err != nil {
		return running, fmt.Errorf("listen.acme is unusable: %w", err)
	}
	running.manager = manager
	running.updateMembers(loaded)
	running.service.startServing(func(err error) { logger.Error("ACME challenges are no longer answered", "error", err) })
	running.stopTask = startTask(ctx, manager.Run)
	manager.WaitForCertificate(ctx)
	return running, nil
}

// updateMembers applies the names and servers of loaded. Siblings answer challenges on the same port as this server.
func (running acmeService) updateMembers(loaded *config.LoadedServer) {
	if running.manager == nil {
		return
	}
	getHostName := func(text string) string {
		parsed, _ := url.Parse(text) // The deployment is valid.
		if parsed.Scheme != "https" {
			return ""
		}
		return parsed.Hostname()
	}
	self, port := loaded.Deployment.GetServer(loaded.ID), running.service.listener.Addr().(*net.TCPAddr).AddrPort().Port()
	members := acme.Members{OwnName: getHostName(self.URL), SharedName: getHostName(loaded.Deployment.LinkURL), SigningKey: loaded.Secrets.SigningKey}
	for _, region := range loaded.Deployment.Regions {
		for _, server := range region.IterateServers() {
			if server.Name != self.Name {
				members.Siblings = append(members.Siblings, acme.Sibling{Address: netip.AddrPortFrom(server.IngestAddress.Addr(), port), SigningKey: server.SigningKey})
			}
		}
	}
	running.manager.SetMembers(members)
}

func (running acmeService) stop() {
	if running.manager != nil {
		running.stopTask()
		running.service.closeService()
	}
}
