package browsertest

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (page *page) fillInput(id, text string) {
	page.t.Helper()
	page.execute(fmt.Sprintf("document.getElementById(%q).value = %q", id, text))
}

// setTimeZone reloads the page in the time zone with name.
func (page *page) setTimeZone(name string) {
	page.t.Helper()
	_, err := chromedp.Call(page.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: name})
	testutil.CheckNoError(page.t, err)
	page.run(reloadDocument())
}

// confirmDialog waits first, since the previous dialog's confirmation may have been a moment ago.
func (page *page) confirmDialog() {
	page.t.Helper()
	time.Sleep(doubleClickInterval)
	page.pressButton("#confirm")
}

func TestOperatorHoldsTheNextMeetingFromTheConsole(t *testing.T) {
	runInParallel(t)
	cluster, chromium := startProducedCluster(t), startBrowser(t)
	page := chromium.openPage(convertToConsoleLink(issueLink(t, cluster, auth.Claims{Subject: "olga", Role: auth.Operator})))
	page.setTimeZone("Asia/Tokyo")
	page.pressButton("#new-meeting")
	page.fillInput("meeting-name", "all-hands")
	page.pressButton("#save-meeting")
	page.waitForText("#meeting-error", "is or has been in use")
	page.fillInput("meeting-name", "q2")
	page.fillInput("meeting-title", markupName)
	year := time.Now().Year() + 1
	page.fillInput("meeting-start", fmt.Sprintf("%d-03-01T16:00", year))
	page.checkLayouts("console-meeting-form")
	page.pressButton("#save-meeting")
	page.waitForText("#meetings", "Planned")
	page.checkLayouts("console-meetings")

	firstLink := issueLink(t, cluster, auth.Claims{Subject: "eve", Role: auth.Attendee})
	cluster.Deployment.Meeting = "q2"
	early := chromium.openPage(issueLink(t, cluster, auth.Claims{Subject: "zoe", Role: auth.Attendee}))
	early.setTimeZone("Europe/Berlin")
	early.waitForText("#slate", markupName)
	early.waitForText("#slate", fmt.Sprintf("March 1, %d at 8:00", year))

	page.pressLabeledButton("Change " + markupName)
	page.fillInput("meeting-title", "Q2")
	page.pressButton("#save-meeting")
	page.pressLabeledButton("End all-hands")
	page.confirmDialog()
	page.waitForText("#phase", "Ended")
	page.pressLabeledButton("Start Q2")
	page.confirmDialog()
	page.waitForText("#title", "Q2 · Console")
	page.waitForText("#meetings", "Open")
	early.waitForText("#slate", "You are joining as zoe")
	chromium.openPage(firstLink).waitForText("#slate", "“all-hands” has ended")

	page.submitText("retention-days", "90")
	page.waitForText("#confirmation", "No meeting is that old yet")
	page.confirmDialog()
	page.pressLabeledButton("Delete all-hands")
	page.confirmDialog()
	page.waitForTrue("document.querySelectorAll('#meetings li').length === 1")
	page.run(reloadDocument())
	page.waitForTrue("document.getElementById('retention-days').value === '90'")
}
