package web

import (
	"fmt"
	"path"

	"github.com/evanw/esbuild/pkg/api"
)

// bundleAsset returns the embedded module or style sheet name and its imports as one file. Names are kept, for readable stack traces.
func bundleAsset(name string) []byte {
	embedded := api.Plugin{Name: "embedded", Setup: func(build api.PluginBuild) {
		build.OnResolve(api.OnResolveOptions{Filter: "."}, func(imported api.OnResolveArgs) (api.OnResolveResult, error) {
			return api.OnResolveResult{Path: path.Base(imported.Path), Namespace: "assets"}, nil
		})
		build.OnLoad(api.OnLoadOptions{Filter: "."}, func(module api.OnLoadArgs) (api.OnLoadResult, error) {
			source, err := embeddedFiles.ReadFile("assets/" + module.Path)
			return api.OnLoadResult{Contents: new(string(source)), Loader: api.LoaderDefault}, err
		})
	}}
	result := api.Build(api.BuildOptions{
		EntryPoints: []string{name}, Bundle: true, Format: api.FormatESModule, MinifyWhitespace: true, Plugins: []api.Plugin{embedded},
	})
	if len(result.Errors) > 0 {
		panic(fmt.Errorf("bundle the embedded asset %s: %s", name, result.Errors[0].Text))
	}
	return result.OutputFiles[0].Contents
}
