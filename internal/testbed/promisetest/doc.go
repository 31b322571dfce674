// Package promisetest checks docs/reference/promises.md against a record of what clients send and receive, of a producer's commands
// and of the exported files, while server processes, speakers and attendees fail. It shares no code with the testbed's
// checker or media source. Its tests need Linux with user namespaces, ip, nft, ffmpeg and eight cores, and take
// 8 minutes. `make test` runs only the one near the egress cap. They are skipped without their flag:
//
//	go test ./internal/testbed/promisetest -v -promises
package promisetest
