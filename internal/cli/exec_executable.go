package cli

import (
	"bytes"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
)

const (
	// executableHeaderSize covers the #! line of Linux and of macOS.
	executableHeaderSize = 512
	// maxInterpreterDepth is Linux's limit on a chain of scripts that interpret one another.
	maxInterpreterDepth = 5
)

// checkExecutable fails if the system could not start the command name. It runs nothing.
// depth is the number of scripts that led to name.
func checkExecutable(name string, depth int) error {
	path, err := exec.LookPath(name)
	if err != nil || runtime.GOOS == "windows" {
		return err
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrPermission) {
		return nil // a binary needs no read permission
	} else if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // only read
	header, err := io.ReadAll(io.LimitReader(file, executableHeaderSize))
	switch line, _, _ := strings.Cut(string(header), "\n"); {
	case err != nil:
	case strings.HasPrefix(line, "#!"):
		err = checkInterpreter(line[len("#!"):], depth)
	case strings.HasPrefix(line, elf.ELFMAG):
		err = checkDynamicLoader(file)
	case strings.HasPrefix(line, "\ufeff"), strings.HasPrefix(line, "\xff\xfe"), strings.HasPrefix(line, "\xfe\xff"):
		err = errors.New("it starts with a byte order mark, expected a #! line")
	case !bytes.ContainsRune(header, 0):
		err = errors.New("it is a script with no #! line")
	}
	if err != nil {
		return fmt.Errorf("cannot start %s: %w", path, err)
	}
	return nil
}

// checkInterpreter checks the first line of a script, after "#!".
func checkInterpreter(line string, depth int) error {
	fields := strings.Fields(line)
	switch {
	case strings.HasSuffix(line, "\r"):
		return errors.New("its #! line ends in CRLF, expected LF")
	case len(fields) == 0:
		return errors.New("its #! line names no interpreter")
	case depth >= maxInterpreterDepth:
		return fmt.Errorf("it has more than %d nested interpreters", maxInterpreterDepth)
	}
	interpreter := fields[0]
	if !filepath.IsAbs(interpreter) {
		interpreter = "./" + interpreter // the kernel does not search $PATH
	}
	if err := checkExecutable(interpreter, depth+1); err != nil {
		return err
	}
	if filepath.Base(interpreter) == "env" && len(fields) > 1 && !strings.HasPrefix(fields[1], "-") && !strings.Contains(fields[1], "=") {
		return checkExecutable(fields[1], depth+1)
	}
	return nil
}

// checkDynamicLoader finds a truncated ELF file, and one that was linked for another architecture or C library.
func checkDynamicLoader(file io.ReaderAt) error {
	executable, err := elf.NewFile(file)
	if err != nil {
		return fmt.Errorf("invalid ELF file: %w", err)
	}
	for _, segment := range executable.Progs {
		if segment.Type == elf.PT_INTERP {
			contents, err := io.ReadAll(segment.Open())
			if path, _, _ := strings.Cut(string(contents), "\x00"); err == nil {
				_, err = os.Stat(path)
			}
			if err != nil {
				return fmt.Errorf("find its dynamic loader: %w", err)
			}
		}
	}
	return nil
}
