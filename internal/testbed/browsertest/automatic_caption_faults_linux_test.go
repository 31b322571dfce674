package browsertest

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// firstRegionGroupID plus a region's index is the group ID of its servers, by which partitionRegions matches their packets.
const firstRegionGroupID = 61000

// startPartitionableCluster starts the regions europe and america. The test has its own network namespace.
func startPartitionableCluster(t *testing.T) *localcluster.Cluster {
	t.Helper()
	scriptPath := filepath.Join(t.TempDir(), "meshrelay")
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in */america-*) group=%d;; *) group=%d;; esac\nexec setpriv --regid $group --clear-groups --pdeathsig KILL '%s' \"$@\"\n",
		firstRegionGroupID+1, firstRegionGroupID, getProgram(t))
	testutil.CheckNoError(t, os.WriteFile(scriptPath, []byte(script), 0o700))
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		Executable: scriptPath, Directory: t.ArtifactDir(), Meeting: "all-hands", RegionNames: []string{"europe", "america"}, ServersPerRegion: 2,
	})
	testutil.CheckNoError(t, err)
	t.Cleanup(cluster.Stop)
	return cluster
}

// partitionRegions drops the packets of protocol between the servers of the two regions. "tcp" carries the text, and "udp" the
// media and the commands.
func partitionRegions(t *testing.T, cluster *localcluster.Cluster, protocol string) {
	t.Helper()
	// A packet that is dropped on its way out fails the sender's call, so it is marked there and dropped on arrival.
	rules := "table ip partition {\nchain input { type filter hook input priority 0; meta mark 1 drop; }\nchain output { type filter hook output priority 0;\n"
	for _, source := range cluster.Servers {
		for _, destination := range cluster.Servers {
			if proxyAddress, isRemote := source.ServerAddresses[destination.Name]; isRemote {
				serverURL, err := url.Parse(cluster.Deployment.GetServer(destination.ID).URL)
				testutil.CheckNoError(t, err)
				rules += fmt.Sprintf("meta skgid %d %s dport {%d, %s} meta mark set 1\n", firstRegionGroupID+int(source.ID.Region), protocol, proxyAddress.Port(), serverURL.Port())
			}
		}
	}
	applyFirewallRules(t, rules+"}\n}\n")
}

func applyFirewallRules(t *testing.T, rules string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "nft", "-f", "-")
	command.Stdin = strings.NewReader(rules)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("nft failed with %v and the output %s, expected it to accept:\n%s", err, output, rules)
	}
}

func TestPartitionNeitherDoublesAutomaticCaptionsNorSpreadsOffAirWords(t *testing.T) {
	if t.Parallel(); !testutil.EnterNamespacesAsRoot(t, "-build-directory="+filepath.Dir(getProgram(t))) {
		return
	}
	cluster := startPartitionableCluster(t)
	ann, bob := startVoice(t, cluster, "Ann", 1), startVoice(t, cluster, "Bob", 1)
	europeProgram := startCaptionProgramInRegion(t, cluster, 0, "first", "--translate", "de=cat")
	americaProgram := startCaptionProgramInRegion(t, cluster, 1, "second", "--translate", "de=cat")
	europeListener, americaListener := startCaptionListener(t, cluster, 0), startCaptionListener(t, cluster, 1)
	europeProducer, americaProducer := newProducerClient(t, cluster), newProducerClient(t, cluster)
	americaProducer.ServerURL = cluster.Deployment.Regions[1].Servers[0].URL
	waitForSecondInstance := func(state board.LanguageState) {
		t.Helper()
		waitForSource(t, americaProducer, "second", func(source board.SourceStatus) bool { return source.States["en"] == state })
	}
	waitForSecondInstance(board.Standby)

	// Without the text, both instances hear Ann and are active.
	partitionRegions(t, cluster, "tcp")
	ann.sayTones(1, 3)
	waitForSecondInstance(board.Active)
	ann.sayTones(4, 6)
	europeListener.waitForWord("de", "w6")
	americaListener.waitForWord("de", "w6")

	// The media ends within an utterance, so that the first instance keeps a part of it.
	var speech sync.WaitGroup
	speech.Go(func() { ann.sayTones(7, 14) })
	europeListener.waitForWord("en", "w7")
	partitionRegions(t, cluster, "udp")
	speech.Wait()
	americaListener.waitForWord("de", "w14")

	// Promise 6 lets the region that lacks the commands air both speakers.
	var outcomes []console.CommandOutcome
	for _, action := range []control.Action{{Kind: control.MuteSpeaker, Subject: "Ann"}, {Kind: control.RevokeSubject, Text: "Bob"}} {
		outcome, err := europeProducer.SubmitCommand(t.Context(), action)
		testutil.CheckNoError(t, err)
		outcomes = append(outcomes, outcome)
	}
	speech.Go(func() { bob.sayTones(32, 33) })
	ann.sayTones(30, 31)
	speech.Wait()
	americaListener.waitForWord("de", "w31")
	americaListener.waitForWord("de", "w33")

	applyFirewallRules(t, "delete table ip partition\n")
	for _, outcome := range outcomes {
		testutil.WaitUntil(t, "the command is complete", func() bool {
			latest, err := europeProducer.FetchOutcome(t.Context(), outcome.ID)
			return err == nil && latest.State == console.CompleteState
		})
	}
	speech.Go(func() { bob.sayTones(36, 37) })
	ann.sayTones(34, 35)
	speech.Wait()
	waitForSecondInstance(board.Standby)
	submitAction(t, europeProducer, control.Action{Kind: control.UnmuteSpeaker, Subject: "Ann"})
	playedCount := europeListener.agent.GetStatus().PlayedFrameCounts[media.Audio]
	testutil.WaitUntil(t, "europe plays Ann again", func() bool { return europeListener.agent.GetStatus().PlayedFrameCounts[media.Audio] > playedCount+25 })
	ann.sayTones(15, 16)

	for name, side := range map[string]struct {
		program     *captionProgram
		listener    *captionListener
		offAirWords []string
	}{"europe": {europeProgram, europeListener, listWords(30, 37)}, "america": {americaProgram, americaListener, listWords(34, 37)}} {
		side.listener.waitForWord("en", "w16")
		side.listener.waitForWord("de", "w16")
		for _, word := range side.offAirWords {
			if side.program.readOutputTimes()[word] != 0 || side.listener.hasEverReceived(word) {
				t.Errorf("the recognizer or the listener in %s received %s, expected none of %q", name, word, side.offAirWords)
			}
		}
	}
	readFile := exportLiveMeeting(t, cluster)
	for _, language := range []string{"en", "de"} {
		if exported, expected := listExportedWords(readFile("captions."+language+".vtt")), listWords(1, 16); !slices.Equal(exported, expected) {
			t.Errorf("the export has %q in %s, expected %q", exported, language, expected)
		}
	}
}

func TestReloadedPageContinuesItsAutomaticCaptionsWithWholeLines(t *testing.T) {
	runInParallel(t)
	const utteranceWordCount, utteranceCount = 12, 4
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	speaker := startVoice(t, cluster, "Ann", 0)
	startCaptionProgram(t, cluster, "studio-1")
	listener, viewer := startCaptionListener(t, cluster, 0), startBrowser(t).openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	go func() {
		for index := 0; t.Context().Err() == nil; index = (index + 1) % utteranceCount {
			speaker.sayTones(index*utteranceWordCount+1, (index+1)*utteranceWordCount)
		}
	}()
	viewer.selectOption("#caption-language", "en")
	viewer.waitForText("#captions", "Ann: w")
	viewer.reload()
	viewer.execute(`const captions = document.querySelector("#captions");
		window.shownLines = [];
		new MutationObserver(() => shownLines.push([...captions.children].map((line) => line.textContent))).observe(captions, {childList: true, subtree: true, characterData: true})`)
	viewer.waitForTrue(`shownLines.some((lines, index) => lines.at(-1)?.startsWith(shownLines[index - 1]?.at(-1) + " "))`)
	viewer.waitForText("#captions", "Ann: w")
	viewer.waitForTrue(`document.querySelector("#caption-language option:checked").textContent === "Captions: English (automatic)"`)
	for _, lines := range getValue[[][]string](viewer, `shownLines`) {
		words := strings.Fields(strings.Join(lines, " "))
		if slices.Sort(words); len(slices.Compact(slices.Clone(words))) != len(words) {
			t.Errorf("the page showed %q, expected each word once", lines)
		}
		for _, line := range lines {
			testutil.WaitUntil(t, "the listener has a line that begins with "+line, func() bool { return listener.hasLineWithPrefix(strings.TrimPrefix(line, "Ann: ")) })
		}
	}
}

func TestHungRecognizerAndPausedInstanceCostNoMedia(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	ann, bob := startVoice(t, cluster, "Ann", 0), startVoice(t, cluster, "Bob", 0)
	program := startCaptionProgram(t, cluster, "studio-1", "--max-lag", "20s")
	listener := startCaptionListener(t, cluster, 0)
	program.plantFault("hang")
	ann.sayTones(20, 29) // The pipe to the recognizer holds 2 s.
	testutil.WaitUntil(t, "the recognizer of Ann hangs", func() bool {
		_, err := os.Stat(filepath.Join(program.directory, "hang"))
		return os.IsNotExist(err)
	})
	// The instance must go on playing, or the other speaker's words would be lost.
	var speech sync.WaitGroup
	speech.Go(func() { ann.sayTones(30, 33) })
	bob.sayTones(1, 4)
	speech.Wait()
	listener.waitForWord("en", "w4")
	if words, expected := listener.listReceivedWords("en"), listWords(1, 4); !slices.Equal(words, expected) {
		t.Errorf("the listener received %q, expected %q", words, expected)
	}

	testutil.CheckNoError(t, program.command.Process.Signal(syscall.SIGSTOP))
	before := listener.agent.GetStatus().PlayedFrameCounts
	testutil.WaitUntil(t, "the listener plays audio and main video while the instance is paused", func() bool {
		counts := listener.agent.GetStatus().PlayedFrameCounts
		return counts[media.Audio] > before[media.Audio]+50 && counts[media.MainVideo] > before[media.MainVideo]+10
	})
	testutil.CheckNoError(t, program.command.Process.Signal(syscall.SIGCONT))
	// The instance is the listener's only possible peer.
	if byteCount := listener.agent.GetStatus().BytesFromPeers; byteCount != 0 {
		t.Errorf("the listener received %d bytes from the instance, expected no media to depend on it", byteCount)
	}
}
