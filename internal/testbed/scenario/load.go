package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"
)

// Load reads the scenario at path, with the files that it extends. An error about the contents has
// the form "FILE:LINE: KEY is VALUE, expected ...".
func Load(path string) (*Scenario, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, fmt.Errorf("load scenario: %w", err)
	}
	return Parse(path, data)
}

// Parse is Load for a file whose contents are data. path names the file in errors and locates the
// file that it extends.
func Parse(path string, data []byte) (*Scenario, error) {
	var firstError error
	scenario := readScenario(readLayers(&firstError, []string{filepath.Clean(path)}, data))
	if firstError != nil {
		return nil, firstError
	}
	return scenario, nil
}

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	return data, errors.Join(err, file.Close())
}

// readLayers returns the top-level keys of the last file of chain, followed by the keys that it
// inherits. Each file of chain extends the next.
func readLayers(firstError *error, chain []string, data []byte) mapping {
	path := chain[len(chain)-1]
	node, err := parseDocument(data)
	if err != nil && *firstError == nil {
		*firstError = fmt.Errorf("%s: %w", path, err)
	}
	top := field{firstError: firstError, file: path, line: 1, node: node}.readMapping(topLevelKeys...)
	extends := top.getField("extends")
	if !extends.isSet() {
		return top
	}
	basePath := extends.readText()
	if !filepath.IsAbs(basePath) {
		basePath = filepath.Join(filepath.Dir(path), basePath)
	}
	if slices.Contains(chain, basePath) || len(chain) >= maxExtendsDepth {
		extends.rejectValue("a chain of at most %d files without a cycle", maxExtendsDepth)
	}
	if *firstError != nil {
		return top
	}
	baseData, err := readFile(basePath)
	if err != nil {
		extends.reportError("extends: %w", err)
		return top
	}
	for _, inherited := range readLayers(firstError, append(chain, basePath), baseData).fields {
		if !top.getField(inherited.key).isSet() {
			top.fields = append(top.fields, inherited)
		}
	}
	return top
}

func parseDocument(data []byte) (*yaml.Node, error) {
	if len(data) > maxFileBytes {
		return nil, fmt.Errorf("file is larger than %d bytes, expected at most that", maxFileBytes)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	var root *yaml.Node
	for {
		var document yaml.Node
		err := decoder.Decode(&document)
		switch {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, errors.New("file is empty, expected a scenario")
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, err
		case document.Content[0].Tag == nullTag:
		case root != nil:
			return nil, fmt.Errorf("line %d: a second YAML document starts, expected one", document.Line)
		default:
			root = document.Content[0]
		}
	}
}
