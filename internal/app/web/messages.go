package web

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/text/language"
)

const (
	defaultLanguage = "en"
	// languageCookie has the choice in a page's selector.
	languageCookie = "meshrelay_language"
	// languageHeaders are the request headers that selectLanguage reads.
	languageHeaders = "Accept-Language, Cookie"
)

var (
	pageLanguages = []string{defaultLanguage, "es", "pt", "fr", "de", "ja", "zh", "hi"}
	// translatedPageNames are templates with the function translate and the fields Language and Languages. Other pages are in defaultLanguage.
	translatedPageNames = []string{attendeePageName, "pages/replay.html"}
)

//go:embed messages.json
var catalogSource []byte

// loadCatalog returns the messages by key and language. Each is a string, or an object with a string for each CLDR plural category.
var loadCatalog = sync.OnceValue(func() (catalog map[string]map[string]any) {
	if err := json.Unmarshal(catalogSource, &catalog); err != nil {
		panic(fmt.Errorf("parse the embedded messages.json: %w", err))
	}
	return catalog
})

// getMessage returns a message that has no plural forms.
func getMessage(pageLanguage, key string) string {
	message, _ := loadCatalog()[key][pageLanguage].(string) // A test checks the keys.
	return message
}

// selectLanguage returns the first of pageLanguages in the query parameter language, the cookie and Accept-Language.
func selectLanguage(request *http.Request) string {
	preferences := []string{request.URL.Query().Get("language")}
	if cookie, err := request.Cookie(languageCookie); err == nil {
		preferences = append(preferences, cookie.Value)
	}
	for _, preference := range append(preferences, request.Header.Get("Accept-Language")) {
		tags, _, _ := language.ParseAcceptLanguage(preference) // An invalid list states no preference.
		for _, tag := range tags {
			if base, confidence := tag.Base(); confidence == language.Exact && slices.Contains(pageLanguages, base.String()) {
				return base.String()
			}
		}
	}
	return defaultLanguage
}

// translatePage executes the template source, which is one of translatedPageNames.
func translatePage(source []byte, pageLanguage string) []byte {
	functions := template.FuncMap{"translate": func(key string) string { return getMessage(pageLanguage, key) }}
	var page bytes.Buffer
	parsed := template.Must(template.New("page").Funcs(functions).Parse(string(source)))
	if err := parsed.Execute(&page, map[string]any{"Language": pageLanguage, "Languages": pageLanguages}); err != nil {
		panic(fmt.Errorf("translate an embedded page to %s: %w", pageLanguage, err))
	}
	return page.Bytes()
}

// encodeMessageElement returns the element from which assets/messages.js reads the messages of pageLanguage.
func encodeMessageElement(pageLanguage string) []byte {
	messages := map[string]any{}
	for key, translations := range loadCatalog() {
		messages[key] = translations[pageLanguage]
	}
	encoded, _ := json.Marshal(messages) // They come from JSON. Marshal escapes "<".
	return fmt.Appendf(nil, `<script type="application/json" id="messages">%s</script>`, encoded)
}
