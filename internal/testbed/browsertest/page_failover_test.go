package browsertest

import (
	"testing"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

// mockEndpoints replaces fetch by endpoints whose event stream sends one event. Those in pausedHosts never answer.
// It disables timeouts of 10 s, so only a faster check can find a paused endpoint.
const mockEndpoints = `
	const {setTimeout} = window;
	window.setTimeout = (handler, delayMs) => delayMs < 10000 ? setTimeout(handler, delayMs) : 0;
	Math.random = () => 0;
	window.pausedHosts = new Set();
	window.fetch = (url, {signal}) => new Promise((resolve, reject) => {
		const {host, pathname} = new URL(url, "http://agent");
		signal.addEventListener("abort", () => reject(signal.reason));
		if (pausedHosts.has(host)) return;
		if (pathname !== "/api/events") return resolve(new Response("{}"));
		const event = {view: {phase: host === "agent" ? "live" : "waiting", banner: host}, agent: host === "agent" ? {interruption: ""} : undefined};
		resolve(new Response(new ReadableStream({start(controller) {
			controller.enqueue(new TextEncoder().encode("data: " + JSON.stringify(event) + "\n\n"));
			signal.addEventListener("abort", () => controller.error(signal.reason));
		}})));
	});
	const {AgentSource} = await import("/assets/agent_source.js"), {ServerSource} = await import("/assets/whep_source.js");`

// openIdlePage returns an attendee page without a token, which has finished its requests.
func openIdlePage(t *testing.T) *page {
	t.Helper()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	idle := startBrowser(t).openPage(cluster.Deployment.GetServerURLs()[0])
	idle.waitForText("#slate", "Open your meeting link")
	return idle
}

func TestDirectViewerWithoutMediaLeavesAServerThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	viewer := openIdlePage(t)
	viewer.execute(mockEndpoints + `
		pausedHosts.add("first");
		window.watched = new ServerSource(1, Promise.resolve({name: "europe", server_urls: ["http://first", "http://second"]}));
		watched.watch(new AbortController().signal)`)
	viewer.waitForTrue(`watched.meeting?.banner === "second"`)
	viewer.execute(`pausedHosts = new Set(["second"])`)
	viewer.waitForTrue(`watched.meeting.banner === "first"`)
}

func TestPausedAgentRequestsTheBackupUntilItAnswers(t *testing.T) {
	t.Parallel()
	viewer := openIdlePage(t)
	viewer.execute(mockEndpoints + `window.watched = new AgentSource(1, () => {}); watched.watch(new AbortController().signal)`)
	viewer.waitForTrue("watched.meeting && watched.backupTime === Infinity")
	viewer.execute(`pausedHosts.add("agent")`)
	viewer.waitForTrue("watched.backupTime <= performance.now()")
	viewer.execute("pausedHosts.clear()")
	viewer.waitForTrue("watched.backupTime === Infinity")
}

func TestBackupPlaysUntilTheReturningSourceHasAPicture(t *testing.T) {
	t.Parallel()
	actual := getValue[string](openIdlePage(t), `import("/assets/backup.js").then(({watchMeeting}) => {
		let checkSources, selected, now = 1;
		window.setInterval = (handler) => (checkSources = handler);
		performance.now = () => now;
		const [primary, backup] = ["primary", "backup"].map((name) => ({name, meeting: {phase: "live"},
			player: {isConnected: true, pictures: [{}], talkingIDs: [], getSources() { return this; }},
			watch() { this.meeting = {phase: "live"}; return new Promise(() => {}); }}));
		watchMeeting({selectSource: (source) => (selected = source.name)}, primary, () => backup);
		const steps = [[0, false, [], 200], [Infinity, false, [], 200], [Infinity, true, [], 200], [Infinity, true, [{}], 200],
			[0, false, [], 200], [Infinity, true, [], 11000]];
		return steps.map(([backupTime, isConnected, pictures, elapsedMs]) => {
			now += elapsedMs;
			primary.backupTime = backupTime;
			Object.assign(primary.player, {isConnected, pictures});
			checkSources();
			return selected;
		}).join(" ");
	})`)
	if expected := "backup backup backup primary backup primary"; actual != expected {
		t.Errorf("the selected sources are %q, expected %q", actual, expected)
	}
}

func TestBackupSelectsARegionWithoutWaitingForATimeout(t *testing.T) {
	t.Parallel()
	viewer := openIdlePage(t)
	viewer.execute(mockEndpoints + `
		AbortSignal.timeout = () => new AbortController().signal;
		pausedHosts.add("first");
		const {selectRegion} = await import("/assets/regions.js");
		const regions = [{name: "europe", server_urls: ["http://first"]}, {name: "asia", server_urls: ["http://second"]}];
		selectRegion(regions, "", true).then(({name}) => (window.regionName = name))`)
	viewer.waitForTrue(`window.regionName === "asia"`)
}
