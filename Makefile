# `make test` installs the programs that the tests need, and runs all tests.

GOLANGCI_LINT_VERSION := v2.15.0
NFPM_VERSION := v2.48.0
TOOLS := $(CURDIR)/bin/tools
export PATH := $(TOOLS)/bin:$(PATH)

# These packages run meetings in real time, so they run after the others. They build the program
# themselves, which the test cache cannot see. The runner's emulator needs the whole machine, and the others 16 cores each.
REAL_TIME_PATTERN := /(browsertest|systemtest|testbed/runner|demo)$$
REAL_TIME_JOB_COUNT := $(shell [ "$$(nproc 2>/dev/null || echo 1)" -ge 32 ] && echo 2 || echo 1)

# The committed WebAssembly module is reproducible with this release of Go.
MODULE_TOOLCHAIN := go1.26.8

.PHONY: build module check-module test test-tools lint lint-go lint-web cross-build dist clean

build: module
	go build -o bin/ ./cmd/meshrelay

module:
	GOTOOLCHAIN=$(MODULE_TOOLCHAIN) go run ./internal/app/pagepeer/buildbundle

check-module:
	GOTOOLCHAIN=$(MODULE_TOOLCHAIN) go run ./internal/app/pagepeer/buildbundle -check

test: test-tools
	go test -timeout 30m $$(go list ./... | grep -Ev '$(REAL_TIME_PATTERN)')
	go test -timeout 30m ./internal/testbed/campaign -run CatchesPlantedBugs -planted
	go test -timeout 30m -count 1 ./internal/testbed/runner
	go test -timeout 5m -count 1 ./internal/testbed/promisetest -run EgressNearTheRatio -promises
	go test -timeout 60m -p $(REAL_TIME_JOB_COUNT) -count 1 $$(go list ./... | grep -E '$(REAL_TIME_PATTERN)' | grep -v /runner)

test-tools:
	scripts/install-test-tools.sh $(TOOLS)

lint: lint-go lint-web

lint-go: $(TOOLS)/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint
	$< run ./...

$(TOOLS)/golangci-lint-%/golangci-lint:
	GOBIN=$(@D) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$*

lint-web:
	cd internal/app/web && npm ci --no-audit --no-fund && npx --no-install tsc

# The attendee's core must also build for browsers.
cross-build:
	GOOS=js GOARCH=wasm go vet ./internal/app/pagepeer ./internal/app/pagespeaker ./internal/driver/browser
	GOOS=windows GOARCH=amd64 go build -o bin/windows-amd64/ ./cmd/meshrelay
	GOOS=darwin GOARCH=arm64 go build -o bin/darwin-arm64/ ./cmd/meshrelay

VERSION ?= $(lastword $(shell go run -buildvcs=true ./cmd/meshrelay version))
DIST_TARGETS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64 windows/arm64

dist: $(TOOLS)/nfpm-$(NFPM_VERSION)/nfpm module
	scripts/build-dist.sh $< '$(VERSION)' $(DIST_TARGETS)

$(TOOLS)/nfpm-%/nfpm:
	GOBIN=$(@D) go install github.com/goreleaser/nfpm/v2/cmd/nfpm@$*

clean:
	rm -rf bin dist out internal/app/web/node_modules
