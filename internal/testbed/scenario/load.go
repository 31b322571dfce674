package scenario

import "errors"

// Load reads the scenario at path, with the files that it extends.
func Load(path string) (*Scenario, error) { return nil, errors.New("load scenario: not implemented") }

// Parse is Load for a file whose contents are data.
func Parse(path string, data []byte) (*Scenario, error) { return Load(path) }
