#!/bin/sh
# Builds the release archives and Debian packages into dist/. Run it through `make dist`.
# Usage: build-dist.sh NFPM VERSION OS/ARCH...
set -eu
nfpm=$1 version=$2
shift 2
rm -rf dist
for target in "$@"; do
	os=${target%/*} arch=${target#*/}
	name=meshrelay-$version-$os-$arch
	mkdir -p "dist/$name"
	CGO_ENABLED=0 GOOS=$os GOARCH=$arch go build -buildvcs=auto -trimpath -ldflags=-s -o "dist/$name/" ./cmd/meshrelay
	cp -R docs "dist/$name/"
	cp packaging/agent.yaml "dist/$name/agent.example.yaml"
	case $os in
	linux)
		cp packaging/linux/*.service packaging/linux/*.conf "dist/$name/"
		PACKAGE_ARCH=$arch PACKAGE_VERSION=$version PACKAGE_BINARY=dist/$name/meshrelay \
			"$nfpm" package --config packaging/nfpm.yaml --packager deb --target dist/
		;;
	darwin) cp packaging/macos/* "dist/$name/" ;;
	windows) cp packaging/windows/* "dist/$name/" ;;
	esac
	tar -C dist -czf "dist/$name.tar.gz" "$name"
	rm -r "dist/$name"
done
cd dist
shasum -a 256 meshrelay* >SHA256SUMS
