package web

import (
	"bytes"
	"path"
	"slices"
	"sync"

	"example.com/meshrelay/internal/app/pagepeer/bundle"
)

const attendeePageName = "pages/attendee.html"

// pageAssetNames are the assets that every attendee's page loads. A request costs the server more than the bytes of a small file, and
// the page a round trip for each level of imports. So each is served with the files that it imports, and under a URL that can be cached.
var pageAssetNames = []string{
	"assets/attendee.js", "assets/attendee.css", "assets/peer_worker.js", "assets/video_worker.js", "assets/audio_mixer.js", "assets/icons.svg", "assets/logo.svg",
}

// buildFile returns the body that is served for the embedded file name. language applies to a page.
func buildFile(name, language string) []byte {
	body, _ := embeddedFiles.ReadFile(name) // The caller has listed it.
	if slices.Contains(translatedPageNames, name) {
		body = translatePage(body, language)
	}
	isPageAsset := slices.Contains(pageAssetNames, name)
	if isPageAsset && path.Ext(name) != ".svg" {
		body = bundleAsset(name)
	}
	if isPageAsset || name == attendeePageName {
		for _, assetName := range pageAssetNames {
			body = bytes.ReplaceAll(body, []byte("/"+assetName), []byte(getVersionedPath(assetName)))
		}
	}
	if path.Dir(name) == "pages" {
		body = bytes.Replace(body, []byte("</title>"), slices.Concat([]byte("</title><script>"), getLoadRetryScript(), []byte("</script>"), encodeMessageElement(language)), 1)
	}
	return body
}

// getLoadRetryScript returns the inline script of every page.
var getLoadRetryScript = sync.OnceValue(func() []byte { return bundleAsset("assets/load_retry.js") })

func getVersionedPath(assetName string) string { return "/" + assetName + "?" + getVersionQuery() }

// ListPageFiles returns the URL paths of the files that an attendee's page loads. None changes within a build.
func ListPageFiles() (paths []string) {
	for _, name := range pageAssetNames {
		paths = append(paths, getVersionedPath(name))
	}
	return append(paths, bundle.GetRuntimePath(), bundle.GetModulePath())
}

// GetPageBytes returns the bodies of an attendee's first download: the page and ListPageFiles.
func GetPageBytes() int {
	total := len(loadStaticFiles()[attendeePageName].compressed) + bundle.GetDownloadBytes()
	for _, name := range pageAssetNames {
		total += len(loadStaticFiles()[name].compressed)
	}
	return total
}
