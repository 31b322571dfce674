package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"strings"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/web"
)

type speakerCommand struct {
	agentFlags
	studioFlags
	DataDirectory   string         `type:"path" placeholder:"DIR" help:"Holds the chunks that are not saved yet. The default is in the user's profile."`
	ListenWHIP      netip.AddrPort `name:"listen-whip" placeholder:"IP:PORT" help:"Also accept WHIP from an encoder on another machine, at this address of this one. Media uses the next port. It needs --whip-certificate or --whip-no-tls."`
	WHIPCertificate string         `name:"whip-certificate" type:"path" and:"tls" xor:"tls" placeholder:"FILE" help:"PEM certificate chain for --listen-whip."`
	WHIPKey         string         `name:"whip-key" type:"path" and:"tls" placeholder:"FILE" help:"PEM key of --whip-certificate."`
	WHIPNoTLS       bool           `name:"whip-no-tls" xor:"tls" help:"Serve --listen-whip by HTTP. The speaker's token then crosses the network unencrypted."`
	Synthetic       bool           `help:"Publish pseudo-random frames at the meeting's bit rates, which no browser plays, instead of accepting WHIP."`
}

// Run publishes until a signal arrives or the servers refuse the speaker.
func (command *speakerCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if command.Link == "" {
		return errors.New("link is missing, expected the speaker's link as an argument or in MESHRELAY_LINK")
	}
	options, err := command.getOptions()
	if err != nil {
		return err
	}
	agent, err := command.loadAgent()
	if err != nil {
		return err
	}
	participant, err := command.resolveParticipant(ctx, agent, command.Link)
	if err != nil {
		return err
	}
	ctx, stopSignals := cancelOnHangup(ctx)
	defer stopSignals()
	if command.Synthetic {
		return daemon.RunSyntheticSpeaker(ctx, participant, command.DataDirectory, logger)
	}
	// The managed listen_http belongs to the attendee agent, which may run on the same machine.
	participant.Agent.ListenHTTP = cmp.Or(command.ListenHTTP, netip.AddrPortFrom(agent.ListenHTTP.Addr(), web.SpeakerAgentPort))
	speaker, err := daemon.StartSpeakerAgent(ctx, participant, options, logger)
	if err != nil {
		return err
	}
	fmt.Printf("Speaker page:  %s\nWHIP endpoint: %s (the bearer token is the link's token)\n", config.FormatLink(speaker.URL, participant.Token), speaker.URL+web.WHIPPath)
	if command.ListenWHIP.IsValid() {
		scheme := map[bool]string{true: "http", false: "https"}[command.WHIPNoTLS]
		fmt.Printf("Other machines can publish to %s://%v%s, with media on UDP port %d.\n", scheme, command.ListenWHIP, web.WHIPPath, options.GetMediaAddress().Port())
	}
	if speaker.Studio != nil {
		fmt.Println(strings.Join(speaker.Studio.DescribeInputs(), "\n"))
	}
	err = speaker.WaitForEnd(ctx)
	speaker.Stop()
	return cmp.Or(err, speaker.GetLossError())
}

func (command *speakerCommand) getOptions() (options daemon.SpeakerOptions, err error) {
	address := command.ListenWHIP
	if hasTransport := command.WHIPCertificate != "" || command.WHIPNoTLS; hasTransport != address.IsValid() {
		return options, errors.New("expected --listen-whip together with --whip-certificate and --whip-key, or on a trusted network with --whip-no-tls")
	}
	if address.IsValid() && (address.Addr().IsUnspecified() || address.Port() == 0 || address.Port() == math.MaxUint16) {
		return options, fmt.Errorf("--listen-whip is %v, expected the IP address at which the encoder reaches this machine, and a port from 1 to %d", address, math.MaxUint16-1)
	}
	certificate := config.TLS{CertificateFile: command.WHIPCertificate, KeyFile: command.WHIPKey}
	options = daemon.SpeakerOptions{DataDirectory: command.DataDirectory, ListenWHIP: address, WHIPCertificate: certificate}
	options.StudioAddresses, err = command.getStudioAddresses()
	return options, err
}
