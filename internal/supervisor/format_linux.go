package supervisor

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"unsafe"
)

const (
	handlerDirectory = "sys/fs/binfmt_misc"
	// initialPIDNamespace has the kernel's constant PROC_PID_INIT_INO.
	initialPIDNamespace = "pid:[4026531836]"
)

func findFormatHandler(path string, header []byte) handlerMatch {
	return searchHandlers(os.DirFS("/proc"), path, header)
}

// searchHandlers looks in procfs for a binfmt_misc handler, such as an emulator, of the file at path that starts with header.
func searchHandlers(procfs fs.FS, path string, header []byte) handlerMatch {
	entries, _ := fs.ReadDir(procfs, handlerDirectory) // a mounted one has the files register and status
	if len(entries) == 0 && mayHideHandlers(procfs) {
		return handlerUnknown
	}
	for _, entry := range entries {
		if entry.Name() == "register" {
			continue
		}
		description, err := fs.ReadFile(procfs, handlerDirectory+"/"+entry.Name())
		if err != nil {
			return handlerUnknown
		} else if matchesHandler(string(description), path, header) {
			return handlerFound
		}
	}
	return handlerAbsent
}

// mayHideHandlers reports whether the host may have mounted binfmt_misc. Its handlers then apply in a container or chroot too.
func mayHideHandlers(procfs fs.FS) bool {
	if types, err := fs.ReadFile(procfs, "filesystems"); err == nil && !bytes.Contains(types, []byte("binfmt_misc")) {
		return false
	}
	namespace, _ := fs.ReadLink(procfs, "self/ns/pid") // it is empty after an error
	mounts, err := fs.ReadFile(procfs, "1/mounts")
	return namespace != initialPIDNamespace || err != nil || bytes.Contains(mounts, []byte("binfmt_misc"))
}

func matchesHandler(description, path string, header []byte) bool {
	fields := map[string]string{}
	for line := range strings.SplitSeq(description, "\n") {
		name, value, _ := strings.Cut(line, " ")
		fields[name] = value
	}
	if _, isEnabled := fields["enabled"]; !isEnabled {
		return false
	}
	if extension, ok := fields["extension"]; ok {
		return extension == filepath.Ext(path)
	}
	offset, offsetErr := strconv.Atoi(fields["offset"])
	magic, magicErr := hex.DecodeString(fields["magic"])
	mask, maskErr := hex.DecodeString(fields["mask"])
	for i, difference := range magic {
		if offset+i < len(header) { // the kernel pads a short file with zeros
			difference ^= header[offset+i]
		}
		if i < len(mask) {
			difference &= mask[i]
		}
		if difference != 0 {
			return false
		}
	}
	return errors.Join(offsetErr, magicErr, maskErr) == nil
}

// checkNoWriter fails if a process has path open for writing. An execve whose argv is an invalid address
// cannot succeed, but a kernel that opens the file before it reads argv reports ETXTBSY in place of EFAULT.
func checkNoWriter(path string) error {
	const invalidAddress = ^uintptr(0)
	name, err := syscall.BytePtrFromString(path)
	if err != nil {
		return err
	}
	if _, _, errno := syscall.Syscall(syscall.SYS_EXECVE, uintptr(unsafe.Pointer(name)), invalidAddress, invalidAddress); errno == syscall.ETXTBSY {
		return fmt.Errorf("it is open for writing: %w", errno)
	}
	return nil
}
