// Keeps notes. They come from users, from a queue's server (QUEUE), or from a ticker.
package main

import (
	"bufio"
	"crypto/sha1"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

var notes = []string{}
var sink uint64

func number(name string) int       { n, _ := strconv.Atoi(os.Getenv(name)); return n }
func ms(name string) time.Duration { return time.Duration(number(name)) * time.Millisecond }

func turn(text string) string {
	switch text {
	case "poison":
		time.Sleep(ms("DYING_MS"))
		log.Fatal("a bug")
	case "crunch", "work":
		for end := time.Now().Add(ms("CRUNCH_MS")); time.Now().Before(end); {
			for i := 0; i < 20_000_000; i++ {
				sink = sink*6364136223846793005 + 1
			}
		}
		if text == "crunch" {
			log.Fatal("a bug")
		}
		return "done"
	}
	notes = append(notes, text)
	os.WriteFile("/workspace/notes.txt", []byte(strings.Join(notes, "\n")), 0o644)
	return strconv.Itoa(len(notes))
}

func must(url string) {
	answer, err := http.Post(url, "", nil)
	if err != nil {
		log.Fatal(err)
	}
	defer answer.Body.Close()
	if text, _ := io.ReadAll(answer.Body); string(text) != "good" {
		log.Fatal("bad answer: ", string(text))
	}
}

func consume(address string) {
	for ; ; time.Sleep(time.Second) {
		if queue, err := net.Dial("tcp", address); err == nil {
			for lines := bufio.NewScanner(queue); lines.Scan(); {
				fmt.Fprintln(queue, turn(lines.Text()))
			}
			queue.Close()
		}
	}
}

func main() {
	if address := os.Getenv("QUEUE"); address != "" {
		go consume(address)
	}
	if url := os.Getenv("JOB"); url != "" { // A job of so many calls, so long after the start.
		time.AfterFunc(ms("JOB_AFTER_MS"), func() {
			for i := number("JOB_CALLS"); i > 0; i-- {
				must(fmt.Sprint(url, "/", i))
			}
		})
	}
	http.HandleFunc("/note", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, turn(r.URL.RawQuery)) })
	http.HandleFunc("/notes", func(w http.ResponseWriter, r *http.Request) { json.NewEncoder(w).Encode(notes) })
	http.HandleFunc("/version", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, os.Getenv("VERSION")) })
	http.HandleFunc("/ws", func(w http.ResponseWriter, r *http.Request) {
		user, in, _ := w.(http.Hijacker).Hijack()
		defer user.Close()
		sum := sha1.Sum([]byte(r.Header.Get("Sec-WebSocket-Key") + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"))
		fmt.Fprintf(user, "HTTP/1.1 101 OK\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: %s\r\n\r\n", base64.StdEncoding.EncodeToString(sum[:]))
		for head := make([]byte, 6); ; {
			if _, err := io.ReadFull(in, head); err != nil {
				return
			}
			body := make([]byte, head[1]&127)
			if _, err := io.ReadFull(in, body); err != nil {
				return
			}
			for i := range body {
				body[i] ^= head[2+i%4]
			}
			switch head[0] {
			case 0x81:
				answer := turn(string(body))
				user.Write(append([]byte{0x81, byte(len(answer))}, answer...))
			case 0x88:
				user.Write(append([]byte{0x88, byte(len(body))}, body...))
				return
			case 0x89:
				user.Write(append([]byte{0x8a, byte(len(body))}, body...))
			}
		}
	})
	http.HandleFunc("/.driftwood/state", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Driftwood-State", "1")
		if r.Method == http.MethodPut {
			json.NewDecoder(r.Body).Decode(&notes)
			return
		}
		for end := time.Now().Add(ms("TIDY_MS")); time.Now().Before(end); { // Work with a budget of time.
			sink++
		}
		json.NewEncoder(w).Encode(notes)
	})
	log.Fatal(http.ListenAndServe("localhost:8080", nil))
}
