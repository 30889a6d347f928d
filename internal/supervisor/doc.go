// Package supervisor runs the child process of `bulwark exec`. It checks beforehand that the system can start
// the command, so that no approval is used up in vain, and it passes each signal to the child once.
package supervisor
