package roster

import "github.com/bulwark-council/bulwark/certificate"

// Parse is Load for the contents of one file, which errors call name.
func Parse(policyText, name string, data []byte) (certificate.ChangeSet, error) {
	parser := parser{roles: newRoleSpellings(policyText)}
	parser.parseFile(name, data)
	return parser.finish()
}
