package browsertest

import (
	"fmt"
	"testing"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

// A server waits 30 s for a retired one to stop, so the answer of a reloaded server is emulated. It always arrives last.
func TestSpeakersPageIgnoresTheServerListOfARetiredServer(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3})
	servers := cluster.Deployment.Regions[0].Servers
	page := startBrowser(t).openPage(issueLink(t, cluster, auth.Claims{Subject: "ann", Role: auth.Speaker, Speaker: 1}))
	page.waitForText("#join", "Join the meeting")
	page.waitForTrue(`document.querySelector("#studio").checkVisibility()`)
	page.execute(fmt.Sprintf(`
		window.postedConfigs = [];
		const { postMessage } = Worker.prototype;
		Worker.prototype.postMessage = function (message, ...rest) {
			if (message.config) postedConfigs.push(message.config);
			postMessage.call(this, message, ...rest);
		};
		const fetchFromServer = window.fetch;
		window.fetch = async (url, options) => {
			if (!String(url).startsWith(%q)) return fetchFromServer(url, options);
			await new Promise((resolve) => setTimeout(resolve, 500));
			return Response.json({ config: "reloaded", server_names: [%q], retired_servers: [%q] });
		};`, servers[1].URL+"/api/peer", servers[1].Name, servers[0].Name))
	cluster.Processes[2].Kill() // A page that lacks a server asks every 2 s.
	page.waitForTrue(`postedConfigs.filter((config) => config === "reloaded").length >= 2`)
	page.checkTrue(`postedConfigs.slice(postedConfigs.indexOf("reloaded")).every((config) => config === "reloaded")`)
}
