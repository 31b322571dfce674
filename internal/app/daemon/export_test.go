package daemon

import (
	"context"
	"log/slog"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
)

// OpenServer lets a test read the machines of a server that runs the meeting.
func OpenServer(ctx context.Context, loaded *config.LoadedServer, logger *slog.Logger) (*Server, error) {
	credentials, err := loadCredentials(loaded, logger)
	if err != nil {
		return nil, err
	}
	return openServer(ctx, serverMode{meeting: loaded, credentials: credentials, processState: &console.ProcessState{}, membership: &membershipKeeper{files: loaded}}, logger)
}

// SelectDefaultSpoolDirectory is the choice of StartSpeaker without SpeakerOptions.DataDirectory.
var SelectDefaultSpoolDirectory = selectDefaultSpoolDirectory
