package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"example.com/meshrelay/internal/app/branding"
)

type meetingBrandCommand struct {
	meetingFlags
	Color        *string `placeholder:"RRGGBB" help:"The color of buttons, such as 0a66c2; or none."`
	Logo         *string `placeholder:"FILE" help:"A PNG, JPEG, GIF or WebP image that is legible on black; or none."`
	WaitingImage *string `placeholder:"FILE" help:"The image that attendees see until the meeting is live, best in 16:9; or none."`
}

// Run changes the properties that the flags name.
func (command *meetingBrandCommand) Run(ctx context.Context) (err error) {
	change := branding.Change{Color: command.Color}
	if command.Color != nil && strings.EqualFold(*command.Color, "none") {
		change.Color = new("")
	}
	if change.Logo, err = readBrandingImage(command.Logo, branding.LogoLimit); err != nil {
		return fmt.Errorf("--logo %s: %w", *command.Logo, err)
	}
	if change.WaitingImage, err = readBrandingImage(command.WaitingImage, branding.WaitingImageLimit); err != nil {
		return fmt.Errorf("--waiting-image %s: %w", *command.WaitingImage, err)
	}
	if change == (branding.Change{}) {
		return errors.New("nothing to change, expected --color, --logo or --waiting-image")
	}
	access, err := command.resolveAccess(ctx)
	if err != nil {
		return err
	}
	server, err := access.findReadyServer(ctx)
	if err != nil {
		return err
	}
	if _, err := server.client.ChangeBranding(ctx, command.Name, change); err != nil {
		return err
	}
	fmt.Printf("Changed the branding of meeting %s. An open page shows it after a reload.\n", command.Name)
	return nil
}

// readBrandingImage returns the field of a branding.Change for the value of a flag.
func readBrandingImage(path *string, limit branding.ImageLimit) (*[]byte, error) {
	switch {
	case path == nil:
		return nil, nil
	case strings.EqualFold(*path, "none"):
		return &[]byte{}, nil
	}
	file, err := os.Open(*path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, branding.MaxSourceBytes+1))
	if err == nil {
		data, err = limit.ConvertImage(data)
	}
	return &data, err
}
