// Package promisetest checks docs/promises.md against a record of what clients send and receive while
// server processes, speakers and attendees fail. It shares no code with the testbed's checker or media
// source. The test needs Linux and about a minute, and is skipped without its flag:
//
//	go test ./internal/promisetest -v -promises
package promisetest
