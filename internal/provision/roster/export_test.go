package roster

import "github.com/bulwark-council/bulwark/certificate"

// Parse is Load for the contents of one file, which errors call name.
func Parse(policyText, name string, data []byte) (certificate.ChangeSet, error) {
	parser := parser{roles: newRoleSpellings(policyText)}
	parser.parseFile(name, data)
	return parser.finish()
}

// NewRotaRoster returns the roster of one file for each of rotas.
func NewRotaRoster(rotas ...Rota) *Roster {
	p := parser{grants: Rota{}, rotaStarts: map[string]roleStarts{}}
	for _, rota := range rotas {
		p.addRota(rota)
	}
	return &Roster{Rota: p.grants, rotaStarts: p.rotaStarts}
}
