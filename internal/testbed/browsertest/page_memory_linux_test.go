package browsertest

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

var anonymousMemoryPattern = regexp.MustCompile(`RssAnon:\s+(\d+) kB`)

// readMemoryMiB returns the resident anonymous memory of the browser's running processes.
func (browser *browser) readMemoryMiB() (mebibytes float64) {
	browser.t.Helper()
	result, err := chromedp.CallBrowser(browser.ctx, systeminfo.GetProcessInfo, struct{}{})
	testutil.CheckNoError(browser.t, err)
	for _, process := range result.ProcessInfo {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.ID)) // The process may have ended.
		if match := anonymousMemoryPattern.FindSubmatch(status); match != nil {
			kibibytes, _ := strconv.ParseFloat(string(match[1]), 64) // The pattern admits only digits.
			mebibytes += kibibytes / 1024
		}
	}
	return mebibytes
}

// TestMeasurePageMemory watches a page that plays and supplies while other pages connect to it and reload.
func TestMeasurePageMemory(t *testing.T) {
	if *measureDuration == 0 {
		t.Skip("needs -measure")
	}
	if !enterLAN(t) {
		return
	}
	const (
		receiverCount  = 2
		periodCount    = 6
		linksPerHour   = 1000
		maxGrowthShare = 0.1
		reloadInterval = 2500 * time.Millisecond
	)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	expected := startClipSpeaker(t, cluster)
	measured := startBrowser(t, useDefaultPolicies...)
	supplier := measured.openPage(issueLink(t, cluster, viewerClaims))
	supplier.click("#join")
	supplier.waitForSound()
	var receivers []*page
	for index := range receiverCount {
		receiver := startBrowser(t).openPage(issueLink(t, cluster, auth.Claims{Subject: fmt.Sprint("receiver-", index), Role: auth.Attendee}))
		receiver.selectSharing("off")
		receiver.click("#join")
		receivers = append(receivers, receiver)
	}

	var medians []float64
	linkCount, reloadCount, startTime := 0, 0, time.Now()
	for period := range periodCount {
		var samples []float64
		for len(samples) == 0 || time.Since(startTime) < *measureDuration*time.Duration(period+1)/periodCount {
			receiver := receivers[reloadCount%receiverCount]
			// Only the measured page shares, so these bytes have crossed a new link to it.
			if getValue[bool](receiver, "probe.status?.peer_bytes > 20000") {
				linkCount++
			}
			receiver.run(reloadDocument())
			reloadCount++
			samples = append(samples, measured.readMemoryMiB())
			time.Sleep(time.Until(startTime.Add(time.Duration(reloadCount) * reloadInterval)))
		}
		slices.Sort(samples)
		medians = append(medians, samples[len(samples)/2])
		t.Logf("after %v and %d links: median %.0f MiB, max %.0f MiB", time.Since(startTime).Round(time.Second), linkCount, medians[period], slices.Max(samples))
	}
	supplier.waitForPicture("#stage", expected)
	supplier.waitForSound()
	if minLinkCount := int(linksPerHour * measureDuration.Hours()); linkCount < minLinkCount {
		t.Errorf("the page supplied %d links, expected at least %d", linkCount, minLinkCount)
	}
	// The first period includes the growth of the heaps to their working size.
	if last := medians[periodCount-1]; last > (1+maxGrowthShare)*medians[1] {
		t.Errorf("the memory grew from %.0f MiB in the second period to %.0f MiB in the last, expected at most %v%% more", medians[1], last, 100*maxGrowthShare)
	}
}
