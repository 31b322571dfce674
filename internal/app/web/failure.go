package web

import (
	"html/template"
	"net/http"
	"strings"
)

var failureTemplate = template.Must(template.ParseFS(embeddedFiles, "pages/failure.html"))

// WriteFailure answers a browser's navigation with a page, and any other client with one line of text.
// titleKey and adviceKey are keys of messages.json. detail is an English sentence without its capital letter and period, for the operator.
func WriteFailure(writer http.ResponseWriter, request *http.Request, status int, titleKey, adviceKey, detail string) {
	if !strings.Contains(request.Header.Get("Accept"), "text/html") {
		http.Error(writer, getMessage(defaultLanguage, titleKey)+": "+detail+".", status)
		return
	}
	setPageHeaders(writer.Header(), nil)
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Vary", languageHeaders)
	writer.WriteHeader(status)
	language := selectLanguage(request)
	_ = failureTemplate.Execute(writer, map[string]string{ // A client that has gone needs no report.
		"Language": language, "Title": getMessage(language, titleKey), "Advice": getMessage(language, adviceKey), "Detail": detail, "Back": getMessage(language, "back_to_meeting"),
	})
}
