package browsertest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/oauth2-proxy/mockoidc"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// startPortal returns the origin of a site, other than the servers', whose page frames the URL in its fragment.
func startPortal(t *testing.T) string {
	t.Helper()
	portal := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(writer, `<!doctype html><title>Intranet</title><h1>Intranet</h1>
			<iframe title="Meeting" allow="autoplay; fullscreen; local-network-access" style="width: 100%; height: 520px; border: 0"></iframe>
			<script>document.querySelector("iframe").src = location.hash.slice(1)</script>`)
	}))
	t.Cleanup(portal.Close)
	return strings.Replace(portal.URL, "127.0.0.1", "localhost", 1)
}

// enableSignIn returns a localcluster.Config.EditCluster with a provider that signs everybody in as mockoidc.DefaultUser.
func enableSignIn(t *testing.T) func(files *config.Cluster) {
	t.Helper()
	provider, err := mockoidc.Run()
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { _ = provider.Shutdown() })
	secretPath := filepath.Join(t.TempDir(), "secret.txt")
	testutil.CheckNoError(t, os.WriteFile(secretPath, []byte(provider.ClientSecret), 0o600))
	return func(files *config.Cluster) {
		for index := range files.Servers {
			signIn := &files.Servers[index].SignIn
			signIn.Issuer, signIn.ClientID, signIn.ClientSecretFile = provider.Issuer(), provider.ClientID, secretPath
			signIn.AuthorityKeyFile, signIn.Roles.Attendee = "../../"+config.AuthorityKeyFileName, []config.Grant{{Kind: config.GrantEveryone}}
		}
	}
}

// blockThirdPartyCookies returns a profile with that setting of Chromium.
func blockThirdPartyCookies(t *testing.T) chromedp.ExecAllocatorOption {
	t.Helper()
	directory := t.ArtifactDir()
	testutil.CheckNoError(t, os.MkdirAll(filepath.Join(directory, "profile", "Default"), 0o700))
	testutil.CheckNoError(t, os.WriteFile(filepath.Join(directory, "profile", "Default", "Preferences"), []byte(`{"profile": {"cookie_controls_mode": 1}}`), 0o600))
	return chromedp.UserDataDir(filepath.Join(directory, "profile"))
}

// findTarget returns the frame of the page's browser that has targetType and a URL with prefix.
func (page *page) findTarget(targetType, prefix string) (found context.Context) {
	page.t.Helper()
	waitUntil(page.t, func() error {
		targets, err := chromedp.Targets(page.ctx)
		for _, target := range targets {
			if target.Type == targetType && strings.HasPrefix(target.URL, prefix) {
				ctx, cancel := chromedp.NewContext(page.ctx, chromedp.WithTargetID(target.TargetID))
				page.t.Cleanup(cancel)
				found = ctx
				return chromedp.Do(ctx)
			}
		}
		return fmt.Errorf("no %s is at %s, expected one (error: %w)", targetType, prefix, err)
	})
	return found
}

func TestFramedPageSignsInThroughAPopupAndSharesWithoutThirdPartyCookies(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	portalOrigin, editSignIn := startPortal(t), enableSignIn(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1, EditCluster: func(files *config.Cluster) {
		editSignIn(files)
		files.Deployment.EmbedOrigins = []string{portalOrigin}
	}})
	expected, serverURL := startClipSpeaker(t, cluster), cluster.Deployment.GetServerURLs()[0]
	portal := startBrowser(t, append([]chromedp.ExecAllocatorOption{blockThirdPartyCookies(t)}, useDefaultPolicies...)...).openPage(portalOrigin + "/#" + serverURL + "/?meeting=all-hands")
	portal.run(chromedp.EmulateViewport(390, 640))
	frame := &page{t: t, ctx: portal.findTarget("iframe", serverURL)}
	frame.waitForText("#sign-in", "Sign in to watch")
	frame.checkTrue(`(document.cookie = "probe=1; SameSite=None; Secure", document.cookie === "") && !(await document.hasStorageAccess())`)
	pressEnterOn := func(selector string) {
		frame.execute(fmt.Sprintf(`document.querySelector(%q).focus()`, selector))
		frame.waitForTrue("document.hasFocus()")
		portal.run(chromedp.KeyEvent("\r"))
	}
	pressEnterOn("#sign-in a")
	frame.waitForText("#slate", "You are joining as")
	frame.checkTrue(`location.hash === "" && document.documentElement.scrollWidth <= innerWidth && !document.querySelector("#use-agent").checkVisibility()`)
	waitUntil(t, func() error {
		targets, err := chromedp.Targets(portal.ctx)
		for _, target := range targets {
			if target.Type == "page" && strings.HasPrefix(target.URL, serverURL) {
				return fmt.Errorf("the pop-up is open at %s, expected it to close", target.URL)
			}
		}
		return err
	})
	pressEnterOn("#join")
	frame.waitForText("#phase", "Live")
	frame.waitForTrue(`document.querySelector("#stage video")?.videoWidth > 0`)
	portal.saveScreenshot("portal-phone")

	receiver := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims))
	receiver.selectSharing("off")
	receiver.click("#join")
	receiver.waitForTrue(isFedByColleagues)
	receiver.waitForPicture("#stage", expected)
	frame.waitForTrue(`document.querySelector("#source").textContent.endsWith("sharing with 1 colleague")`)

	// The choice of a language reloads the frame, which keeps its link without a cookie.
	frame.selectOption("#page-language", "pt")
	frame.waitForText("#phase", "Ao vivo")
}

func TestOnlyNamedSitesFrameOnlyTheAttendeesAndTheReplaysPage(t *testing.T) {
	runInParallel(t)
	namedOrigin, otherOrigin := startPortal(t), startPortal(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1, EditCluster: func(files *config.Cluster) {
		files.Deployment.EmbedOrigins = []string{namedOrigin}
	}})
	browser, link := startBrowser(t), issueLink(t, cluster, producerClaims)
	serverURL, fragment, _ := strings.Cut(link, "/#")
	openFrame := func(origin, url string) (portal, frame *page) {
		portal = browser.openTab()
		portal.isPolicyErrorExpected.Store(true)
		portal.run(loadURL(origin + "/#" + url))
		return portal, &page{t: t, ctx: portal.findTarget("iframe", "")}
	}
	for _, test := range []struct {
		origin, path string
		isAllowed    bool
	}{
		{namedOrigin, "/", true}, {namedOrigin, "/replay", true}, {otherOrigin, "/", false}, {otherOrigin, "/replay", false},
		{namedOrigin, "/console", false}, {namedOrigin, "/speaker", false},
	} {
		portal, frame := openFrame(test.origin, serverURL+test.path+"#"+fragment)
		frame.waitForTrue(map[bool]string{true: `document.querySelector(".top-bar")`, false: `location.protocol === "chrome-error:"`}[test.isAllowed])
		portal.closePage()
	}

	// A speaker's link leads out of the frame.
	_, frame := openFrame(namedOrigin, issueLink(t, cluster, cluster.AddSpeaker("Ann", 0)))
	frame.waitForText("#unframed-link", "Continue in a new tab")
	frame.checkTrue(`document.querySelector("#unframed-link").pathname === "/speaker"`)
}
