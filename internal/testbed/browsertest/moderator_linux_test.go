package browsertest

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

var (
	measuredQuestionCount = flag.Int("questions", 0, "number of questions with which TestMeasureQuestionSearch runs")
	moderatorClaims       = auth.Claims{Subject: "mo@example.com", Name: "Mo", Role: auth.Moderator}
)

// newClientAs returns a client of the first server with a token for claims.
func newClientAs(t *testing.T, cluster *localcluster.Cluster, claims auth.Claims) console.Client {
	t.Helper()
	token, err := cluster.IssueToken(claims)
	testutil.CheckNoError(t, err)
	return console.Client{HTTPClient: http.DefaultClient, ServerURL: cluster.Deployment.Regions[0].Servers[0].URL, Token: token}
}

// callUntilAccepted returns the ID in the response.
func callUntilAccepted(t *testing.T, client console.Client, method, path string, body any) board.ID {
	t.Helper()
	var reply struct{ ID board.ID }
	waitUntil(t, func() error { return client.Call(t.Context(), method, path, body, &reply) })
	return reply.ID
}

// askQuestions has count attendees ask one question each. Those with an odd index are anonymous.
func askQuestions(t *testing.T, cluster *localcluster.Cluster, count int) []board.ID {
	t.Helper()
	const workerCount = 32
	ids, httpClient := make([]board.ID, count), &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: workerCount}}
	defer httpClient.CloseIdleConnections()
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < count; index += workerCount {
				client := newClientAs(t, cluster, auth.Claims{Subject: fmt.Sprintf("asker%d@example.com", index), Name: fmt.Sprintf("Asker-%d.", index), Role: auth.Attendee})
				client.HTTPClient = httpClient
				text := fmt.Sprintf("What happens to the budget of team #%d# in the next quarter, and who has made that decision?", index)
				ids[index] = callUntilAccepted(t, client, http.MethodPost, "audience/questions", eventtext.QuestionRequest{Text: text, IsAnonymous: index%2 == 1, Nonce: "0123456789abcdef"})
			}
		})
	}
	workers.Wait()
	return ids
}

func TestModeratorSearchesSortsAndPagesThroughFaultsAndSeesNothingElse(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3})
	moderator, client := startBrowser(t).openPage(issueLink(t, cluster, moderatorClaims)), newClientAs(t, cluster, moderatorClaims)
	moderator.waitForText("#phase", "Live")
	moderator.pressButton("#toggle-questions")
	ids := askQuestions(t, cluster, 230)
	for voteCount, id := range ids[6:8] {
		callUntilAccepted(t, client, http.MethodPatch, "console/questions", eventtext.StateRequest[board.QuestionState]{ID: id, State: board.Published})
		for _, voter := range []auth.Claims{askerClaims, viewerClaims}[:voteCount+1] {
			callUntilAccepted(t, newClientAs(t, cluster, voter), http.MethodPost, "audience/votes", eventtext.VoteRequest{ID: id, Choice: new(1)})
		}
	}
	moderator.waitForText("#questions-note", "1 to 100 of 228")
	moderator.checkTrue(`[...document.querySelectorAll("button, a, input, select, summary")].every((element) => !element.checkVisibility() || element.closest("#moderation"))`)
	moderator.checkTrue(`!document.body.innerText.includes("Invite on air")`)
	moderator.checkLayouts("moderator")
	var overview json.RawMessage
	testutil.CheckNoError(t, client.Call(t.Context(), http.MethodGet, "console/audience?sort=votes", nil, &overview))
	if text := string(overview); strings.Contains(text, "@example.com") || strings.Contains(text, "Asker-7.") || !strings.Contains(text, "Asker-6.") {
		t.Errorf("the overview is %.500s, expected the names of named questions, and no subject or other name", text)
	}

	moderator.selectOption("#question-state", "")
	moderator.selectOption("#question-sort", "votes")
	moderator.waitForText("#questions li:first-child", "Anonymous · 2 votes · Published")
	moderator.waitForText("#questions li:nth-child(2)", "Asker-6. · 1 vote")
	moderator.submitText("question-query", "asker-7.")
	moderator.waitForText("#questions-note", "No question here matches")
	moderator.submitText("question-query", "BUDGET asker-6.")
	moderator.waitForTrue(`document.querySelector("#questions").children.length === 1`)
	moderator.submitText("question-query", "budget")

	var texts []string
	for index, expected := range []string{"1 to 100 of 230", "101 to 200 of 230", "201 to 230 of 230"} {
		if index == 1 {
			moderator.execute("await navigator.serviceWorker.ready")
			moderator.reload()
		}
		moderator.waitForText("#questions-note", expected)
		texts = append(texts, getValue[[]string](moderator, `[...document.querySelectorAll("#questions li > :first-child")].map((text) => text.textContent)`)...)
		if index == 1 {
			testutil.CheckNoError(t, cluster.Processes[0].SendSignal(syscall.SIGSTOP))
		}
		moderator.pressButton("#next-questions")
	}
	if count := len(slices.Compact(slices.Sorted(slices.Values(texts)))); count != 230 {
		t.Errorf("the pages have %d different questions, expected 230", count)
	}
	cluster.Processes[0].Kill()
	moderator.pressButton("#previous-questions")
	moderator.waitForText("#questions-note", "101 to 200 of 230")
	moderator.execute(`document.querySelector("#new-poll").open = true; document.querySelector("#poll-options").value = "Soup\nSalad"`)
	moderator.submitText("poll-text", "Lunch?")
	moderator.pressLabeledButton("Open voting: Lunch?")
	moderator.waitForText("#polls", "Open ·")

	producer := newProducerClient(t, cluster)
	producer.ServerURL = cluster.Deployment.Regions[0].Servers[1].URL
	submitAction(t, producer, control.Action{Kind: control.RevokeSubject, Text: moderatorClaims.Subject})
	moderator.waitForText("#failure", "removed you")
	moderator.checkTrue(`!document.body.innerText.includes("budget")`)
}

// pageUpdateScript returns the milliseconds from a user's action to the frame that shows its result.
const pageUpdateScript = `(async () => {
	const startTime = performance.now();
	const change = new Promise((resolve) => new MutationObserver(resolve).observe(document.querySelector("#questions"), {childList: true}));
	%s;
	await change;
	await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
	return performance.now() - startTime;
})()`

func TestMeasureQuestionSearch(t *testing.T) {
	if *measuredQuestionCount == 0 {
		t.Skip("pass -questions to measure")
	}
	cluster, _ := startQuestionMeeting(t)
	askQuestions(t, cluster, *measuredQuestionCount)
	logDurations := func(name string, durationsMs []float64) {
		slices.Sort(durationsMs)
		t.Logf("%s: median %.1f ms, maximum %.1f ms of %d", name, durationsMs[len(durationsMs)/2], slices.Max(durationsMs), len(durationsMs))
	}
	for _, query := range []string{"state=pending", "sort=votes", "query=budget+decision"} {
		client, seenIDs, durationsMs := newClientAs(t, cluster, moderatorClaims), map[board.ID]bool{}, []float64{}
		for cursor := ""; cursor != "" || len(durationsMs) < 100; {
			var overview eventtext.Overview
			startTime := time.Now()
			testutil.CheckNoError(t, client.Call(t.Context(), http.MethodGet, "console/audience?"+query+"&cursor="+cursor, nil, &overview))
			durationsMs, cursor = append(durationsMs, 1000*time.Since(startTime).Seconds()), overview.NextCursor
			for _, question := range overview.Questions {
				seenIDs[question.ID] = true
			}
		}
		if logDurations("API, "+query, durationsMs); len(seenIDs) != *measuredQuestionCount {
			t.Errorf("the pages of %s have %d different questions, expected %d", query, len(seenIDs), *measuredQuestionCount)
		}
	}
	moderator := startBrowser(t).openPage(issueLink(t, cluster, moderatorClaims))
	moderator.waitForText("#questions", "budget")
	actions := map[string][2]string{}
	for name, field := range map[string][3]string{"search": {"query", "#3#", ""}, "sort": {"sort", "newest", "oldest"}} {
		const format = `for (const type of [%q === "query" ? "input" : "change"]) Object.assign(document.querySelector("#question-%[1]s"), {value: %q}).dispatchEvent(new Event(type))`
		actions[name] = [2]string{fmt.Sprintf(format, field[0], field[1]), fmt.Sprintf(format, field[0], field[2])}
	}
	if *measuredQuestionCount > 100 {
		actions["next and previous"] = [2]string{`document.querySelector("#next-questions").click()`, `document.querySelector("#previous-questions").click()`}
	}
	for name, statements := range actions {
		var durationsMs []float64
		for index := range 20 {
			durationsMs = append(durationsMs, getValue[float64](moderator, fmt.Sprintf(pageUpdateScript, statements[index%2])))
		}
		logDurations("page, "+name, durationsMs)
	}
}
