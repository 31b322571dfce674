package main

import (
	"cmp"
	"context"
	"net/netip"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
)

// agentFlags are the flags that the attendee and speaker commands share.
type agentFlags struct {
	connectionFlags
	ListenHTTP netip.AddrPort `name:"listen-http" placeholder:"IP:PORT" help:"Loopback address of the agent's pages. Port 0 selects a free one."`
	Set        []string       `sep:"none" placeholder:"KEY=VALUE" help:"Change a relay setting for this agent only."`
}

// connectionFlags also apply to the relay command. Each replaces a key of agent.yaml.
type connectionFlags struct {
	Link       string         `arg:"" optional:"" env:"MESHRELAY_LINK" help:"The meeting link, or its token alone. Other users of this machine can read an argument, but not the variable."`
	Config     string         `type:"path" env:"MESHRELAY_AGENT_CONFIG" placeholder:"FILE" help:"Managed configuration (agent.yaml)."`
	Server     []string       `placeholder:"URL" help:"A server that publishes the deployment."`
	Deployment string         `type:"path" placeholder:"FILE" help:"A deployment.yaml to use instead of asking a server."`
	Region     string         `help:"Region to join if the token names none. The default is the nearest."`
	CAFile     string         `name:"ca-file" type:"path" placeholder:"FILE" help:"PEM certificates to trust besides the system's."`
	ListenUDP  netip.AddrPort `name:"listen-udp" placeholder:"IP:PORT" help:"Local UDP address. The default is a free port."`
}

// loadAgent returns the managed configuration, or defaults if there is none, with the flags applied.
func (flags *agentFlags) loadAgent() (agent config.Agent, err error) {
	if agent, err = flags.loadConnection(); err != nil {
		return agent, err
	}
	agent.ListenHTTP = cmp.Or(flags.ListenHTTP, agent.ListenHTTP)
	return agent, agent.Validate()
}

func (flags *connectionFlags) loadConnection() (agent config.Agent, err error) {
	if agent = config.GetAgentDefaults(); flags.Config != "" {
		if agent, err = config.LoadAgent(flags.Config); err != nil {
			return agent, err
		}
	}
	if len(flags.Server) > 0 {
		agent.Servers = flags.Server
	}
	agent.DeploymentFile = cmp.Or(flags.Deployment, agent.DeploymentFile)
	agent.Region = cmp.Or(flags.Region, agent.Region)
	agent.CAFile = cmp.Or(flags.CAFile, agent.CAFile)
	agent.ListenUDP = cmp.Or(flags.ListenUDP, agent.ListenUDP)
	return agent, agent.Validate()
}

// resolveParticipant resolves credential, a link or token, and applies --set to the servers' settings.
func (flags *agentFlags) resolveParticipant(ctx context.Context, agent config.Agent, credential string) (*daemon.Participant, error) {
	participant, err := daemon.ResolveParticipant(ctx, agent, credential)
	if err != nil {
		return nil, err
	}
	return participant, participant.Deployment.Settings.ApplyAssignments(flags.Set)
}
