# W3: A page confirmed a vote that another device had replaced

**Found by:** a tester (a model) of text and the replay.

**Symptom.** "Your vote for A is counted" stood beside 0 votes for A.

**Cause.** The page remembers only its own votes, and the servers tell nobody how a person has voted.

**Fix.** The receipt claims only what the page knows: "counted, unless you changed it on another device", and "Voted here". A tab follows the other tabs of its browser.

**Test.** The receipt's wording, in `audience_text_linux_test.go` of `browsertest`.

**Cost.** A longer sentence.

**Rejected.** Asking a server: whoever has a person's link could then read their votes, and each page load would cost egress.
