// Package hugepages backs the Go heap with transparent huge pages.
package hugepages
