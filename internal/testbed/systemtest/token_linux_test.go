package systemtest_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

// tokenResult is the outcome of `meshrelay token --csv`.
type tokenResult struct {
	claims []auth.Claims
	// people has "SUBJECT|NAME|ROLE|REGION" of each token, separated by "; ".
	people, errorOutput string
	hasFailed           bool
}

func runTokenCommand(t *testing.T, list string, flags ...string) (result tokenResult) {
	t.Helper()
	cluster, err := config.NewCluster(config.ClusterSpec{Meeting: "all-hands", Regions: []config.RegionSpec{{
		Name: "europe", Servers: []config.ServerSpec{{
			URL: "https://meet.example", IngestAddress: netip.MustParseAddrPort("127.0.0.1:1"),
			CellAddresses: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:2")},
		}},
	}}})
	testutil.CheckNoError(t, err)
	directory := t.TempDir()
	testutil.CheckNoError(t, cluster.Write(directory))
	path := filepath.Join(directory, "people.csv")
	testutil.CheckNoError(t, os.WriteFile(path, []byte(list), 0o600))
	var errorOutput bytes.Buffer
	command := exec.Command(executable, append([]string{"token", directory, "--csv", path}, flags...)...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	result.errorOutput, result.hasFailed = errorOutput.String(), err != nil
	records, err := csv.NewReader(bytes.NewReader(output)).ReadAll()
	if err != nil || len(records) == 0 || len(records[0]) == 1 {
		return result
	}
	var people []string
	for _, record := range records[1:] {
		link, err := config.ParseLink(record[len(record)-1])
		testutil.CheckNoError(t, err)
		claims, err := auth.ReadClaims(link.Token)
		testutil.CheckNoError(t, err)
		result.claims = append(result.claims, claims)
		people = append(people, fmt.Sprintf("%s|%s|%v|%s", claims.Subject, claims.Name, claims.Role, claims.Region))
	}
	result.people = strings.Join(people, "; ")
	return result
}

// tokenCase expects a failure without links if people is empty, and each of messages on standard error.
type tokenCase struct {
	list, people    string
	flags, messages []string
}

func checkTokenCases(t *testing.T, testCases map[string]tokenCase) {
	t.Helper()
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			result := runTokenCommand(t, testCase.list, testCase.flags...)
			if result.people != testCase.people || result.hasFailed != (testCase.people == "") {
				t.Fatalf("links are %q with the messages %q, expected %q", result.people, result.errorOutput, testCase.people)
			}
			for _, message := range testCase.messages {
				if !strings.Contains(result.errorOutput, message) {
					t.Errorf("standard error is %q, expected it to contain %q", result.errorOutput, message)
				}
			}
		})
	}
}

func TestTokenIssuesPrivilegedLinksOnlyOnRequest(t *testing.T) {
	const titles = "Email,Role\na@x,Operator\nb@x,Producer\n"
	checkTokenCases(t, map[string]tokenCase{
		"titles that are roles": {list: titles, flags: []string{"--role", "attendee"}, messages: []string{"csv:2: role", "csv:3: role"}},
		"one role allowed":      {list: titles, flags: []string{"--allow-roles", "producer"}, messages: []string{"--allow-roles operator"}},
		"both roles allowed": {
			list: titles + "c@x,\nd@x,attendee\n", flags: []string{"--allow-roles", "producer,operator"},
			people:   "a@x||operator|; b@x||producer|; c@x||attendee|; d@x||attendee|",
			messages: []string{"2 attendee link", "1 producer link", "1 operator link", "a@x"},
		},
		"moderator":         {list: "Email,Role\na@x,Moderator\n", messages: []string{"--allow-roles moderator"}},
		"moderator allowed": {list: "Email,Role\na@x,Moderator\n", flags: []string{"--allow-roles", "moderator"}, people: "a@x||moderator|", messages: []string{"1 moderator link"}},
		"ignored column":    {list: titles, flags: []string{"--ignore-column", "role"}, people: "a@x||attendee|; b@x||attendee|"},
		"other titles": {
			list: titles + "c@x,Engineer\n", people: "a@x||attendee|; b@x||attendee|; c@x||attendee|",
			messages: []string{`Ignored the column "Role"`, "3 attendee link"},
		},
		"speaker among titles": {list: "Email,Role\na@x,Speaker\nb@x,Engineer\n", messages: []string{`role is "Engineer"`}},
		"speakers":             {list: "email,role\na@x,speaker\nb@x,\n", people: "a@x||speaker|; b@x||attendee|", messages: []string{"1 speaker"}},
		"role of all rows":     {list: "a@x\n", flags: []string{"--role", "producer"}, people: "a@x||producer|"},
	})
}

func TestTokenRefusesANameThatNoMeetingCanHave(t *testing.T) {
	checkTokenCases(t, map[string]tokenCase{
		"a title":    {list: "a@x\n", flags: []string{"--meeting", "Q3 all-hands"}, messages: []string{"--meeting", "expected 1 to 63 letters"}},
		"rehearsals": {list: "a@x\n", flags: []string{"--meeting", "(rehearsals)"}, people: "a@x||attendee|"},
	})
}

func TestTokenGivesOperatorsShortValidity(t *testing.T) {
	for flag, expected := range map[string][]time.Duration{
		"--region=europe": {12 * time.Hour, time.Until(auth.NoExpiry)},
		"--valid-for=48h": {48 * time.Hour, 48 * time.Hour},
	} {
		result := runTokenCommand(t, "email,role\na@x,\nb@x,attendee\n", "--role=operator", flag)
		if len(result.claims) != len(expected) {
			t.Fatalf("%s: result is %+v, expected %d links", flag, result, len(expected))
		}
		for index, claims := range result.claims {
			if validity := time.Until(claims.Expiry).Round(time.Hour); validity != expected[index] {
				t.Errorf("%s: validity for the role %v is %v, expected %v", flag, claims.Role, validity, expected[index])
			}
		}
	}
}

func TestTokenReadsDirectoryExports(t *testing.T) {
	const both = "ann@x|Ann Lee|attendee|; bo@x|Bo Li|attendee|"
	checkTokenCases(t, map[string]tokenCase{
		"Google Workspace": {people: both, list: "First Name [Required],Last Name [Required],Email Address [Required],Recovery Email\n" +
			"Ann,Lee,ann@x,ann@home\nBo,Li,bo@x,\n"},
		"Entra ID": {people: both, list: "userPrincipalName,displayName,surname,mail,givenName\nal@x,Ann Lee,Lee,Ann@x,Ann\nbo@x,Bo Li,Li,,Bo\n"},
		"Okta":     {people: both, list: "User Id,Login,First name,Last name,Primary email\n00u1,al,Ann,Lee,ann@x\n00u2,bl,Bo,Li,bo@x\n"},
		"Workday": {people: both, messages: []string{`Ignored the column "Region"`, "totals row in line 5"},
			list: "Active workers\nWorker,Email - Primary Work,Region,Role\nAnn Lee,ann@x,EMEA,Engineer\nBo Li,bo@x,APAC,Operator\nTotal:,2\n"},
		"Outlook contacts": {people: both, list: "First Name,Last Name,E-mail Address,E-mail Display Name,E-mail 2 Address\n" +
			"Ann,Lee,ann@x,Ann Lee (ann@x),ann@home\nBo,Li,bo@x,,\n"},
		"names in the address cell": {people: both, list: "Email\nAnn Lee <Ann@x>\n\"\"\"Bo Li\"\" <bo@x>\"\nTotal: 2\n"},
		"user name beside address":  {people: both, list: "Username,Name,Business Email\nal,Ann Lee,ann@x\nbl,Bo Li,bo@x\n"},
		"bare list":                 {people: "ann@x||attendee|; bo@x||attendee|; cy@x||attendee|", list: "Ann@x\r\n\r\nbo@x, cy@x,\r\n"},
		"Outlook recipients": {
			people: "ann@x|Lee, Ann|attendee|; bo@x|Li, Bo|attendee|; cy@x||attendee|", list: `Lee, Ann <ann@x>; "Li, Bo" <bo@x>; cy@x`,
		},
		"user names beside a manager": {people: "al||attendee|; bl||attendee|", list: "Username,Manager\nal,cy@x\nbl,cy@x\n"},
		"mapped columns": {
			list:   "Nom,\"Courriel, pro\",Email,Zone\nAnn Lee,ann@x,ann@home,EMEA\n",
			flags:  []string{"--column", "email=Courriel, pro", "--column", "name=nom", "--column", "region=Zone", "--map-region", "emea=europe"},
			people: "ann@x|Ann Lee|attendee|europe",
		},
		"misspelled mapping":        {list: "Email\nann@x\n", flags: []string{"--column", "name=Nom"}, messages: []string{`"Nom"`}},
		"misspelled ignored column": {list: "Email,Role\nann@x,\n", flags: []string{"--ignore-column", "Rolle"}, messages: []string{`"Rolle"`}},
	})
}

func TestTokenListsAllInvalidRows(t *testing.T) {
	const list = "email,name,region\nn/a,A,\nb@x,B,europe\n,C,\nd@x,D,asia\ne@x,E,,,5\nf@x,F\"f,\nb@x,G,\n"
	messages := []string{"csv:2: subject", "csv:4: subject", "csv:5: region", "csv:6: row has", "csv:7: bare", "csv:8: attendee"}
	checkTokenCases(t, map[string]tokenCase{
		"refused":   {list: list, messages: messages},
		"skipped":   {list: list, messages: messages, flags: []string{"--skip-invalid-rows"}, people: "b@x|B|attendee|europe"},
		"bare list": {list: "a@x\nBo Li\nCy,c@x,Sales\n", messages: []string{"csv:2: subject", "csv:3: line"}},
	})
}

func TestTokenRefusesAmbiguousRows(t *testing.T) {
	ambiguous := []string{"csv:2: row is ambiguous"}
	checkTokenCases(t, map[string]tokenCase{
		"shifted address":         {list: "Name,Email,Notes\nLee, Ann,ann@example.com,\n", messages: ambiguous},
		"shifted into last cell":  {list: "Name,Email,Notes\nLee,Ann,ann@example.com\n", messages: ambiguous},
		"shifted subject":         {list: "Name,Subject,Notes\nLee,Ann,ann@example.com\nBo,bo@x,\n", messages: ambiguous},
		"split name":              {list: "Email,Name,Notes\nann@example.com,Lee, Ann,\n", messages: ambiguous},
		"unknown address heading": {list: "Username,Courriel\nal,ann@x\n", messages: []string{`--column "email=Courriel"`}},
		"two addresses":           {list: "Email\n\"ann@x, Bo <bo@x>\"\n", messages: []string{"expected one email address"}},
	})
}
