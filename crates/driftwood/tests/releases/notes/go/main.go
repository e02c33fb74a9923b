// Keeps each word that it is given, in memory and in a file.
package main

import (
	"fmt"
	"log"
	"net/http"
	"os"
	"time"
)

func main() {
	words := ""
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		file, _ := os.ReadFile("/tmp/words")
		switch word := r.URL.Path[1:]; word {
		case "fail":
			fmt.Println("failing after", words)
			os.Exit(3)
		case "tick":
			go func() {
				for range time.Tick(100 * time.Millisecond) {
				}
			}()
		default:
			words, file = words+word, append(file, word...)
			if err := os.WriteFile("/tmp/words", file, 0o600); err != nil {
				log.Fatal(err)
			}
		}
		fmt.Fprintf(w, "<%s %s>", words, file)
	})
	log.Fatal(http.ListenAndServe("localhost:8080", nil))
}
