// What the tests of turns add to the template.
package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"strings"
	"time"
)

func call(method, url, body string) {
	request, _ := http.NewRequest(method, url, strings.NewReader(body))
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		log.Fatal(err)
	}
	answer.Body.Close()
}

func callTool() {
	call("POST", "http://model/tool", "{}")
}

func keepPinging(socket interface{ Ping(context.Context) error }) {
	for range time.Tick(5 * time.Second) {
		go socket.Ping(context.Background())
	}
}

func init() {
	http.HandleFunc("/tool", func(http.ResponseWriter, *http.Request) { callTool() })
	http.HandleFunc("/later", func(http.ResponseWriter, *http.Request) {
		time.AfterFunc(time.Minute, callTool)
		call("PUT", "http://self.driftwood/alarms/a", `{"at": "2027-01-15T09:00:00Z", "path": "/tool"}`)
	})
	http.HandleFunc("/panic", func(http.ResponseWriter, *http.Request) {
		time.AfterFunc(time.Second, func() { panic("now") })
	})
	http.HandleFunc("/events", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		for {
			fmt.Fprint(w, ": keepalive\n\n")
			w.(http.Flusher).Flush()
			time.Sleep(5 * time.Second)
		}
	})
}
