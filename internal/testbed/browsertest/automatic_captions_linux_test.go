package browsertest

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"example.com/meshrelay/internal/app/autocaption"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// phraseGrammar limits pocketsphinx, whose general model does not understand espeak-ng.
const phraseGrammar = `#JSGF V1.0;
grammar phrases;
public <phrase> = good morning | the secret number is seven | thank you very much | we have new customers;
`

func requirePocketSphinx(t *testing.T) {
	t.Helper()
	if !autocaption.HasPocketSphinx(t.Context()) {
		testutil.SkipOutsideCI(t, "python3-pocketsphinx")
	}
}

func synthesizeSpeech(t *testing.T, text string) []float32 {
	t.Helper()
	wav, err := exec.CommandContext(t.Context(), testutil.FindProgram(t, "espeak-ng"), "-s", "140", "-v", "en-us", "--stdout", text).Output()
	testutil.CheckNoError(t, err)
	converter := exec.CommandContext(t.Context(), testutil.FindProgram(t, "ffmpeg"), "-v", "error", "-i", "-", "-ar", "48000", "-f", "f32le", "-")
	converter.Stdin = bytes.NewReader(wav)
	pcm, err := converter.Output()
	testutil.CheckNoError(t, err)
	samples := make([]float32, len(pcm)/4)
	_, err = binary.Decode(pcm, binary.LittleEndian, samples)
	testutil.CheckNoError(t, err)
	return samples
}

func TestSpeechIsCaptionedAndTranslatedOnThePageInTheExportAndInTheReplay(t *testing.T) {
	runInParallel(t)
	testutil.FindProgram(t, "apertium")
	requirePocketSphinx(t)
	grammarPath := filepath.Join(t.TempDir(), "phrases.jsgf")
	testutil.CheckNoError(t, os.WriteFile(grammarPath, []byte(phraseGrammar), 0o600))
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	ann, bob := startVoice(t, cluster, "Ann <A>", 0), startVoice(t, cluster, "Bob", 0)
	program := startCaptionProgram(t, cluster, "studio-1", "--recognizer", "pocketsphinx -jsgf "+grammarPath, "--translate", "es=apertium -u eng-spa")
	producerLink := issueLink(t, cluster, auth.Claims{Subject: "producer", Role: auth.Producer})
	consolePage := browser.openPage(strings.Replace(producerLink, "/#", "/console#", 1))
	consolePage.waitForText("#caption-sources", "English: on · Spanish: on")
	consolePage.checkLayouts("automatic-captions-console")
	consolePage.closePage()
	viewer := browser.openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	viewer.waitForText("#phase", "Live")

	ann.sayAudio(synthesizeSpeech(t, "good morning"), phrasePause)
	viewer.selectOption("#caption-language", "en")
	viewer.execute(`const captions = document.querySelector("#captions");
		window.shownTexts = [];
		new MutationObserver(() => shownTexts.push(captions.lastChild?.textContent)).observe(captions, {childList: true, subtree: true, characterData: true})`)
	bob.sayAudio(synthesizeSpeech(t, "the secret number is seven"), 0)
	viewer.waitForText("#captions", "Bob: the secret number is seven")
	if texts := getValue[[]string](viewer, `shownTexts`); !slices.ContainsFunc(texts, func(text string) bool { return strings.HasPrefix(text, "Bob: ") && !strings.Contains(text, "seven") }) {
		t.Errorf("the page showed %q, expected a caption of Bob that grew", texts)
	}
	viewer.waitForTrue(`document.querySelector("#caption-language").length === 3`)
	viewer.execute(`document.querySelector("#caption-language").focus()`)
	viewer.run(chromedp.KeyEvent(kb.ArrowDown))
	ann.sayAudio(synthesizeSpeech(t, "we have new customers"), 0)
	viewer.waitForTrue(`/Ann <A>: tenemos \S+ nuevos/i.test(document.querySelector("#captions").textContent)`)
	viewer.waitForTrue(`document.querySelector("#caption-language option:checked").textContent === "Captions: español (automatic)"`)
	viewer.checkLayouts("automatic-captions")

	readFile := exportLiveMeeting(t, cluster)
	const expected = "good morning the secret number is seven we have new customers"
	if file := readFile("captions.en.vtt"); strings.Join(listExportedWords(file), " ") != expected || !strings.Contains(file, "\n<v Ann &lt;A&gt;>good morning\n") {
		t.Errorf("the English captions are %q, expected %q with the speakers' names", file, expected)
	}
	if file := strings.ToLower(readFile("captions.es.vtt")); !strings.HasPrefix(file, "webvtt - automatic") || strings.Count(file, "-->") != 3 || !strings.Contains(file, "<v bob>el número secreto es siete\n") {
		t.Errorf("the Spanish captions are %q, expected the header of automatic captions and three translated cues", file)
	}

	producer := newProducerClient(t, cluster)
	submitAction(t, producer, control.Action{Kind: control.EndMeeting})
	if err := <-program.exit; err != nil {
		t.Errorf("the program ended with %v, expected the exit status 0 at the meeting's end", err)
	}
	waitUntil(t, func() error {
		return producer.Call(t.Context(), http.MethodPost, "console/replays/all-hands", map[string]bool{"allow_incomplete": true}, &struct{}{})
	})
	viewer.closePage()
	waitUntil(t, func() error { return producer.Call(t.Context(), http.MethodGet, "replay/playback", nil, &struct{}{}) })
	viewer = browser.openPage(issueLink(t, cluster, viewerClaims))
	for language, text := range map[string]string{"en": "the secret number is seven", "es": "secreto es siete"} {
		viewer.selectOption("#captions", language)
		viewer.waitForTrue(`document.querySelector("#captions option:checked").textContent.endsWith("(automatic)")`)
		viewer.waitForTrue(`[...document.querySelector("video").textTracks].some(({language, cues}) => language === "` + language + `" && [...cues ?? []].some(({text}) => text.includes("` + text + `")))`)
	}
}

func TestDemoCaptionsTheUsersVoice(t *testing.T) {
	runInParallel(t)
	requirePocketSphinx(t)
	microphonePath := filepath.Join(t.TempDir(), "speech.wav")
	testutil.CheckNoError(t, exec.CommandContext(t.Context(), testutil.FindProgram(t, "espeak-ng"), "-s", "140", "-v", "en-us", "-w", microphonePath, "we have new customers").Run())
	command, readOutput := startDemo(t)
	links := linkPattern.FindAllString(readOutput(), -1)
	browser := startBrowser(t, chromedp.Flag("use-file-for-fake-audio-capture", microphonePath))
	viewer, publisher := browser.openPage(links[2]), browser.openPage(links[1])
	publisher.waitForTrue("document.querySelector('#preview')?.videoWidth > 0")
	publisher.click("#join")
	for _, language := range []string{"en", "es"} {
		viewer.selectOption("#caption-language", language)
		viewer.waitForTrue(`document.querySelector("#captions p[lang=` + language + `]")?.textContent.startsWith("Presenter: ")`)
	}
	testutil.CheckNoError(t, command.Process.Signal(os.Interrupt))
	_ = command.Wait() // Other tests judge the demo's promises.
}

func TestRecognizerGetsOnlyOnAirAudioAndItsWordsBeforeAMuteAreCaptioned(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2, EditCluster: disableStartLive})
	speaker, producer := startVoice(t, cluster, "Ann", 0), newProducerClient(t, cluster)
	// The translation of the last words arrives after the mute.
	program := startCaptionProgram(t, cluster, "studio-1", "--translate", "de=sleep 1; cat")
	submitAction(t, producer, control.Action{Kind: control.MoveOnStage, Subject: "Ann"})
	speaker.sayTones(20, 21)
	submitAction(t, producer, control.Action{Kind: control.GoLive})
	listener := startCaptionListener(t, cluster, 0)
	var expected []string
	for index, kind := range []control.ActionKind{control.MuteSpeaker, control.MoveBackstage, control.RevokeSubject} {
		speaker.sayAudio(generateTones(3*index+1, 3*index+3), 300*time.Millisecond)
		expected = append(expected, listWords(3*index+1, 3*index+3)...)
		action := control.Action{Kind: kind, Subject: "Ann"}
		if kind == control.RevokeSubject {
			listener.waitForWord("de", expected[len(expected)-1])
			action = control.Action{Kind: kind, Text: "Ann"}
		}
		submitAction(t, producer, action)
		speaker.sayTones(22+2*index, 23+2*index)
		listener.waitForWord("de", expected[len(expected)-1])
		if kind != control.RevokeSubject {
			submitAction(t, producer, control.Action{Kind: control.MoveOnStage, Subject: "Ann"})
		}
	}
	for word := range program.readOutputTimes() {
		if !slices.Contains(expected, word) {
			t.Errorf("the recognizer received %s, expected only the on-air words %q", word, expected)
		}
	}
	for _, language := range []string{"en", "de"} {
		if words := listener.listReceivedWords(language); !slices.Equal(words, expected) {
			t.Errorf("the listener received %q in %s, expected %q", words, language, expected)
		}
	}

	submitAction(t, producer, control.Action{Kind: control.RevokeSubject, Text: "studio-1"})
	if err := <-program.exit; err == nil {
		t.Error("the program of a removed captioner exited with 0, expected an error")
	}
}

func TestSpeechThatContinuesAcrossAMuteIsCaptionedOnBothSidesAndAnExpiredLinkStopsTheProgram(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	speaker, producer := startVoice(t, cluster, "Ann", 0), newProducerClient(t, cluster)
	program, listener := startCaptionProgram(t, cluster, "studio-1"), startCaptionListener(t, cluster, 0)
	var speech sync.WaitGroup
	speech.Go(func() { speaker.sayTones(1, 16) })
	listener.waitForWord("en", "w2")
	submitAction(t, producer, control.Action{Kind: control.MuteSpeaker, Subject: "Ann"})
	time.Sleep(3 * toneDuration) // At least one whole word is muted.
	submitAction(t, producer, control.Action{Kind: control.UnmuteSpeaker, Subject: "Ann"})
	speech.Wait()
	listener.waitForWord("en", "w16")
	if words := listener.listReceivedWords("en"); len(words) > 15 || len(program.readOutputTimes()) > 15 {
		t.Errorf("the listener received %q and the recognizer %v, expected a gap in both", words, program.readOutputTimes())
	}

	claims := auth.Claims{Meeting: cluster.Deployment.Meeting, Subject: "studio-2", Role: auth.Captioner, Expiry: time.Now().Add(3 * time.Second)}
	token, err := auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, claims)
	testutil.CheckNoError(t, err)
	link := config.FormatLink(producer.ServerURL, token)
	ctx, cancel := context.WithTimeout(t.Context(), testutil.Timeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, getProgram(t), "caption", link, "--recognizer", "cat >/dev/null").CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(output), "expired") {
		t.Errorf("the program ended with %v and the output %s, expected an error about its expired link", err, output)
	}
}

func TestFailedRecognizerIsRestartedAndNamedInTheConsole(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	speaker, program := startVoice(t, cluster, "Ann", 0), startCaptionProgram(t, cluster, "studio-1", "--max-lag", "3s")
	listener := startCaptionListener(t, cluster, 0)
	consolePage := startBrowser(t).openPage(strings.Replace(issueLink(t, cluster, auth.Claims{Subject: "producer", Role: auth.Producer}), "/#", "/console#", 1))
	for index, fault := range []struct{ name, message string }{{"crash", `exit status 1 and the message "planted crash"`}, {"hang", "it hung or fell more than 3s behind"}} {
		program.plantFault(fault.name)
		speaker.sayTones(20, 22+7*index)
		consolePage.waitForText("#caption-alerts", "Automatic captions on studio-1: The recognizer of Ann was restarted: ")
		consolePage.waitForText("#caption-alerts", fault.message)
		time.Sleep(time.Second) // The delay of a restart.
		speaker.sayTones(index+1, index+1)
		listener.waitForWord("en", listWords(index+1, index+1)[0])
	}
	testutil.CheckNoError(t, program.command.Process.Kill())
	consolePage.waitForText("#caption-alerts", "The program has stopped reporting.")
	startCaptionProgram(t, cluster, "studio-2")
	consolePage.waitForText("#caption-sources", "Stopped reporting. studio-2 took over.")
	consolePage.waitForTrue(`document.querySelector("#caption-alerts").textContent === ""`)
}

func TestSecondInstanceTakesOverWithoutLosingOrDoublingWordsAndACaptionerOverrides(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	speaker, producer := startVoice(t, cluster, "Ann", 0), newProducerClient(t, cluster)
	first := startCaptionProgram(t, cluster, "first", "--translate", "de=cat")
	startCaptionProgram(t, cluster, "second", "--translate", "de=cat")
	listener := startCaptionListener(t, cluster, 0)
	waitForState := func(name, language string, state board.LanguageState) {
		t.Helper()
		waitForSource(t, producer, name, func(source board.SourceStatus) bool { return source.States[language] == state })
	}
	waitForState("second", "en", board.Standby)
	speaker.sayTones(24, 43) // Two lines, which the second instance must not post again.
	speaker.sayTones(1, 3)
	listener.waitForWord("de", "w3")
	// The paused instance resumes in the belief that it is active, and is active again after its next report.
	testutil.CheckNoError(t, first.command.Process.Signal(syscall.SIGSTOP))
	speaker.sayTones(4, 6)
	speaker.sayTones(7, 9)
	listener.waitForWord("de", "w9")
	testutil.CheckNoError(t, first.command.Process.Signal(syscall.SIGCONT))
	waitForState("second", "en", board.Standby)
	speaker.sayTones(10, 12)
	// The first instance is killed within an utterance, whose start it has posted.
	go speaker.sayTones(13, 20)
	listener.waitForWord("en", "w13")
	testutil.CheckNoError(t, first.command.Process.Kill())
	listener.waitForWord("de", "w20")
	listener.waitForWord("en", "w20")

	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, "captions", eventtext.CaptionRequest{Language: "de", Text: "getippt"}, &eventtext.Receipt{}))
	speaker.sayTones(21, 23)
	listener.waitForWord("en", "w23")
	waitForState("second", "de", board.Overridden)
	readFile := exportLiveMeeting(t, cluster)
	for language, expected := range map[string][]string{"en": listWords(1, 23), "de": append(listWords(1, 20), "getippt")} {
		expected = append(listWords(24, 43), expected...)
		received, exported := listener.listReceivedWords(language), listExportedWords(readFile("captions."+language+".vtt"))
		if !slices.Equal(received, expected) || !slices.Equal(exported, expected) {
			t.Errorf("in %s the listener received %q and the export has %q, expected %q", language, received, exported, expected)
		}
	}
}

func TestAutomaticCaptionsContinueAfterAPauseAndAKillOfTheirServerAndInTheFallbackRegion(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe", "america"}, ServersPerRegion: 3, FallbackRegions: []string{"europe=america"}})
	speaker, program := startVoice(t, cluster, "Ann", 1), startCaptionProgram(t, cluster, "studio-1")
	listener, number := startCaptionListener(t, cluster, 1), 0
	// A fault can cost the instance audio, as it can any attendee. Each word that its recognizer wrote must arrive once.
	speakUntilCaptioned := func() {
		t.Helper()
		testutil.WaitUntil(t, "the recognizer has received a word", func() bool {
			number++
			speaker.sayTones(number, number)
			return program.readOutputTimes()[listWords(number, number)[0]] != 0
		})
		listener.waitForWord("en", listWords(number, number)[0])
	}
	speakUntilCaptioned()
	testutil.CheckNoError(t, cluster.Processes[0].SendSignal(syscall.SIGSTOP))
	speakUntilCaptioned()
	testutil.CheckNoError(t, cluster.Processes[0].SendSignal(syscall.SIGCONT))
	cluster.Processes[1].Kill()
	speakUntilCaptioned()
	cluster.Processes[0].Kill()
	cluster.Processes[2].Kill()
	speakUntilCaptioned()
	speakUntilCaptioned()
	outputTimes := program.readOutputTimes()
	expected := slices.DeleteFunc(listWords(1, number), func(word string) bool { return outputTimes[word] == 0 })
	if words := listener.listReceivedWords("en"); !slices.Equal(words, expected) {
		t.Errorf("the listener received %q, expected %q", words, expected)
	}
	t.Logf("the recognizer received %d of %d words", len(expected), number)
}
