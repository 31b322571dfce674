package localcluster

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker"
)

// AddSpeaker returns the claims of a speaker with the next speaker ID.
func (cluster *Cluster) AddSpeaker(name string, region int) auth.Claims {
	claims := auth.Claims{Subject: name, Name: name, Role: auth.Speaker, Speaker: media.SpeakerID(len(cluster.Speakers) + 1), Region: cluster.Deployment.Regions[region].Name}
	cluster.Speakers = append(cluster.Speakers, claims)
	return claims
}

// AddInterpreter is AddSpeaker for an interpreter into language.
func (cluster *Cluster) AddInterpreter(name string, region int, language media.Language) auth.Claims {
	claims := cluster.AddSpeaker(name, region)
	claims.Role, claims.Language = auth.Interpreter, language
	cluster.Speakers[len(cluster.Speakers)-1] = claims
	return claims
}

// StartSpeaker starts a speaker agent in this process, with the next speaker ID, and returns it with the
// link of its page. observer may be nil. The caller calls the agent's Stop.
func (cluster *Cluster) StartSpeaker(
	ctx context.Context, name string, region int, observer speaker.Observer, logger *slog.Logger, edits ...func(*daemon.SpeakerOptions),
) (*daemon.SpeakerAgent, string, error) {
	return cluster.StartPublisher(ctx, cluster.AddSpeaker(name, region), observer, logger, edits...)
}

// StartPublisher is StartSpeaker for the result of AddSpeaker or AddInterpreter.
func (cluster *Cluster) StartPublisher(
	ctx context.Context, claims auth.Claims, observer speaker.Observer, logger *slog.Logger, edits ...func(*daemon.SpeakerOptions),
) (*daemon.SpeakerAgent, string, error) {
	name := claims.Name
	token, err := cluster.IssueToken(claims)
	if err != nil {
		return nil, "", err
	}
	participant, err := daemon.ResolveParticipant(ctx, cluster.GetAgentConfig(), token)
	if err != nil {
		return nil, "", fmt.Errorf("start speaker %s: %w", name, err)
	}
	options := daemon.SpeakerOptions{DataDirectory: filepath.Join(cluster.directory, "spools"), Observer: observer}
	for _, editOptions := range edits {
		editOptions(&options)
	}
	agent, err := daemon.StartSpeakerAgent(ctx, participant, options, logger.With("speaker", name))
	if err != nil {
		return nil, "", fmt.Errorf("start speaker %s: %w", name, err)
	}
	return agent, config.FormatLink(agent.URL, token), nil
}

// StartAttendee starts an attendee agent in this process, and returns it with the link of its page.
// It sets options.Link. The caller calls the agent's Stop.
func (cluster *Cluster) StartAttendee(ctx context.Context, name string, region int, options daemon.AttendeeOptions, logger *slog.Logger) (*daemon.AttendeeAgent, string, error) {
	token, err := cluster.IssueToken(auth.Claims{Subject: name, Role: auth.Attendee, Region: cluster.Deployment.Regions[region].Name})
	if err != nil {
		return nil, "", err
	}
	options.Link = token
	agent, err := daemon.StartAttendeeAgent(ctx, cluster.GetAgentConfig(), options, logger.With("attendee", name))
	if err != nil {
		return nil, "", fmt.Errorf("start attendee %s: %w", name, err)
	}
	return agent, config.FormatLink(agent.URL, token), nil
}
