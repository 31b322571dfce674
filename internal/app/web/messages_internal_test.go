package web

import (
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// readSources returns the product's Go, JavaScript and HTML files by their path in internal.
func readSources(t *testing.T) map[string]string {
	t.Helper()
	sources, files := map[string]string{}, os.DirFS("../..")
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case name == "testbed" || entry.Name() == "node_modules":
			return fs.SkipDir
		case slices.Contains([]string{".go", ".js", ".html"}, path.Ext(name)) && !strings.HasSuffix(name, "_test.go"):
			source, err := fs.ReadFile(files, name)
			sources[name] = string(source)
			return err
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return sources
}

// listForms returns the texts of message by plural category. One without plural forms has the category "".
func listForms(message any) map[string]string {
	plural, isPlural := message.(map[string]any)
	if !isPlural {
		plural = map[string]any{"": message}
	}
	forms := map[string]string{}
	for category, form := range plural {
		forms[category], _ = form.(string)
	}
	return forms
}

func listPlaceholders(text string) []string {
	return slices.Compact(slices.Sorted(slices.Values(regexp.MustCompile(`\{[^{}]*\}|[{}]`).FindAllString(text, -1))))
}

func listEnglishPlaceholders(key string) []string {
	forms := listForms(loadCatalog()[key][defaultLanguage])
	return listPlaceholders(forms[""] + forms["other"])
}

func TestEveryMessageHasAllLanguagesWithTheSamePlaceholders(t *testing.T) {
	for key, translations := range loadCatalog() {
		if actual, expected := slices.Sorted(maps.Keys(translations)), slices.Sorted(slices.Values(pageLanguages)); !slices.Equal(actual, expected) {
			t.Errorf("%s has the languages %q, expected %q", key, actual, expected)
		}
		for language, message := range translations {
			expectedCategories := []string{""}
			if slices.Contains(listEnglishPlaceholders(key), "{count}") {
				expectedCategories = []string{"one", "other"}
				if language == "ja" || language == "zh" {
					expectedCategories = []string{"other"}
				}
			}
			forms := listForms(message)
			if actual := slices.Sorted(maps.Keys(forms)); !slices.Equal(actual, expectedCategories) {
				t.Errorf("%s in %s has the plural categories %q, expected %q", key, language, actual, expectedCategories)
			}
			for _, text := range forms {
				if expected := listEnglishPlaceholders(key); text == "" || !slices.Equal(listPlaceholders(text), expected) {
					t.Errorf("%s in %s is %q, expected a text with the placeholders %q", key, language, text, expected)
				}
			}
		}
	}
}

func TestSourcesUseExactlyTheKeysAndPlaceholdersOfTheCatalog(t *testing.T) {
	var pageSources strings.Builder
	callPattern := regexp.MustCompile(`(?:translate[( ]|getMessage\(\w+, )"(\w+)"(, \{[^}]*\})?`)
	// The compiler of the pages checks the keys in their tables and variables.
	signInPattern := regexp.MustCompile(`"(sign_in_\w+)"`)
	for name, source := range readSources(t) {
		if !strings.HasPrefix(name, "app/web/") && !strings.HasPrefix(name, "app/signin/") {
			continue
		}
		pageSources.WriteString(source)
		calls := callPattern.FindAllStringSubmatch(source, -1)
		if strings.HasPrefix(name, "app/signin/") {
			calls = signInPattern.FindAllStringSubmatch(source, -1)
		}
		for _, call := range calls {
			if loadCatalog()[call[1]] == nil {
				t.Errorf("%s uses the key %s, expected one of messages.json", name, call[1])
			}
			if path.Ext(name) == ".go" {
				continue
			}
			var actual []string
			for _, property := range regexp.MustCompile(`[{,] (\w+)(?::|,| \})`).FindAllStringSubmatch(strings.ReplaceAll(call[2], ",", ",,"), -1) {
				actual = append(actual, "{"+property[1]+"}")
			}
			if expected := listEnglishPlaceholders(call[1]); !slices.Equal(slices.Sorted(slices.Values(actual)), expected) {
				t.Errorf("%s gives %s the values %q, expected %q", name, call[1], actual, expected)
			}
		}
	}
	for key := range loadCatalog() {
		if !strings.Contains(pageSources.String(), fmt.Sprintf("%q", key)) {
			t.Errorf("no source uses the key %s, expected its removal from messages.json", key)
		}
	}
}

func TestTranslatedRefusalsAreMessagesOfTheSource(t *testing.T) {
	const tableName = "app/web/assets/error_messages.js"
	sources := readSources(t)
	rows := regexp.MustCompile(`(?m)^  \[\["(.*)"\], "\w+"\],$`).FindAllStringSubmatch(sources[tableName], -1)
	if len(rows) == 0 {
		t.Fatalf("%s has no refusals, expected its table", tableName)
	}
	delete(sources, tableName)
	allSources := strings.Join(slices.Collect(maps.Values(sources)), "\n")
	for _, row := range rows {
		for part := range strings.SplitSeq(row[1], `", "`) {
			if !strings.Contains(allSources, part) {
				t.Errorf("no source has %q, expected the wording that %s translates", part, tableName)
			}
		}
	}
}

func TestTranslatedPagesHaveNoFixedText(t *testing.T) {
	textPattern := regexp.MustCompile(`(?:>|(?:aria-label|title|alt|placeholder)=")\s*(\pL[^<"]*)`)
	for _, name := range translatedPageNames {
		source, _ := embeddedFiles.ReadFile(name) // Other tests serve it.
		for _, match := range textPattern.FindAllStringSubmatch(string(source), -1) {
			if match[1] != "meshrelay" {
				t.Errorf("%s has the text %q, expected a key of messages.json", name, match[1])
			}
		}
	}
}

func TestPagesAreServedInOneLanguageThatTheRequestSelects(t *testing.T) {
	for _, test := range []struct{ query, cookie, accepted, expected string }{
		{expected: "en"},
		{accepted: "pt-BR,pt;q=0.9,en;q=0.8", expected: "pt"},
		{accepted: "ko,ja;q=0.5,fr;q=0.7", expected: "fr"},
		{accepted: "zh-Hant-TW", expected: "zh"},
		{accepted: "ko, *", expected: "en"},
		{accepted: "de;q=0, es;q=0.1", expected: "es"},
		{accepted: "<script>", expected: "en"},
		{cookie: "hi", accepted: "de", expected: "hi"},
		{query: "JA", cookie: "hi", accepted: "de", expected: "ja"},
		{query: "ko", cookie: "xx", accepted: "de-CH", expected: "de"},
	} {
		for key, handler := range map[string]http.Handler{
			"join": ServePage("attendee.html", nil), "replay_loading": ServePage("replay.html", nil), "busy": BusyHandler,
			"sign_in_refused": http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				WriteFailure(writer, request, http.StatusForbidden, "sign_in_failed", "sign_in_refused", "no role")
			}),
		} {
			request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?language="+test.query, nil), httptest.NewRecorder()
			request.Header = http.Header{"Accept": {"text/html"}, "Accept-Language": {test.accepted}, "Cookie": {languageCookie + "=" + test.cookie}}
			handler.ServeHTTP(response, request)
			body := strings.NewReplacer("&#39;", "'").Replace(response.Body.String())
			if !strings.Contains(body, `<html lang="`+test.expected+`">`) {
				t.Errorf("%+v: the page with %s begins with %.50q, expected that language", test, key, body)
			}
			for _, language := range pageLanguages {
				if actual := strings.Contains(body, getMessage(language, key)); actual != (language == test.expected) {
					t.Errorf("%+v: the page has %s in %s: %t, expected only its own language", test, key, language, actual)
				}
			}
		}
	}
}
