package browsertest

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// TestMeasureAutomaticCaptionDelay times each word from the recognizer's output to each kind of page. The pages are in another
// region, 40 ms away, and the captions have 8 languages and the speakers' pace of three words a second.
func TestMeasureAutomaticCaptionDelay(t *testing.T) {
	if *measureDuration == 0 {
		t.Skip("needs -measure")
	}
	const maxDelayMs, phraseWordCount, phraseCount = 300, 20, 2
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe", "america"}, ServersPerRegion: 2, BackboneDelay: 40 * time.Millisecond})
	var arguments []string
	for _, language := range []string{"de", "es", "fr", "hi", "ja", "pt", "zh"} {
		arguments = append(arguments, "--translate", language+"=cat")
	}
	speaker, program, browser := startVoice(t, cluster, "Ann", 0), startCaptionProgram(t, cluster, "studio-1", arguments...), startBrowser(t)
	agent, agentLink, err := cluster.StartAttendee(t.Context(), "agent", 1, daemon.AttendeeOptions{}, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	viewers := map[string]*page{
		"page":  browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "page", Role: auth.Attendee, Region: "america"})),
		"WHEP":  browser.openPage(issueLink(t, cluster, auth.Claims{Subject: "direct", Role: auth.Attendee, Region: "america"}), withoutWebAssemblyScript),
		"agent": browser.openPage(agentLink),
	}
	viewers["page"].click("#join")
	viewers["WHEP"].click("#join")
	speaker.sayTones(phraseWordCount*phraseCount+1, phraseWordCount*phraseCount+10)
	for _, viewer := range viewers {
		viewer.selectOption("#caption-language", "en")
		viewer.execute(`const captions = document.querySelector("#captions");
			let previous = [];
			window.wordTimes = {};
			new MutationObserver(() => {
				const words = [...captions.children].flatMap((line) => line.textContent.split(" "));
				for (const word of words) if (!previous.includes(word)) wordTimes[word] = Date.now();
				previous = words;
			}).observe(captions, {childList: true, subtree: true, characterData: true})`)
	}
	delays := map[string][]int64{}
	for index, startTime := 0, time.Now(); time.Since(startTime) < *measureDuration; index = (index + 1) % phraseCount {
		firstNumber, phraseTime := index*phraseWordCount+1, time.Now().UnixMilli()
		speaker.sayAudio(generateTones(firstNumber, firstNumber+phraseWordCount-1), 2*phrasePause)
		outputTimes := program.readOutputTimes()
		for kind, viewer := range viewers {
			wordTimes := getValue[map[string]int64](viewer, "wordTimes")
			for _, word := range listWords(firstNumber, firstNumber+phraseWordCount-1) {
				if outputTimes[word] < phraseTime {
					t.Logf("the recognizer missed %s", word)
				} else if delay := wordTimes[word] - outputTimes[word]; delay < 0 {
					t.Errorf("the %s did not show %s, expected every recognized word", kind, word)
				} else {
					delays[kind] = append(delays[kind], delay)
				}
			}
		}
	}
	for kind, samples := range delays {
		slices.Sort(samples)
		p99 := samples[len(samples)*99/100]
		t.Logf("%s: %d words, %d ms at p50, %d ms at p99, at most %d ms", kind, len(samples), samples[len(samples)/2], p99, samples[len(samples)-1])
		if p99 > maxDelayMs {
			t.Errorf("the delay to the %s is %d ms at p99, expected at most %d", kind, p99, maxDelayMs)
		}
	}
}
