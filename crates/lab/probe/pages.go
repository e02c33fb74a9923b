package main

import (
	"fmt"
	"io"
	"net/http"
)

// say writes its query's "raw" to the connection as it is, so a test can give any answer at all.
func say(w http.ResponseWriter, r *http.Request) {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	io.WriteString(conn, r.URL.Query().Get("raw"))
}

// show answers with the request as the program saw it.
func show(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/plain")
	fmt.Fprintln(w, r.Method, r.URL)
	r.Header.Write(w)
}

// mirror answers with the request's body, once it has all of it.
func mirror(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	w.Header().Set("Content-Length", fmt.Sprint(len(body)))
	w.Write(body)
}

var acceptedBytes = make(chan int64, 1)

// acceptEarly answers a POST before it reads the body. A GET waits for that, and says how long the body was.
func acceptEarly(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		fmt.Fprint(w, <-acceptedBytes)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	io.WriteString(conn, "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n")
	count, _ := io.CopyN(io.Discard, buffered, r.ContentLength)
	acceptedBytes <- count
}

// large answers with 2.5 MB, and prints a line once it has closed the connection.
func large(w http.ResponseWriter, _ *http.Request) {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
	conn.Write(make([]byte, 2_500_000))
	conn.Close()
	fmt.Println("written")
}
