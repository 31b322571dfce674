// Package browsertest holds the tests that drive the pages in Chromium. They need chromium and ffmpeg 8
// or later on PATH, or named by MESHRELAY_CHROMIUM and MESHRELAY_FFMPEG; `make test` installs both.
//
// By default they assert what is decoded, never how soon, so they pass on a busy machine. With -measure they
// also report delays. With -screenshots they save each state of each page.
//
// With -v, these arguments of go test print measurements:
//
//   - -run WholeMeeting -measure 1h -timeout 90m: Delay and lip sync, from tones and flashes at the speaker's capture track to the viewer's
//     output. The path has a 169 ms backbone and three or more peer hops, each with 0.5% loss. Sound hardware is not included.
//   - -run MeetingOfPages -pages 40 -panelists 1 -measure 20m -timeout 40m: Media on time, while pages and a server fail. Each page has its
//     own Chromium behind the kernel's NAT.
//   - -run RelaysFreeze -pages 8 -measure 3m: The others' audio while relays freeze for 0.3 to 1.5 s, and when their video returns.
//   - -run 'MeasurePage$' -measure 30s: A visible and a hidden page's CPU time, compared with WHEP playback. Add -panelists 4 -camera-scale 2 for
//     a full stage.
//   - -run MeasurePageMemory -measure 1h -timeout 90m: A page's memory.
//   - -run MeasureQuestionSearch -questions 20000: Searching, sorting and paging.
//   - -run 40000Sessions -measure 30s: The console's response times.
package browsertest
