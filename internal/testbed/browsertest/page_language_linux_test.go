package browsertest

import (
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestAttendeePageFollowsTheBrowserLanguageAndItsSelector(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	browser, link := startBrowser(t, chromedp.Flag("accept-lang", "de-CH,de,en")), issueLink(t, cluster, viewerClaims)
	viewer := browser.openPage(link)
	viewer.run(chromedp.EmulateViewport(360, 640))
	viewer.waitForText("#join", "Am Meeting teilnehmen")
	viewer.saveScreenshot("language-de-lobby")
	viewer.checkTrue(`document.documentElement.lang === "de" && volume.ariaLabel === "Lautstärke" && document.documentElement.scrollWidth <= innerWidth`)
	viewer.checkTrue(`document.querySelector("#upload-limit [value='500kbps']").text === "Teilen: bis 0.5 Mbit/s"`) // Swiss German has a decimal point.
	viewer.checkTrue(`(({translate}) => [1, 1200].map((count) => translate("vote_count", {count})).join())(await import("/assets/messages.js")).match(/^1 Stimme,1['’]200 Stimmen$/)`)
	viewer.run(chromedp.KeyEvent("\r"))
	viewer.waitForText("#slate", "Warten auf Vortragende")

	// The page stays in the meeting, and the selector keeps the focus.
	viewer.execute(`document.querySelector("#page-language").focus()`)
	viewer.run(chromedp.KeyEvent(kb.ArrowUp))
	viewer.waitForText("#slate", "En attente d’un intervenant")
	viewer.checkTrue(`document.documentElement.lang === "fr" && document.activeElement.id === "page-language" && document.documentElement.scrollWidth <= innerWidth`)
	viewer.checkTrue(`!document.documentElement.outerHTML.includes("Warten auf")`)
	viewer.saveScreenshot("language-fr-live")

	// The choice applies to later visits, to refusals, to the sign-in pages and to the replay.
	browser.openPage(link[:len(link)-30]).waitForText("#slate", "Ce lien est incomplet")
	browser.openPage(strings.Replace(link, "/#", "/replay#", 1)).waitForText("#notice", "Cette réunion n’a pas de rediffusion")
	signIn := browser.openPage(cluster.Deployment.GetServerURLs()[0] + "/sign-in")
	signIn.waitForText(".slate", "Échec de la connexion")
	signIn.checkTrue(`document.querySelector("p[lang=en]").textContent.includes("this server has no sign-in")`)

	for language, expected := range map[string]string{"ja": "会議に参加", "hi": "मीटिंग में शामिल हों"} {
		opened := browser.openPage(strings.Replace(link, "/#", "/?language="+language+"#", 1))
		opened.waitForText("#join", expected)
		opened.saveScreenshot("language-" + language)
		opened.checkTrue(`location.search === "?language=` + language + `"`)
	}
}

func TestChosenLanguagesCarryOverToTheReplayOnAnotherOrigin(t *testing.T) {
	t.Parallel()
	cluster := recordTwoTurns(t)
	testutil.CheckNoError(t, newProducerClient(t, cluster).Call(t.Context(), http.MethodPost, "console/replays/all-hands", console.ReplayRequest{}, &struct{}{}))
	viewer := startBrowser(t).openPage(cluster.Deployment.GetServerURLs()[1] + "/?language=es")
	viewer.waitForText("#slate", "Abra el enlace")
	replayURL, fragment, _ := strings.Cut(strings.Replace(issueLink(t, cluster, viewerClaims), "/#", "/replay#", 1), "#")
	waitUntil(t, func() error {
		return newProducerClient(t, cluster).Call(t.Context(), http.MethodGet, "replay/playback", nil, &struct{}{})
	})
	viewer.run(loadURL(getValue[string](viewer, `import("/assets/languages.js").then(({formatPageLink, setChosenLanguage}) => {
		setChosenLanguage("caption", "de");
		return formatPageLink("`+replayURL+`", new URLSearchParams("`+fragment+`"));
	})`)))
	viewer.waitForText("#chapter-title", "Capítulos")
	viewer.waitForTrue(`captions.selectedOptions[0].text === "Subtítulos: Deutsch" && video.textTracks[0].mode === "showing"`)
}
