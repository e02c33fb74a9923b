// Takes notes, holds connections, and makes whatever request it is asked for.
package main

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"strings"
	"time"
)

var notes []string

func do(r *http.Request) string {
	query := r.URL.Query()
	timeout, _ := time.ParseDuration(query.Get("timeout"))
	request, _ := http.NewRequest(query.Get("method"), query.Get("url"), strings.NewReader(query.Get("body")))
	answer, err := (&http.Client{Timeout: timeout}).Do(request)
	if err != nil {
		return err.Error()
	}
	defer answer.Body.Close()
	body, _ := io.ReadAll(answer.Body)
	return fmt.Sprintf("%d %s", answer.StatusCode, body)
}

func main() {
	http.HandleFunc("/do", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, do(r)) })
	http.HandleFunc("/noted/do", func(w http.ResponseWriter, r *http.Request) { notes = append(notes, do(r)) })
	http.HandleFunc("/note", func(w http.ResponseWriter, r *http.Request) { notes = append(notes, r.URL.RawQuery) })
	http.HandleFunc("/notes", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, strings.Join(notes, " ")) })
	http.HandleFunc("/hold", func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	})
	log.Fatal(http.ListenAndServe("localhost:8080", nil))
}
