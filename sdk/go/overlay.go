package main

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// A function in std/ takes the place of a stock one if this line comes right before it:
//
//	//driftwood:replace FILE
//
// FILE, in the same package, must declare it in exactly the same words, or for assembly by the same name.
// The stock function stays available, with `stock_` before its name.
var replacement = regexp.MustCompile(`(?m)^//driftwood:replace (\S+)\n(func (?:\(.*?\) )?|TEXT ·)(\w+\((?:SB\)|.*? \{))`)

// writeOverlay writes what `go build -overlay` needs into scratch, and returns the flag's value.
func writeOverlay(goroot, scratch string) (string, error) {
	sources, err := adaptedSources(filepath.Join(goroot, "src"))
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, source := range sources {
		replace[path] = filepath.Join(scratch, fmt.Sprintf("%d.overlay", len(replace)))
		if err := os.WriteFile(replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	listing, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(scratch, "overlay.json")
	return path, os.WriteFile(path, listing, 0o600)
}

// adaptedSources returns the text of each file that is added to the standard library or changed in it.
func adaptedSources(library string) (map[string]string, error) {
	sources, ours := map[string]string{}, os.DirFS("std")
	return sources, fs.WalkDir(ours, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		source, err := fs.ReadFile(ours, name)
		if err != nil {
			return err
		}
		dir := filepath.Join(library, filepath.Dir(name))
		sources[filepath.Join(dir, "driftwood_"+entry.Name())] = string(source)
		for _, match := range replacement.FindAllStringSubmatch(string(source), -1) {
			if err := renameStock(sources, filepath.Join(dir, match[1]), match[2], match[3]); err != nil {
				return err
			}
		}
		return nil
	})
}

// renameStock adds no line to the file, so stack traces still match the installed sources.
func renameStock(sources map[string]string, path, beforeName, fromName string) error {
	if _, isRead := sources[path]; !isRead {
		source, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		sources[path] = string(source)
	}
	before, after, found := strings.Cut(sources[path], "\n"+beforeName+fromName)
	if !found {
		return fmt.Errorf("%s does not declare `%s%s`", path, beforeName, strings.TrimSuffix(fromName, " {"))
	}
	sources[path] = before + "\n" + beforeName + "stock_" + fromName + after
	return nil
}
