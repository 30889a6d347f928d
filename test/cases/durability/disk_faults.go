//go:build ignore

package main

// Disk faults on one loop-mounted file system for each member.
//
// To add them to the history checker, call createDisk before `member keygen`, and applyDiskFault for the kinds
// power, powerloop, full, freeze and eio. Accept exit code 1 while allowsExit is set, and sync after a wipe or restore.

import (
	"flag"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const shutdownRequest, shutdownWithoutLogFlush = 0x8004587d, 2

var fileSystemTypes = flag.String("file-systems", "ext4", "comma-separated file system types, assigned to the members in turn")

var allowsExit atomic.Bool

func (m *Machine) getFileSystemType() string {
	types := strings.Split(*fileSystemTypes, ",")
	return types[m.slot%len(types)]
}

func (m *Machine) createDisk() {
	requireCommand("", "truncate", "-s", "400M", m.directory+".img")
	requireCommand("", "mkfs."+m.getFileSystemType(), "-q", m.directory+".img")
	requireSuccess(os.Mkdir(m.directory, 0o700))
	m.mountDisk()
	os.Remove(m.directory + "/lost+found")
}

func (m *Machine) mountDisk() {
	options := "loop"
	if m.getFileSystemType() == "ext4" {
		options += ",data=writeback,noauto_da_alloc,commit=300"
	}
	requireCommand("", "mount", "-o", options, m.directory+".img", m.directory)
}

// cutPower kills the targets and discards every write that their file systems have not made durable.
func cutPower(targets ...*Machine) {
	signalMachines(syscall.SIGSTOP, targets...)
	for _, m := range targets {
		if m.process != nil {
			m.isStopExpected.Store(true)
		}
		if directory, err := os.Open(m.directory); err == nil {
			unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, shutdownWithoutLogFlush)
			directory.Close()
		}
	}
	stopMachines(syscall.SIGKILL, targets...)
	for _, m := range targets {
		checkCase("the file system is shut down", os.WriteFile(m.directory+"/probe", nil, 0o600) != nil, "%s", m)
		requireCommand("", "umount", m.directory)
		m.mountDisk()
	}
}

// setDeviceLimit makes I/O beyond byteCount fail on the member's loop device. Zero removes the limit.
func (m *Machine) setDeviceLimit(byteCount uint64) {
	device := requireValue(os.OpenFile(requireCommand("", "losetup", "-n", "-O", "NAME", "-j", m.directory+".img"), os.O_RDWR, 0))
	defer device.Close()
	status := requireValue(unix.IoctlLoopGetStatus64(int(device.Fd())))
	status.Sizelimit = byteCount
	requireSuccess(unix.IoctlLoopSetStatus64(int(device.Fd()), status))
}

// superviseMachines restarts the targets that exit, until duration has passed.
func superviseMachines(targets []*Machine, duration time.Duration) {
	for deadline := time.Now().Add(duration); ; time.Sleep(200 * time.Millisecond) {
		if startMachines(targets...); time.Now().After(deadline) {
			return
		}
	}
}

func (r *Round) applyDiskFault(kind string, targets []*Machine) {
	allowsExit.Store(kind == "full" || kind == "eio")
	defer allowsExit.Store(false)
	switch kind {
	case "power":
		cutPower(targets...)
		return
	case "powerloop":
		for deadline := time.Now().Add(r.duration); time.Now().Before(deadline); {
			cutPower(targets...)
			startMachines(targets...)
			time.Sleep(time.Duration(10+random.IntN(700)) * time.Millisecond)
		}
	case "full":
		for _, m := range targets {
			file := requireValue(os.Create(m.directory + "/filler"))
			var size int64
			for step := int64(64 << 20); step >= 4096; step /= 2 {
				for unix.Fallocate(int(file.Fd()), 0, size, step) == nil {
					size += step
				}
			}
			file.Truncate(max(0, size-int64(random.IntN(100))*4096))
			file.Close()
		}
		superviseMachines(targets, r.duration)
		for _, m := range targets {
			requireSuccess(os.Remove(m.directory + "/filler"))
			requireCommand("", "sync", m.directory)
		}
		superviseMachines(targets, time.Second)
	case "freeze":
		for _, m := range targets {
			requireCommand("", "fsfreeze", "--freeze", m.directory)
			defer requireCommand("", "fsfreeze", "--unfreeze", m.directory)
		}
		time.Sleep(r.duration)
	case "eio":
		for _, m := range targets {
			m.setDeviceLimit(4096)
			time.Sleep(time.Duration(5+random.IntN(60)) * time.Millisecond)
			m.setDeviceLimit(0)
		}
		superviseMachines(targets, r.duration)
		cutPower(targets...)
	}
	r.duration = 0
}
