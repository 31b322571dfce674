package web

import (
	"regexp"
	"slices"

	"example.com/meshrelay/internal/app/pagepeer/bundle"
)

// assetReferencePattern matches the name of an asset in a page or a module, but not in the import of a type.
var assetReferencePattern = regexp.MustCompile(`(?: "\./|/assets/)([\w.]+\.(?:js|css|svg))`)

// ListPageFiles returns the attendee's page, and then the assets that it names directly or through others, as "assets/NAME".
func ListPageFiles() []string {
	files, names := loadStaticFiles(), []string{"pages/attendee.html"}
	for index := 0; index < len(names); index++ {
		for _, match := range assetReferencePattern.FindAllSubmatch(files[names[index]].plain, -1) {
			if name := "assets/" + string(match[1]); files[name] != nil && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// GetPageBytes returns the bodies of an attendee's first download: ListPageFiles and the module.
func GetPageBytes() int {
	total := bundle.GetDownloadBytes()
	for _, name := range ListPageFiles() {
		total += len(loadStaticFiles()[name].compressed)
	}
	return total
}
