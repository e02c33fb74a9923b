package main

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	oldrand "math/rand"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
	"unsafe"
)

var (
	count int
	hoard [][]byte
	raw   net.Conn
	lines *bufio.Reader
	// The result of the first post, for a user whose connection broke while it waited.
	posted = make(chan string, 1)
)

// obey carries out "VERB [ARGUMENT [REST]]", and returns what came of it.
func obey(command string, handshake http.Header) string {
	verb, argument, _ := strings.Cut(command, " ")
	if verb == "header" {
		return handshake.Get(argument)
	}
	answer, err := carryOut(verb, argument)
	if err != nil {
		return "error: " + err.Error()
	}
	return answer
}

func carryOut(verb, argument string) (answer string, err error) {
	switch verb {
	case "count":
		dieIfFatal()
		count++
		answer = strconv.Itoa(count)
	case "alarms":
		err = setAlarms(argument)
	case "env":
		answer = os.Getenv(argument)
	case "entropy":
		answer = rand.Text()
	case "draw":
		answer = fmt.Sprint(rand.Text(), " ", oldrand.Int63(), " ", mathrand.Uint64())
	case "busy":
		busy = argument == "yes"
	case "poison":
		count = -1
		post(argument, "")
		return carryOut("panic", "poisoned")
	case "crunch":
		count = -1
		for end := time.Now().Add(time.Second / 2); time.Now().Before(end); {
		}
		os.Exit(3)
	case "spin":
		number, _, _ := strings.Cut(argument, " ")
		ms, _ := strconv.Atoi(number)
		for end := time.Now().Add(time.Duration(ms) * time.Millisecond); time.Now().Before(end); {
		}
	case "fuse":
		count = -1
		time.Sleep(2 * time.Second)
		os.Exit(3)
	case "doom":
		// It fails in three seconds, but never in the step in which it has counted.
		go func() {
			time.Sleep(2200 * time.Millisecond)
			before := count
			fmt.Println("last second")
			time.Sleep(700 * time.Millisecond)
			if count != before {
				time.Sleep(100 * time.Millisecond)
			}
			if argument != "" {
				panic(argument)
			}
			os.Exit(3)
		}()
	case "doom-soon":
		time.AfterFunc(900*time.Millisecond, func() { os.Exit(3) })
	case "count-slowly":
		time.Sleep(5 * time.Millisecond)
		return carryOut("count", "")
	case "count-after":
		busy = true
		defer func() { busy = false }()
		if answer, err = post(argument, ""); answer == "200 ok" {
			return carryOut("count", "")
		}
	case "last-word":
		fmt.Fprintln(raw, "bye")
		os.Exit(3)
	case "wall":
		answer = strconv.FormatInt(time.Now().UnixMilli(), 10)
	case "print":
		fmt.Println(argument)
	case "exit":
		code, _ := strconv.Atoi(argument)
		os.Exit(code)
	case "panic":
		// The HTTP server would recover from one in a handler.
		go panic(argument)
		select {}
	case "hoard":
		mebibytes, _ := strconv.Atoi(argument)
		for range mebibytes {
			hoard = append(hoard, make([]byte, 1<<20))
		}
		answer = strconv.Itoa(len(hoard))
	case "fill":
		// Unlike zeros, this compresses only by about a half.
		for _, piece := range hoard {
			rand.Read(piece)
			for i := range piece {
				piece[i] = 'a' + piece[i]%16
			}
		}
	case "note":
		return appendNote(argument)
	case "write-file":
		path, text, _ := strings.Cut(argument, " ")
		err = os.WriteFile(path, []byte(text), 0o644)
	case "read-file":
		text, err := os.ReadFile(argument)
		return string(text), err
	case "found":
		answer = string(foundAtStart)
	case "save":
		err = os.WriteFile("/tmp/hoard", bytes.Join(hoard, nil), 0o644)
	case "compare":
		saved, err := os.ReadFile("/tmp/hoard")
		return fmt.Sprint(bytes.Equal(saved, bytes.Join(hoard, nil))), err
	case "trap":
		trap()
	case "post":
		url, key, _ := strings.Cut(argument, " ")
		answer, err = post(url, key)
		select {
		case posted <- fmt.Sprint(answer, err):
		default:
		}
	case "send":
		method, rest, _ := strings.Cut(argument, " ")
		url, body, _ := strings.Cut(rest, " ")
		answer, err = send(method, url, body, "")
	case "upload":
		// It leaves the answer's body unread, and so the request under way.
		url, size, _ := strings.Cut(argument, " ")
		mebibytes, _ := strconv.Atoi(size)
		var response *http.Response
		if response, err = http.Post(url, "", bytes.NewReader(make([]byte, mebibytes<<20))); err == nil {
			answer = strconv.Itoa(response.StatusCode)
		}
	case "notify":
		host, path, _ := strings.Cut(strings.TrimPrefix(argument, "http://"), "/")
		var call net.Conn
		if !strings.Contains(host, ":") {
			host += ":80"
		}
		if call, err = net.Dial("tcp", host); err == nil {
			_, err = fmt.Fprintf(call, "POST /%s HTTP/1.1\r\nContent-Length: 0\r\n\r\n", path)
			call.Close()
		}
	case "push":
		// A second later it writes a request of several windows, and reads no answer.
		time.AfterFunc(time.Second, func() {
			if call, err := net.Dial("tcp", argument); err == nil {
				fmt.Fprintf(call, "POST / HTTP/1.1\r\nContent-Length: %d\r\n\r\n", 24<<20)
				call.Write(make([]byte, 24<<20))
				call.Close()
				fmt.Println("pushed")
			}
		})
	case "poll":
		// It soon gives each call up, and fails of the first answer.
		go func() {
			for client := (http.Client{Timeout: time.Second / 2}); ; {
				time.Sleep(2 * time.Second)
				if _, err := client.Post(argument, "", strings.NewReader("body")); err == nil {
					os.Exit(3)
				}
			}
		}()
	case "later":
		go post(argument, "")
	case "posted":
		answer = <-posted
	case "dial":
		raw, err = net.Dial("tcp", argument)
		lines = bufio.NewReader(raw)
	case "consume":
		// The server gives commands, and gets the answers that are not empty.
		go func() {
			for commands := bufio.NewScanner(lines); commands.Scan(); {
				if result := obey(commands.Text(), nil); result != "" {
					fmt.Fprintln(raw, result)
				}
			}
		}()
	case "job":
		// Some seconds after it has counted, it makes calls until the fortieth or a bad answer, and fails.
		go func() {
			for count == 0 {
				time.Sleep(time.Second)
			}
			time.Sleep(2 * time.Second)
			for range 40 {
				if result, _ := post(argument, ""); result != "200 ok" {
					break
				}
			}
			os.Exit(3)
		}()
	case "write":
		_, err = io.WriteString(raw, argument+"\n")
	case "read":
		return lines.ReadString('\n')
	case "shut":
		err = raw.(*net.TCPConn).CloseWrite()
	}
	return answer, err
}

func post(url, key string) (string, error) {
	return send(http.MethodPost, url, "body", key)
}

func send(method, url, content, key string) (string, error) {
	request, err := http.NewRequest(method, url, strings.NewReader(content))
	if err != nil {
		return "", err
	}
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	if name := os.Getenv("SENDS_HEADER"); name != "" {
		request.Header.Set(name, "forged")
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return fmt.Sprintf("%d %s", response.StatusCode, body), err
}

// trap writes beyond the end of linear memory.
func trap() {
	*(*byte)(unsafe.Add(unsafe.Pointer(&count), 0xf000_0000)) = 1
}
