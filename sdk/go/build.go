// Wasm-build is `go build` for Driftwood. In this directory, run
//
//	go tool wasm-build PROJECT [FLAG...] [PACKAGE]
//
// WASI 0.1 can neither listen nor connect, so the stock package net reaches nothing under
// GOOS=wasip1. This builds with the files of std/ laid over the standard library, and leaves the
// installed copy of Go as it is. They also add time slices and time zones.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// toolchain is the Go that a project selects, which its go.mod may make a different one from ours.
type toolchain struct{ GOROOT, GOMODCACHE, GOVERSION string }

func main() {
	if len(os.Args) < 2 {
		fmt.Fprintln(os.Stderr, "usage: go tool wasm-build PROJECT [FLAG...] [PACKAGE]")
		os.Exit(2)
	}
	if err := build(os.Args[1], os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func build(project string, args []string) error {
	scratch, err := os.MkdirTemp("", "driftwood-go-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	tools, err := findToolchain(project, scratch)
	if err != nil {
		return err
	}
	overlay, err := writeOverlay(tools.GOROOT, scratch)
	if err != nil {
		return tools.unsupported(err)
	}
	if err = tools.compile(project, overlay, args...); err == nil {
		return nil
	}
	// An error in our own files must not be shown as one in the author's.
	if ours := tools.compile(scratch, overlay, "net/http"); ours != nil {
		return tools.unsupported(ours)
	}
	return err
}

func findToolchain(project, scratch string) (tools toolchain, err error) {
	settings, err := output(project, exec.Command("go", "env", "-json", "GOROOT", "GOMODCACHE", "GOVERSION"))
	if err != nil {
		return tools, err
	}
	if err := json.Unmarshal(settings, &tools); err != nil {
		return tools, err
	}
	// Go keeps the toolchains that it downloads in the module cache, and accepts no overlay for a
	// path in there.
	if strings.HasPrefix(tools.GOROOT, tools.GOMODCACHE+string(filepath.Separator)) {
		link := filepath.Join(scratch, "goroot")
		err = os.Symlink(tools.GOROOT, link)
		tools.GOROOT = link
	}
	return tools, err
}

func (tools toolchain) compile(dir, overlay string, args ...string) error {
	args = append([]string{"build", "-buildvcs=false", "-trimpath", "-overlay", overlay}, args...)
	command := exec.Command(filepath.Join(tools.GOROOT, "bin", "go"), args...)
	command.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm", "GOTOOLCHAIN=local", "GOROOT="+tools.GOROOT)
	_, err := output(dir, command)
	return err
}

func (tools toolchain) unsupported(cause error) error {
	return fmt.Errorf("the standard library of %s is not one that Driftwood can add networking to: %w\n"+
		"help: build with Go 1.26, for example by setting GOTOOLCHAIN=go1.26.8, or upgrade Driftwood",
		tools.GOVERSION, cause)
}

// output runs a command in dir. If it fails, its complaint is the error.
func output(dir string, command *exec.Cmd) ([]byte, error) {
	var complaint strings.Builder
	command.Dir, command.Stderr = dir, &complaint
	stdout, err := command.Output()
	if err != nil && complaint.Len() > 0 {
		err = errors.New(strings.TrimSpace(complaint.String()))
	}
	return stdout, err
}
