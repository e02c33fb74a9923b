package main

import (
	"bytes"
	"os"
)

// What /tmp/notes held when the program started.
var foundAtStart []byte

// appendNote adds to /tmp/notes, and returns all that the file then holds.
func appendNote(text string) (string, error) {
	file, err := os.OpenFile("/tmp/notes", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return "", err
	}
	defer file.Close()
	if _, err := file.WriteString(text); err != nil {
		return "", err
	}
	notes, err := os.ReadFile("/tmp/notes")
	return string(notes), err
}

// openNotes reads the notes as a program reads its database, and adds $NOTE_AT_START to them.
func openNotes() {
	foundAtStart, _ = os.ReadFile("/tmp/notes")
	if !bytes.HasSuffix(foundAtStart, []byte(os.Getenv("NOTES_MUST_END"))) {
		trap()
	}
	if note := os.Getenv("NOTE_AT_START"); note != "" {
		appendNote(note)
	}
}
