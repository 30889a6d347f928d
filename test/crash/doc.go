// Package crash tests recovery from a crash at each disk operation of a real
// member. The members run in the test's process, on disks that lose unsynced writes.
package crash
