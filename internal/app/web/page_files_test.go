package web_test

import (
	"testing"

	"example.com/meshrelay/internal/app/pagepeer/bundle"
	"example.com/meshrelay/internal/app/web"
)

func TestFirstDownloadCountsTheScriptsAndStaysUnderItsLimit(t *testing.T) {
	const minAssetBytes, maxPageBytes = 20_000, 1_500_000
	if actual, least := web.GetPageBytes(), bundle.GetDownloadBytes()+minAssetBytes; actual < least || actual > maxPageBytes {
		t.Errorf("the first download is %d bytes, expected %d to %d", actual, least, maxPageBytes)
	}
}

func TestFirstDownloadHasFewRequests(t *testing.T) {
	const maxFileCount = 10
	if names := web.ListPageFiles(); len(names) > maxFileCount {
		t.Errorf("the page names %d files, expected at most %d: %q", len(names), maxFileCount, names)
	}
}
