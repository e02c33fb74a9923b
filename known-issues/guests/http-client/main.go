// A plain HTTP server that does what its URL's path says.
package main

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http"
	"strconv"
)

func number(r *http.Request, name string) int {
	n, _ := strconv.Atoi(r.URL.Query().Get(name))
	return n
}

func post(url string, size int) string {
	answer, err := http.Post(url, "text/plain", bytes.NewReader(bytes.Repeat([]byte("x"), size)))
	if err != nil {
		return "error: " + err.Error()
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	return fmt.Sprintf("status=%d error=%v body=%q", answer.StatusCode, err, body)
}

func main() {
	http.HandleFunc("/ping", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, "pong") })
	// Once it has the request, posts `bytes` bytes to `url`, and says what came back.
	http.HandleFunc("/post", func(w http.ResponseWriter, r *http.Request) {
		io.ReadAll(r.Body)
		fmt.Fprint(w, post(r.URL.Query().Get("url"), number(r, "bytes")))
	})
	// Accepts a WebSocket, and reads all that comes.
	http.HandleFunc("/socket", func(w http.ResponseWriter, r *http.Request) {
		user, _, _ := w.(http.Hijacker).Hijack()
		defer user.Close()
		fmt.Fprint(user, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n")
		io.Copy(io.Discard, user)
	})
	log.Fatal(http.ListenAndServe("localhost:8080", nil))
}
