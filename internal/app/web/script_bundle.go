package web

import (
	"fmt"
	"path"

	"github.com/evanw/esbuild/pkg/api"
)

// bundledScriptName is served with the modules that it imports. Every attendee loads it, and their requests would cost
// the server more than their bytes, and the page a round trip for each level of imports.
const bundledScriptName = "assets/attendee.js"

// bundleScript returns the embedded module name and its imports as one module.
func bundleScript(name string) []byte {
	embedded := api.Plugin{Name: "embedded", Setup: func(build api.PluginBuild) {
		build.OnResolve(api.OnResolveOptions{Filter: "."}, func(imported api.OnResolveArgs) (api.OnResolveResult, error) {
			return api.OnResolveResult{Path: path.Base(imported.Path), Namespace: "assets"}, nil
		})
		build.OnLoad(api.OnLoadOptions{Filter: "."}, func(module api.OnLoadArgs) (api.OnLoadResult, error) {
			source, err := embeddedFiles.ReadFile("assets/" + module.Path)
			return api.OnLoadResult{Contents: new(string(source))}, err
		})
	}}
	result := api.Build(api.BuildOptions{EntryPoints: []string{name}, Bundle: true, Format: api.FormatESModule, Plugins: []api.Plugin{embedded}})
	if len(result.Errors) > 0 {
		panic(fmt.Errorf("bundle the embedded script %s: %s", name, result.Errors[0].Text))
	}
	return result.OutputFiles[0].Contents
}
