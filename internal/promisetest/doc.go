// Package promisetest checks docs/promises.md against a record of what clients send and receive while
// server processes, speakers and attendees fail. It shares no code with the testbed's checker or media
// source. Its two tests need Linux with user namespaces, ip and nft, four cores and 95 s each. They
// are skipped without their flag:
//
//	go test ./internal/promisetest -v -promises
package promisetest
