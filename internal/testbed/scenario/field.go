package scenario

import (
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

const (
	nullTag  = "!!null"
	mergeTag = "!!merge"
	// maxMergeCount bounds the mappings that one mapping merges with "<<", which may form a cycle.
	maxMergeCount = 16
)

// field is one position in a scenario file. Its read methods record the first error of the file and
// return zero values afterwards. Reading a field that is not set is an error.
type field struct {
	firstError *error
	file       string
	line       int
	// key is the last element of path.
	path, key string
	// node is nil if the key is absent.
	node *yaml.Node
}

// mapping is a field whose value has keys.
type mapping struct {
	field
	fields []field
}

func (field field) isSet() bool { return field.node != nil }

func (field field) reportError(format string, arguments ...any) {
	if *field.firstError == nil {
		*field.firstError = fmt.Errorf("%s:%d: %w", field.file, field.line, fmt.Errorf(format, arguments...))
	}
}

// rejectValue reports the field's value and what was expected instead.
func (field field) rejectValue(format string, arguments ...any) {
	actual, name := "missing", field.path
	switch {
	case field.node == nil:
	case field.node.Tag == nullTag:
		actual = "empty"
	case field.node.Kind == yaml.ScalarNode:
		actual = fmt.Sprintf("%.60q", field.node.Value)
	case field.node.Kind == yaml.SequenceNode:
		actual = fmt.Sprintf("a list of %d", len(field.node.Content))
	default:
		actual = "a mapping"
	}
	if name == "" {
		name = "the scenario"
	}
	field.reportError("%s is %s, expected %s", name, actual, fmt.Sprintf(format, arguments...))
}

func (field field) hasKind(kind yaml.Kind) bool {
	return *field.firstError == nil && field.node != nil && field.node.Kind == kind
}

func (field field) newChild(key string, line int, node *yaml.Node) field {
	if node != nil && node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	field.path, field.key, field.line, field.node = strings.TrimPrefix(field.path+"."+key, "."), key, line, node
	return field
}

// readMapping reads a mapping whose keys are all in allowedKeys. Keys match in any letter case.
func (field field) readMapping(allowedKeys ...string) mapping {
	result := mapping{field: field}
	pending := []*yaml.Node{field.node}
	for index := 0; index < len(pending); index++ {
		source := field
		source.node = field.newChild("", 0, pending[index]).node
		if !source.hasKind(yaml.MappingNode) || index > maxMergeCount {
			source.rejectValue("a mapping with keys from: %s", strings.Join(allowedKeys, ", "))
			break
		}
		pending = append(pending, result.addFields(source.node, allowedKeys)...)
	}
	return result
}

// addFields adds the keys of node that the mapping lacks, and returns the nodes that node merges.
func (mapping *mapping) addFields(node *yaml.Node, allowedKeys []string) (merged []*yaml.Node) {
	var seenKeys []string
	for pair := range slices.Chunk(node.Content, 2) {
		key, value := pair[0], pair[1]
		child := mapping.newChild(key.Value, key.Line, value)
		keyIndex := findName(allowedKeys, key.Value)
		switch {
		case key.Tag == mergeTag && value.Kind == yaml.SequenceNode:
			merged = append(merged, value.Content...)
		case key.Tag == mergeTag:
			merged = append(merged, value)
		case keyIndex < 0:
			child.reportError("key %.80q is unknown, expected one of: %s", child.path, strings.Join(allowedKeys, ", "))
		case slices.Contains(seenKeys, allowedKeys[keyIndex]):
			child.reportError("key %q is repeated, expected it once", child.path)
		default:
			child.key = allowedKeys[keyIndex]
			seenKeys = append(seenKeys, child.key)
			if !mapping.getField(child.key).isSet() {
				mapping.fields = append(mapping.fields, child)
			}
		}
	}
	return merged
}

func (mapping mapping) getField(key string) field {
	for _, child := range mapping.fields {
		if child.key == key {
			return child
		}
	}
	return mapping.newChild(key, mapping.line, nil)
}

// readList reads minLength to maxLength items. An absent or empty value is an empty list.
func (field field) readList(minLength, maxLength int) (items []field) {
	if minLength == 0 && (field.node == nil || field.node.Tag == nullTag) {
		return nil
	}
	if !field.hasKind(yaml.SequenceNode) || len(field.node.Content) < minLength || len(field.node.Content) > maxLength {
		field.rejectValue("a list of %d to %d items", minLength, maxLength)
		return nil
	}
	for index, node := range field.node.Content {
		items = append(items, field.newChild("", node.Line, node))
		items[index].path = fmt.Sprintf("%s[%d]", field.path, index)
	}
	return items
}

// getScalar returns the text of a scalar, and "" for anything else.
func (field field) getScalar() string {
	if !field.hasKind(yaml.ScalarNode) || field.node.Tag == nullTag {
		return ""
	}
	return strings.TrimSpace(field.node.Value)
}

func (field field) readText() string {
	if field.getScalar() == "" {
		field.rejectValue("text")
	}
	return field.getScalar()
}

func findName(names []string, name string) int {
	return slices.IndexFunc(names, func(candidate string) bool { return strings.EqualFold(candidate, name) })
}

// readIndex returns the index of the field's value in names, and 0 after an error.
func (field field) readIndex(names []string) int {
	index := findName(names, field.getScalar())
	if index < 0 {
		field.rejectValue("one of: %s", strings.Join(names, ", "))
	}
	return max(index, 0)
}

func readChoice[T ~string](source field, choices ...T) T {
	names := make([]string, len(choices))
	for index, choice := range choices {
		names[index] = string(choice)
	}
	return choices[source.readIndex(names)]
}

// readOptional returns fallback if source is not set.
func readOptional[T any](source field, fallback T, read func(field) T) T {
	if !source.isSet() {
		return fallback
	}
	return read(source)
}

// readPointer returns nil if source is not set.
func readPointer[T any](source field, read func(field) T) *T {
	if !source.isSet() {
		return nil
	}
	value := read(source)
	return &value
}
