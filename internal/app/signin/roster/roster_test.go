package roster_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/signin/roster"
	"example.com/meshrelay/internal/base/csvtable"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

func newIssuer(t *testing.T) *roster.Issuer {
	t.Helper()
	spec := config.ClusterSpec{Meeting: "all-hands"}
	for index, name := range []string{"europe", "north-america"} {
		ip := netip.AddrFrom4([4]byte{192, 0, 2, byte(index + 1)})
		spec.Regions = append(spec.Regions, config.RegionSpec{Name: name, Servers: []config.ServerSpec{{
			URL: "https://" + name + ".example", IngestAddress: netip.AddrPortFrom(ip, 1), CellAddresses: []netip.AddrPort{netip.AddrPortFrom(ip, 2)},
		}}})
	}
	cluster, err := config.NewCluster(spec)
	testutil.CheckNoError(t, err)
	return &roster.Issuer{Deployment: cluster.Deployment, AuthorityKey: cluster.AuthorityKey, Expiry: time.Now().Add(time.Hour), SpeakersPath: filepath.Join(t.TempDir(), roster.SpeakersFileName)}
}

func issueLinks(t *testing.T, issuer *roster.Issuer, text string) ([]roster.Invitation, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "people.csv")
	testutil.CheckNoError(t, os.WriteFile(path, []byte(text), 0o600))
	list, err := issuer.LoadPeople(path, roster.ListOptions{})
	if err != nil {
		return nil, err
	}
	return issuer.IssueLinks(list.People)
}

// assertLinks verifies each link's token, and compares its server and claims with expected.
func assertLinks(t *testing.T, issuer *roster.Issuer, text string, expected ...string) []roster.Invitation {
	t.Helper()
	invitations, err := issueLinks(t, issuer, text)
	testutil.CheckNoError(t, err)
	var actual []string
	for _, invitation := range invitations {
		link, err := config.ParseLink(invitation.Link)
		testutil.CheckNoError(t, err)
		claims, err := auth.VerifyToken(suite.Standard{}, issuer.Deployment.GetTokenKeys(), link.Token, time.Now())
		testutil.CheckNoError(t, err)
		actual = append(actual, fmt.Sprintf("%s|%s|%s|%s|%v|%d", link.ServerURL, claims.Subject, claims.Name, claims.Region, claims.Role, claims.Speaker))
	}
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Fatalf("links are %q, expected %q", actual, expected)
	}
	return invitations
}

func TestLinksSurviveRoundTripThroughOutput(t *testing.T) {
	issuer := newIssuer(t)
	expected := []string{"https://north-america.example|ann@x|Ann Lee|north-america|speaker|1", "https://europe.example|bo@x|=1+1||attendee|0"}
	invitations := assertLinks(t, issuer, "First name;Last name;E-mail;Role;Region\nAnn;Lee;Ann@X;SPEAKER;North America\n=1+1;;bo@x\n=1+1;;BO@x\n", expected...)
	var output strings.Builder
	testutil.CheckNoError(t, csvtable.Write(&output, roster.FormatRecords(invitations)))
	if !strings.Contains(output.String(), "\nbo@x,'=1+1,attendee,,,https://") {
		t.Fatalf("output is %q, expected the formula after an apostrophe", output.String())
	}
	assertLinks(t, issuer, output.String(), expected...)
}

func TestSpeakerIDsAreStable(t *testing.T) {
	issuer := newIssuer(t)
	assertLinks(t, issuer, "email,role\na@x,speaker\nb@x,speaker\n", "https://europe.example|a@x|||speaker|1", "https://europe.example|b@x|||speaker|2")
	assertLinks(t, issuer, "email,role\nc@x,speaker\nB@x,speaker\n", "https://europe.example|c@x|||speaker|3", "https://europe.example|b@x|||speaker|2")
}

func TestStoredIDInTheGuestRangeStaysAndNoNewOneIsAssigned(t *testing.T) {
	issuer := newIssuer(t)
	testutil.CheckNoError(t, os.WriteFile(issuer.SpeakersPath, []byte("subject,speaker_id\na@x,7\nb@x,4000\n"), 0o600))
	for range 2 {
		assertLinks(t, issuer, "email,role\nb@x,speaker\nc@x,speaker\n", "https://europe.example|b@x|||speaker|4000", "https://europe.example|c@x|||speaker|8")
	}
}

func TestSpeakersWithANumberSignHaveDistinctIDs(t *testing.T) {
	issuer := newIssuer(t)
	assertLinks(t, issuer, "subject,role\n#1001,speaker\n", "https://europe.example|#1001|||speaker|1")
	assertLinks(t, issuer, "subject,role\n#1002,speaker\n# 1003,speaker\n#a@x,speaker\n#1001,speaker\n",
		"https://europe.example|#1002|||speaker|2", "https://europe.example|#1001|||speaker|1")
	_, err := issuer.ParsePerson(roster.Person{Subject: "#ann", Role: "speaker"})
	testutil.CheckError(t, err, "a comment in speakers.csv")
}

func TestJoinedOrAmbiguousListIsRefusedInsteadOfShortened(t *testing.T) {
	for text, expected := range map[string]string{
		"email\na@x\nb@x\nemail,name,role\nc@x,C,speaker\n": `:3: row of "b@x" is above the header in line 4`,
		"a@x\nemail,name\nc@x,C\n":                          `:1: row of "a@x" is above the header in line 2`,
		"team;username\nA;ann\nusername,name\nbo,Bo\n":      `:2: row of "ann" is above the header in line 3`,
		"username,name\nann,Ann\nname,username\nBo,bo\n":    ":3: row is another header",
		"email\nAnn <a@x>\nemail,name\nb@x,B\n":             `:2: row of "Ann <a@x>" is above the header in line 3`,
		"Name,Contact\nAnn,a@x\nemail,name\nb@x,B\n":        `:2: row of "a@x" is above the header in line 3`,
		"Ann,a@x\nname,email\nB,b@x\n":                      `:1: row of "a@x" is above`,
		"Name,Contact,Dept\nAnn,a@x,\nemail,name\nb@x,B\n":  `:2: row of "a@x" is above`,
		"Ann <a@x>\nemail,name\nb@x,B\n":                    `:1: row of "Ann <a@x>" is above`,
		"Name;Contact\nAnn Lee;a@x\nemail,name\nb@x,B\n":    `:2: row of "a@x" is above`,
		"subject\n1000\n#EMPL1002\n":                        "could be an ID or a comment",
		"subject\n1000\n#DE_1003\n":                         "could be an ID or a comment",
		"subject\n1000\n#1001\n":                            ":3: subject is \"#1001\", which could be an ID or a comment",
	} {
		if _, err := issueLinks(t, newIssuer(t), text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected it to contain %q", text, err, expected)
		}
	}
}

func TestStoredSpellingsOfOneSpeakerKeepTheirIDs(t *testing.T) {
	issuer := newIssuer(t)
	testutil.CheckNoError(t, os.WriteFile(issuer.SpeakersPath, []byte("subject,speaker_id\na@x,1\na@x.,2\nb@x.,3\n"), 0o600))
	for range 2 {
		assertLinks(t, issuer, "email,role\na@x,speaker\nb@x,speaker\nc@x,speaker\n",
			"https://europe.example|a@x|||speaker|1", "https://europe.example|b@x|||speaker|3", "https://europe.example|c@x|||speaker|4")
	}
}

func TestInvalidInputIssuesNoLink(t *testing.T) {
	for _, testCase := range []struct{ people, speakers, expected string }{
		{"a@x,A,admin\nb@x,B,attendee", "", `people.csv:2: role is "admin"`},
		{"a@x,A,,asia\nb@x,B,,europe", "", `people.csv:2: region is "asia"`},
		{",A", "", "people.csv:2: subject is empty"},
		{"a@x; b@x", "", `people.csv:2: subject is "a@x; b@x"`},
		{"a@x,A\nA@x,B", "", `people.csv:3: attendee "a@x" is also in line 2`},
		{"a@x,A\nConfidential,1", "", `people.csv:3: subject is "Confidential"`},
		{"", "", "no row follows the header"},
		{"a@x,A,speaker", "b@x,1\nc@x,1", `speakers.csv:3: subject "c@x" or speaker_id 1 is in an earlier row`},
		{"a@x,A,speaker", "b@x,3071", "needs ID 3072, expected at most 3071"},
	} {
		issuer := newIssuer(t)
		testutil.CheckNoError(t, os.WriteFile(issuer.SpeakersPath, []byte("subject,speaker_id\n"+testCase.speakers), 0o600))
		for range 2 { // A lock file that the first attempt left would change the second error.
			if _, err := issueLinks(t, issuer, "email,name,role,region\n"+testCase.people); err == nil || !strings.Contains(err.Error(), testCase.expected) {
				t.Errorf("%q: error is %v, expected it to contain %q", testCase.people, err, testCase.expected)
			}
		}
	}
	issuer := newIssuer(t)
	issuer.AuthorityKey = newIssuer(t).AuthorityKey
	if _, err := issueLinks(t, issuer, "email\na@x\n"); err == nil || !strings.Contains(err.Error(), "does not belong") {
		t.Errorf("error for another deployment's key is %v, expected a refusal", err)
	}
}

func TestTitleWithItsAuthorsAddressIsSkipped(t *testing.T) {
	for _, title := range []string{"Report,All hands\nRun by,hr@x\n\n", "Run by,hr@x\n", "Owner:,hr@x\n", "Exported by Ann <hr@x>\n", "Questions to hr@x\n"} {
		assertLinks(t, newIssuer(t), title+"role,email\nspeaker,a@x\n", "https://europe.example|a@x|||speaker|1")
	}
}

func TestSingleRowInAnotherLayoutAboveTheHeaderIsRefused(t *testing.T) {
	_, err := issueLinks(t, newIssuer(t), "Ann,a@x\nemail,name\nb@x,B\n")
	testutil.CheckError(t, err, "above the header")
}

func TestNoAddressAboveTheHeaderIsSkippedSilently(t *testing.T) {
	for _, line := range []string{"Ann;a@x", "Ann\ta@x\tSales", "Sales,Ann <a@x>", "Ann a@x", "Stand by me,a@x", "Ann:,a@x", "Total,a@x", `Ann "A,a@x`} {
		path := filepath.Join(t.TempDir(), "people.csv")
		testutil.CheckNoError(t, os.WriteFile(path, []byte(line+"\nemail,name\nb@x,B\n"), 0o600))
		list, err := newIssuer(t).LoadPeople(path, roster.ListOptions{})
		if output := fmt.Sprint(list.Notes, err); !strings.Contains(output, "Skipped line 1 ") && !strings.Contains(output, "people.csv:1:") {
			t.Errorf("%q: the notes and the error are %s, expected one about line 1", line, output)
		}
	}
}

func TestSpreadsheetErrorInAnAddressListIsRefused(t *testing.T) {
	if _, err := issueLinks(t, newIssuer(t), "ann@example.com\n#N/A\nbo@example.com\n"); err == nil || !strings.Contains(err.Error(), ":2: first cell is the spreadsheet error") {
		t.Errorf("error is %v, expected one for line 2", err)
	}
}
