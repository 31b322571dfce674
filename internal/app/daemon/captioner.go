package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"example.com/meshrelay/internal/app/autocaption"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

var errMeetingEnded = errors.New("the meeting has ended")

// RunCaptioner joins as an attendee with credential, a captioner's or producer's link, and captions what that plays. It returns nil
// when ctx or the meeting ends. It sets the fields of captionConfig that describe the servers.
func RunCaptioner(ctx context.Context, agent config.Agent, credential string, captionConfig autocaption.Config, logger *slog.Logger) error {
	agent.UploadLimit = -1 // Recognizers can take every core, so no attendee may depend on this machine.
	participant, err := ResolveParticipant(ctx, agent, credential)
	if err != nil {
		return err
	}
	if role := participant.Claims.Role; role != auth.Captioner && role != auth.Producer {
		return fmt.Errorf("the link's role is %v, expected a link from `meshrelay token --role captioner`", role)
	}
	captionConfig.Deployment, captionConfig.Region, captionConfig.Token = &participant.Deployment.Deployment, participant.Region, participant.Token
	captionConfig.HTTPClient, captionConfig.Logger = participant.HTTPClient, logger
	captioner, err := autocaption.New(captionConfig)
	if err != nil {
		return err
	}
	if err := captioner.CheckPrograms(ctx); err != nil {
		return err
	}
	listener, err := StartAttendee(participant, logger, captioner)
	if err != nil {
		return err
	}
	defer listener.Stop()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return captioner.Run(ctx, func() bool {
			status := listener.GetStatus()
			return status.State == attendee.Joined && !status.AreServersSilent
		})
	})
	tasks.Go(func() error {
		return pollUntilError(ctx, func() error {
			switch status := listener.GetStatus(); {
			case status.View.Phase == control.Ended:
				return errMeetingEnded
			case status.State == attendee.Refused:
				return errors.New("the servers refused the link: " + status.Refusal)
			}
			return nil
		})
	})
	if err := tasks.Wait(); !errors.Is(err, errMeetingEnded) {
		return err
	}
	logger.Info("meeting has ended")
	return nil
}
