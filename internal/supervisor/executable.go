package supervisor

import (
	"bytes"
	"cmp"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

const (
	// executableHeaderSize covers the #! line of Linux and of macOS.
	executableHeaderSize = 512
	// maxInterpreterDepth is Linux's limit on a chain of scripts that interpret one another.
	maxInterpreterDepth = 5
)

// handlerMatch says whether the system has an additional handler for a file's format.
type handlerMatch int

const (
	handlerAbsent handlerMatch = iota
	handlerFound
	handlerUnknown
)

var (
	errNoInterpreterLine = errors.New("it is a script with no #! line")
	// shellPattern matches the interpreters that reject an option that ends in CR.
	shellPattern = regexp.MustCompile(`/(a|ba|da|k|z)?sh$`)
	// machineFamilies maps a 32-bit architecture to the one whose kernel may also run it.
	machineFamilies = map[elf.Machine]elf.Machine{elf.EM_386: elf.EM_X86_64, elf.EM_ARM: elf.EM_AARCH64, elf.EM_PPC: elf.EM_PPC64}
)

// CheckCommand fails if the system could not start the command name. It runs nothing, and accepts what it cannot decide.
func CheckCommand(name string) error { return checkExecutable(name, 0) }

// checkExecutable is CheckCommand for a name to which depth scripts have led.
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
	if err == nil {
		err = cmp.Or(checkFormat(file, header, findFormatHandler(path, header), depth), checkNoWriter(path))
	}
	if err != nil {
		return fmt.Errorf("cannot start %s: %w", path, err)
	}
	return nil
}

func checkFormat(file io.ReaderAt, header []byte, handler handlerMatch, depth int) error {
	switch line, _, _ := strings.Cut(string(header), "\n"); {
	case handler == handlerFound:
	case strings.HasPrefix(line, "#!"):
		return checkInterpreter(line[len("#!"):], depth)
	case strings.HasPrefix(line, elf.ELFMAG):
		if executable, err := parseSegments(file); err != nil {
			return fmt.Errorf("invalid ELF file: %w", err)
		} else if isNativeMachine(executable.Machine) {
			return checkDynamicLoader(executable)
		}
	case strings.HasPrefix(line, "\ufeff"), strings.HasPrefix(line, "\xff\xfe"), strings.HasPrefix(line, "\xfe\xff"):
		return fmt.Errorf("%w: it starts with a byte order mark", errNoInterpreterLine)
	case !bytes.ContainsRune(header, 0):
		return errNoInterpreterLine
	}
	if handler == handlerAbsent {
		return fmt.Errorf("it is not a program for this system and architecture: %w", syscall.ENOEXEC)
	}
	return nil
}

// checkInterpreter checks the first line of a script, after "#!".
func checkInterpreter(line string, depth int) error {
	interpreter, argument := strings.Trim(line, " \t"), ""
	if index := strings.IndexAny(interpreter, " \t"); index >= 0 {
		interpreter, argument = interpreter[:index], strings.TrimLeft(interpreter[index:], " \t")
	}
	var envCommand string
	if filepath.Base(interpreter) == "env" {
		envCommand = parseEnvCommand(argument)
	}
	switch {
	case strings.HasSuffix(envCommand, "\r"), strings.HasSuffix(line, "\r") && (argument == "" || shellPattern.MatchString(interpreter)):
		return errors.New("its #! line ends in CRLF, expected LF")
	case interpreter == "":
		return errors.New("its #! line names no interpreter")
	case depth >= maxInterpreterDepth:
		return fmt.Errorf("it has more than %d nested interpreters", maxInterpreterDepth)
	}
	if !filepath.IsAbs(interpreter) {
		interpreter = "./" + interpreter // the kernel does not search $PATH
	}
	if err := checkExecutable(interpreter, depth+1); err != nil || envCommand == "" {
		return err
	}
	envCommand, err := resolveEnvCommand(interpreter, envCommand)
	if err != nil {
		return err
	}
	// env passes a script with no #! line to the shell, and accepts a relative directory in $PATH.
	if err := checkExecutable(envCommand, depth+1); !errors.Is(err, errNoInterpreterLine) && !errors.Is(err, exec.ErrDot) {
		return err
	}
	return nil
}

// resolveEnvCommand returns command, or if $PATH is unset or empty, the file that the env at envPath finds for it.
func resolveEnvCommand(envPath, command string) (string, error) {
	path, hasPath := os.LookupEnv("PATH")
	if strings.Contains(command, "/") || path != "" {
		return command, nil
	}
	if hasPath { // an empty one is the working directory
		return "./" + command, nil
	}
	searchPath := getDefaultSearchPath(envPath)
	for _, directory := range filepath.SplitList(searchPath) {
		if path, err := exec.LookPath(filepath.Join(directory, command)); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("PATH is unset, and the default path %s has no executable %q", searchPath, command)
}

// getDefaultSearchPath returns the directories that the C library of the program at path searches without $PATH.
func getDefaultSearchPath(path string) string {
	if executable, err := elf.Open(path); err == nil {
		defer func() { _ = executable.Close() }() // only read
		if libraries, err := executable.ImportedLibraries(); err == nil && slices.Contains(libraries, "libc.so.6") {
			return "/bin:/usr/bin" // glibc
		}
	}
	if runtime.GOOS == "darwin" {
		return "/usr/bin:/bin"
	}
	return "/usr/local/bin:/bin:/usr/bin" // musl
}

// parseEnvCommand returns the command that env runs for the rest of a #! line,
// or "" if that depends on options, $PATH or quoting.
func parseEnvCommand(argument string) string {
	argument, isSplit := strings.CutPrefix(argument, "-S")
	words := []string{argument} // Linux passes the rest of the line as one argument
	if isSplit || runtime.GOOS != "linux" {
		words = strings.Fields(argument)
	}
	for _, word := range words {
		if strings.HasPrefix(word, "-") || strings.HasPrefix(word, "PATH=") || strings.ContainsAny(word, `"'\$#`) {
			break
		} else if !strings.Contains(word, "=") {
			return word
		}
	}
	return ""
}

// parseSegments parses the part of an ELF file that the kernel reads, and fails if a loaded segment is truncated.
func parseSegments(file io.ReaderAt) (*elf.File, error) {
	var class [1]byte
	if _, err := file.ReadAt(class[:], elf.EI_CLASS); err != nil {
		return nil, err
	}
	executable, err := elf.NewFile(sectionlessReader{file, elf.Class(class[0])})
	if err != nil {
		return nil, err
	}
	for i, segment := range executable.Progs {
		if segment.Type == elf.PT_LOAD && segment.Filesz > 0 {
			if byteCount, err := segment.ReadAt(make([]byte, 1), int64(segment.Filesz-1)); byteCount == 0 {
				return nil, fmt.Errorf("read the end of segment %d: %w", i, err)
			}
		}
	}
	return executable, nil
}

// sectionFieldRanges holds the offsets of e_shoff, and of e_shnum with e_shstrndx, in the ELF header.
var sectionFieldRanges = map[elf.Class][]struct{ start, end int64 }{elf.ELFCLASS32: {{32, 36}, {48, 52}}, elf.ELFCLASS64: {{40, 48}, {60, 64}}}

// sectionlessReader reads an ELF file as if its header listed no sections.
type sectionlessReader struct {
	file  io.ReaderAt
	class elf.Class
}

func (r sectionlessReader) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := r.file.ReadAt(buffer, offset)
	for _, field := range sectionFieldRanges[r.class] {
		if start, end := max(field.start-offset, 0), min(field.end-offset, int64(byteCount)); start < end {
			clear(buffer[start:end])
		}
	}
	return byteCount, err
}

// isNativeMachine compares machine with that of this program and, since this program may be emulated, of the shell.
func isNativeMachine(machine elf.Machine) bool {
	for _, path := range []string{"/proc/self/exe", "/bin/sh"} {
		if native, err := elf.Open(path); err == nil {
			_ = native.Close() // only read
			if cmp.Or(machineFamilies[machine], machine) == cmp.Or(machineFamilies[native.Machine], native.Machine) {
				return true
			}
		}
	}
	return false
}

// checkDynamicLoader finds a file that was linked for another C library.
func checkDynamicLoader(executable *elf.File) error {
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
