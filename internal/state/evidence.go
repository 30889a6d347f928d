package state

import "github.com/bulwark-council/bulwark/certificate"

// findEarlierEvidence returns the index of the entry because of which evidence is not logged. Before
// Rules5 that is any evidence against its key. From then on, evidence of a rollback leaves room for a conviction.
func (r *memberState) findEarlierEvidence(evidence *certificate.Evidence, rules certificate.RulesVersion) (index uint64, ok bool) {
	for i := range r.convictions {
		logged := &r.convictions[i].Evidence
		if logged.Covers(evidence) || rules < certificate.Rules5 && logged.Key == evidence.Key {
			return r.convictions[i].Index, true
		}
	}
	return 0, false
}

// HasLogged reports whether the committed log holds evidence that covers the given one. It is safe for concurrent use.
func (m *Machine) HasLogged(evidence *certificate.Evidence) bool {
	_, ok := m.Directory().members.findEarlierEvidence(evidence, certificate.LatestRules)
	return ok
}

// FindRollbackEvidence returns the committed evidence against key that a rollback may explain, or nil.
// It is safe for concurrent use. The caller must not modify the result.
func (m *Machine) FindRollbackEvidence(key certificate.PublicKey) *certificate.Evidence {
	convictions := m.Directory().members.convictions
	for i := range convictions {
		if logged := &convictions[i].Evidence; logged.Key == key && logged.MayBeRollback() {
			return logged
		}
	}
	return nil
}
