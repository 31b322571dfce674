package main

import (
	"fmt"

	"example.com/meshrelay/internal/app/config"
)

type rotateKeyCommand struct {
	directoryArgument
	Retire bool `help:"Instead, stop accepting the earlier keys. Links that they signed stop working."`
}

// Run changes only the operator's files, and prints the next steps.
func (command *rotateKeyCommand) Run() error {
	directory, err := config.OpenDirectory(command.Directory)
	if err != nil {
		return err
	}
	if command.Retire {
		count, err := directory.RetireTokenKeys()
		if err == nil {
			fmt.Printf("Retired %d earlier key(s) in deployment.yaml.\n%s\n", count, reloadStep)
		}
		return err
	}
	err = directory.RotateAuthorityKey()
	if err == nil {
		fmt.Printf(`Wrote a new authority.key. Earlier links stay valid, and new ones work after step 1.
1. %s
2. Copy authority.key to the servers that offer sign-in, and reload those. If you use rehearsals, distribute agent.yaml.
3. Issue new links. Once nobody needs the earlier ones, run this command with --retire.
`, reloadStep)
	}
	return err
}
