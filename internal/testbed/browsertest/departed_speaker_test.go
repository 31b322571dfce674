package browsertest

import (
	"testing"
)

// The view gets a source whose picture and clock the test sets, so that the player's own timeout cannot hide the picture.
func TestPictureOfASpeakerWhoLeftTheStageEndsBeforeThePlayersTimeout(t *testing.T) {
	t.Parallel()
	relay := startDirectRelay(t)
	viewer := startBrowser(t, useDefaultPolicies...).openPage(relay.attendeeURL)
	viewer.waitForText("#slate", "Open your meeting link")
	viewer.execute(`Promise.all([import("/assets/attendee_view.js"), import("/assets/tile.js")]).then(([{AttendeeView}, {Tile}]) => {
		Object.assign(window, {clockTime: 10_000, frameTime: 10_000});
		performance.now = () => clockTime;
		const getSources = () => ({pictures: [{speakerID: 1, ageMs: clockTime - frameTime}], talkingIDs: []});
		window.testSource = {meeting: {phase: "live", speaker_names: {1: "Ann"}}, description: "", player: {tiles: [new Tile()], isConnected: true, setVolume() {}, getSources}};
		new AttendeeView().selectSource(testSource);
	})`)
	viewer.waitForText("#stage", "Ann")
	viewer.execute(`testSource.meeting.speaker_names = {}; testSource.description = "rendered"`)
	viewer.waitForTrue(`document.querySelector("#source").textContent === "rendered"`)
	viewer.waitForText("#stage", "Ann")
	viewer.execute("frameTime += 500; clockTime += 2000")
	viewer.waitForText("#slate", "Waiting for a speaker")
	// A view that is full omits the names of some speakers on stage, whose frames go on.
	viewer.execute("frameTime = clockTime")
	viewer.waitForTrue(`document.querySelector("#slate").hidden`)
	// The last name expires after 3 s, and so does the placeholder for a pending name.
	viewer.waitForText("#stage", "Ann")
	viewer.execute("frameTime = clockTime += 1100")
	viewer.waitForText("#stage", "…")
	viewer.execute("frameTime = clockTime += 3100")
	viewer.waitForText("#stage", "Speaker 1")
}
