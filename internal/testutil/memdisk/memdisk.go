// Package memdisk is an in-memory disk.FS that injects faults: lost, torn and
// corrupt writes at a power loss, failing operations, a full disk and flipped
// bits. A seed and a sequence of calls determine every outcome.
package memdisk

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/bulwark-council/bulwark/internal/disk"
)

var (
	errNotDirectory = errors.New("not a directory")
	errIsDirectory  = errors.New("is a directory")
	errNotEmpty     = errors.New("directory not empty")
)

// Disk is an in-memory file system. Relative paths start at its root. It is
// safe for concurrent use.
type Disk struct {
	mutex  sync.Mutex
	random *rand.Rand
	root   *node
	// unsyncedLinks holds the creates, renames and removes that are not durable.
	// The links of one element become durable atomically.
	unsyncedLinks [][]link
	bootCount     int // files opened before the last crash are closed
	hook          Hook
	capacity      int64
}

// node is a directory if entries is not nil, and otherwise a file.
type node struct {
	entries        map[string]*node
	durableEntries map[string]*node
	data           []byte
	unsyncedWrites []unsyncedWrite
}

// link sets a directory entry, or removes it if target is nil.
type link struct {
	directory *node
	name      string
	target    *node
}

func (l link) applyTo(entries map[string]*node) {
	if l.target == nil {
		delete(entries, l.name)
	} else {
		entries[l.name] = l.target
	}
}

// New returns an empty disk whose faults are drawn from seed.
func New(seed uint64) *Disk {
	return &Disk{random: rand.New(rand.NewPCG(seed, 0)), root: newDirectory()}
}

func newDirectory() *node {
	return &node{entries: map[string]*node{}, durableEntries: map[string]*node{}}
}

func splitPath(path string) []string {
	cleaned := strings.Trim(filepath.ToSlash(filepath.Clean("/"+path)), "/")
	if cleaned == "" {
		return nil
	}
	return strings.Split(cleaned, "/")
}

func (d *Disk) findNode(path string) (*node, error) {
	current := d.root
	for _, name := range splitPath(path) {
		if current = current.entries[name]; current == nil {
			return nil, &fs.PathError{Op: "lookup", Path: path, Err: fs.ErrNotExist}
		}
	}
	return current, nil
}

func (d *Disk) findDirectory(path string) (*node, error) {
	directory, err := d.findNode(path)
	if err == nil && directory.entries == nil {
		return nil, &fs.PathError{Op: "lookup", Path: path, Err: errNotDirectory}
	}
	return directory, err
}

// findLink returns the directory entry for path; its target is nil if absent.
func (d *Disk) findLink(path string) (link, error) {
	path = filepath.Clean(path)
	directory, err := d.findDirectory(filepath.Dir(path))
	if err != nil {
		return link{}, err
	}
	return link{directory, filepath.Base(path), directory.entries[filepath.Base(path)]}, nil
}

func (d *Disk) changeLinks(links ...link) {
	for _, change := range links {
		change.applyTo(change.directory.entries)
	}
	d.unsyncedLinks = append(d.unsyncedLinks, links)
}

// OpenFile implements disk.FS.
func (d *Disk) OpenFile(path string, flag int) (disk.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry, err := d.findLink(path)
	switch {
	case err != nil:
		return nil, err
	case entry.target == nil && flag&os.O_CREATE == 0:
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	case entry.target == nil:
		if err := d.runHook(OpCreate, path); err != nil {
			return nil, err
		}
		entry.target = &node{}
		d.changeLinks(entry)
	case flag&os.O_CREATE != 0 && flag&os.O_EXCL != 0:
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrExist}
	case entry.target.entries != nil:
		return nil, &fs.PathError{Op: "open", Path: path, Err: errIsDirectory}
	case flag&os.O_TRUNC != 0:
		if err := d.runHook(OpTruncate, path); err != nil {
			return nil, err
		}
		entry.target.truncate(0)
	}
	return &file{disk: d, node: entry.target, path: path, bootCount: d.bootCount, isWritable: flag&(os.O_WRONLY|os.O_RDWR) != 0}, nil
}

// MkdirAll implements disk.FS.
func (d *Disk) MkdirAll(path string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	current := d.root
	for _, name := range splitPath(path) {
		if current.entries[name] == nil {
			if err := d.runHook(OpCreate, path); err != nil {
				return err
			}
			d.changeLinks(link{current, name, newDirectory()})
		}
		if current = current.entries[name]; current.entries == nil {
			return &fs.PathError{Op: "mkdir", Path: path, Err: errNotDirectory}
		}
	}
	return nil
}

// List implements disk.FS.
func (d *Disk) List(path string) ([]string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	directory, err := d.findDirectory(path)
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(directory.entries)), nil
}

// Rename implements disk.FS.
func (d *Disk) Rename(oldPath, newPath string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	moved, err := d.findNode(oldPath)
	if err != nil {
		return err
	}
	source, err := d.findLink(oldPath)
	if err != nil {
		return err
	}
	destination, err := d.findLink(newPath)
	if err != nil {
		return err
	}
	if destination.target != nil && destination.target.entries != nil {
		return &fs.PathError{Op: "rename", Path: newPath, Err: fs.ErrExist}
	}
	if err := d.runHook(OpRename, oldPath); err != nil {
		return err
	}
	source.target, destination.target = nil, moved
	d.changeLinks(source, destination)
	return nil
}

// Remove implements disk.FS.
func (d *Disk) Remove(path string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry, err := d.findLink(path)
	switch {
	case err != nil:
		return err
	case entry.target == nil:
		return &fs.PathError{Op: "remove", Path: path, Err: fs.ErrNotExist}
	case len(entry.target.entries) > 0:
		return &fs.PathError{Op: "remove", Path: path, Err: errNotEmpty}
	}
	if err := d.runHook(OpRemove, path); err != nil {
		return err
	}
	entry.target = nil
	d.changeLinks(entry)
	return nil
}

// SyncDirectory implements disk.FS.
func (d *Disk) SyncDirectory(path string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	directory, err := d.findDirectory(path)
	if err != nil {
		return err
	}
	if err := d.runHook(OpSyncDirectory, path); err != nil {
		return err
	}
	// A rename between directories also needs the earlier changes of the other one.
	affected := map[*node]bool{directory: true}
	isAffected := func(change link) bool { return affected[change.directory] }
	var durable, remaining [][]link
	for _, links := range slices.Backward(d.unsyncedLinks) {
		if !slices.ContainsFunc(links, isAffected) {
			remaining = append(remaining, links)
			continue
		}
		durable = append(durable, links)
		for _, change := range links {
			affected[change.directory] = true
		}
	}
	for _, links := range slices.Backward(durable) {
		persistLinks(links)
	}
	slices.Reverse(remaining)
	d.unsyncedLinks = remaining
	return nil
}

func persistLinks(links []link) {
	for _, change := range links {
		change.applyTo(change.directory.durableEntries)
	}
}

// walk visits n and then, in name order, everything that it contains after visit.
func (n *node) walk(path string, visit func(path string, visited *node)) {
	visit(path, n)
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].walk(filepath.Join(path, name), visit)
	}
}

// ListFiles returns the absolute path of every file, in a fixed order.
func (d *Disk) ListFiles() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var paths []string
	d.root.walk("/", func(path string, visited *node) {
		if visited.entries == nil {
			paths = append(paths, path)
		}
	})
	return paths
}

// Clone returns a copy of what a reader sees now, all of it durable, as a
// backup would be. The copy draws its faults from seed.
func (d *Disk) Clone(seed uint64) *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone := New(seed)
	clone.root = d.root.clone()
	return clone
}

func (n *node) clone() *node {
	if n.entries == nil {
		return &node{data: slices.Clone(n.data)}
	}
	directory := newDirectory()
	for name, child := range n.entries {
		directory.entries[name] = child.clone()
	}
	maps.Copy(directory.durableEntries, directory.entries)
	return directory
}
