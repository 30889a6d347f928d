//go:build ignore

package main

// Wall-clock offsets of single member processes. They need Linux on amd64, and leave the host's clock unchanged.

import (
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

// setClockOffset adds offset to CLOCK_REALTIME in the private vDSO page of the stopped child process pid.
func setClockOffset(pid int, offset time.Duration) {
	var start, end int64
	for line := range strings.Lines(string(requireValue(os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))))) {
		if strings.Contains(line, "[vdso]") {
			fmt.Sscanf(line, "%x-%x", &start, &end)
		}
	}
	memory := requireValue(os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0))
	defer memory.Close()
	symbols := requireValue(requireValue(elf.NewFile(io.NewSectionReader(memory, start, end-start))).DynamicSymbols())
	symbol := symbols[slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "__vdso_clock_gettime" })]
	subtrahend := time.Unix(0, -int64(offset))
	// mov eax, 228; syscall; test edi, edi; jnz return; sub dword [rsi+8], nanoseconds; jnc borrow; add dword [rsi+8], 1000000000;
	// borrow: sbb qword [rsi], seconds; return: ret
	code := binary.LittleEndian.AppendUint32(decodeHex("b8e40000000f0585ff7517816e08"), uint32(subtrahend.Nanosecond()))
	code = binary.LittleEndian.AppendUint32(append(code, decodeHex("730781460800ca9a3b48811e")...), uint32(subtrahend.Unix()))
	requireValue(memory.WriteAt(append(code, 0xc3), start+int64(symbol.Value)))
}

// startWithClockOffset starts command, which is nsenter, and sets the offset at its execve of the member's program.
func startWithClockOffset(command *exec.Cmd, offset time.Duration) error {
	if offset == 0 {
		return command.Start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command.SysProcAttr = &syscall.SysProcAttr{Ptrace: true}
	requireSuccess(command.Start())
	pid := command.Process.Pid
	requireValue(syscall.Wait4(pid, nil, 0, nil))
	requireSuccess(syscall.PtraceCont(pid, 0))
	requireValue(syscall.Wait4(pid, nil, 0, nil))
	setClockOffset(pid, offset)
	return syscall.PtraceDetach(pid)
}

// stepClock sets the offset of m's process and of its later ones. It resumes a paused process.
func (m *Machine) stepClock(offset time.Duration) {
	if m.clockOffset = offset; m.process != nil && m.process.Signal(syscall.SIGSTOP) == nil {
		time.Sleep(5 * time.Millisecond)
		setClockOffset(m.process.Pid, offset)
		m.process.Signal(syscall.SIGCONT)
	}
}

// stepClocks gives targets the offset until the end of the fault.
func (r *Round) stepClocks(targets []*Machine, offset time.Duration) {
	for _, m := range targets {
		m.stepClock(offset)
		r.repairs = append(r.repairs, func() { m.stepClock(0) })
	}
}
