package browsertest

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// releasedSpoolPath has the IndexedDB records that the speaker page of commit 1203d532 stored in Chromium while its servers were down.
const releasedSpoolPath = "testdata/spool-1203d532.json"

func listSpooledChunks(t *testing.T, dump []byte) (chunks ranges.Set) {
	var spool struct {
		Records []struct {
			File string `json:"file"`
			Data []byte `json:"data"`
		} `json:"records"`
	}
	testutil.CheckNoError(t, json.Unmarshal(dump, &spool))
	files := map[string][]byte{}
	for _, record := range spool.Records {
		files[record.File] = append(files[record.File], record.Data...)
	}
	for name, data := range files {
		if strings.HasSuffix(name, ".seg") {
			contents, err := segment.ScanFile(data)
			testutil.CheckNoError(t, err)
			chunks.AddSet(contents.GetChunkSet())
		}
	}
	return chunks
}

func TestPageResendsTheSpoolOfTheReleasedPage(t *testing.T) {
	runInParallel(t)
	dump, err := os.ReadFile(releasedSpoolPath)
	testutil.CheckNoError(t, err)
	expected := listSpooledChunks(t, dump)
	if count := expected.GetCounterCount(); count < 50 {
		t.Fatalf("setup: the spool has %d chunks, expected at least 50", count)
	}
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	// The name of the directory has the deployment's key.
	browser.openPage(issueLink(t, cluster, viewerClaims)).execute(fmt.Sprintf(`const spool = %s;
		const opening = indexedDB.open(spool.database, spool.version);
		opening.onupgradeneeded = () => opening.result.createObjectStore(spool.store);
		await new Promise((resolve) => opening.onsuccess = resolve);
		const transaction = opening.result.transaction(spool.store, "readwrite");
		for (const {directory, file, end_offset, data} of spool.records) {
			const key = [directory.replace(/[0-9a-f]{8}/, "%x"), file, end_offset];
			transaction.objectStore(spool.store).add(Uint8Array.from(atob(data), (character) => character.charCodeAt(0)), key);
		}
		await new Promise((resolve) => transaction.oncomplete = resolve);
		opening.result.close()`, dump, []byte(cluster.Deployment.AuthorityKey[:4])))
	browser.openPage(issueLink(t, cluster, annClaims), getTalkingScript(annCamera.color))
	for _, directory := range cluster.GetDataDirectories() {
		testutil.WaitUntil(t, directory+" has all chunks of the spool", func() bool {
			var stored ranges.Set
			err := archive.ReadDirectories(t.Context(), "all-hands", []fs.FS{os.DirFS(directory)}, func(chunk media.Chunk) error {
				stored.AddCounter(chunk.Stream, chunk.Counter)
				return nil
			})
			return err == nil && len(expected.GetDifference(stored)) == 0
		})
	}
}
