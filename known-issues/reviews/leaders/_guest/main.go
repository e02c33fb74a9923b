// A counter with timers, alarms and one effect, for the reproductions in this folder.
package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

func send(method, url, body string) string {
	request, _ := http.NewRequest(method, url, strings.NewReader(body))
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return "error " + err.Error()
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	return fmt.Sprint(answer.StatusCode, " ", string(text))
}

func main() {
	count, rings := 0, []string{}
	ring := func() { rings = append(rings, fmt.Sprint(time.Now().UnixMilli())) }
	later := func(r *http.Request) time.Duration {
		seconds, _ := strconv.ParseFloat(r.URL.Query().Get("s"), 64)
		return time.Duration(seconds * float64(time.Second))
	}
	on := func(path string, answer func(*http.Request) any) {
		http.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, answer(r)) })
	}
	on("/inc", func(*http.Request) any { count++; return count })
	on("/print", func(*http.Request) any { fmt.Println("printed"); return "" })
	on("/die", func(*http.Request) any { os.Exit(3); return "" })
	on("/count", func(*http.Request) any { return count })
	on("/call", func(r *http.Request) any {
		return send(cmp.Or(r.URL.Query().Get("method"), "POST"), r.URL.Query().Get("to"), "")
	})
	// Both answer with when they are due. /rings says when any have rung, in milliseconds since 1970.
	on("/timer", func(r *http.Request) any {
		time.AfterFunc(later(r), ring)
		return time.Now().Add(later(r)).UnixMilli()
	})
	on("/alarm", func(r *http.Request) any {
		at := time.Now().Add(later(r)).Truncate(time.Second)
		send("PUT", "http://self.driftwood/alarms/a", fmt.Sprintf(`{"at": %q, "path": "/ring"}`, at.UTC().Format(time.RFC3339)))
		return at.UnixMilli()
	})
	on("/ring", func(*http.Request) any { ring(); return "" })
	on("/rings", func(*http.Request) any { return strings.Join(rings, " ") })
	panic(http.ListenAndServe(":8080", nil))
}
