package harness

import (
	"github.com/prometheus/procfs"
)

// machineCounters are the kernel's totals since the boot. They are zero without /proc.
type machineCounters struct {
	busySeconds, stolenSeconds float64
	// acceptedCount counts the TCP connections that other ends opened.
	acceptedCount float64
	interfaces    procfs.NetDev
}

func readMachineCounters() (counters machineCounters) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return counters
	}
	if stat, err := proc.Stat(); err == nil {
		cpu := stat.CPUTotal
		counters.busySeconds = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		counters.stolenSeconds = cpu.Steal
	}
	if self, err := proc.Self(); err == nil {
		if snmp, err := self.Snmp(); err == nil && snmp.PassiveOpens != nil {
			counters.acceptedCount = *snmp.PassiveOpens
		}
	}
	counters.interfaces, _ = proc.NetDev()
	return counters
}

// countSentBytesSince returns what the busiest interface sent. A sum would count the traffic of a tunnel twice.
func (c machineCounters) countSentBytesSince(earlier machineCounters) (sentSize float64) {
	for name, line := range c.interfaces {
		if name != "lo" {
			sentSize = max(sentSize, float64(line.TxBytes)-float64(earlier.interfaces[name].TxBytes))
		}
	}
	return sentSize
}
