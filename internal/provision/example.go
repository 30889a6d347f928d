package provision

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math"
	"path/filepath"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/keys"
)

// AuditorName is the example principal who may read the whole log.
const AuditorName = "auditor-0"

// criticalBreaker is the example resource whose opening needs a manager.
const criticalBreaker = "breaker/central/hospital"

// GetEngineerName returns the name of an example engineer, such as eng-0007.
func GetEngineerName(index int) string { return fmt.Sprintf("eng-%04d", index) }

// examplePrincipals have a key file in every test council.
var examplePrincipals = []struct {
	name  string
	roles []string
}{
	{GetEngineerName(0), []string{examplepolicy.RoleEngineer}},
	{GetEngineerName(1), []string{examplepolicy.RoleEngineer}},
	{GetEngineerName(2), []string{examplepolicy.RoleEngineer}},
	{"manager-0", []string{examplepolicy.RoleEngineer, examplepolicy.RoleManager}},
	{"responder-0", []string{examplepolicy.RoleEngineer, certificate.RoleResponder}},
	{"device-0", []string{examplepolicy.RoleDevice}},
	{AuditorName, []string{certificate.RoleAuditor}},
	{"admin-0", []string{certificate.RoleAdministrator}},
	{"admin-1", []string{certificate.RoleAdministrator}},
	{"admin-2", []string{certificate.RoleAdministrator}},
}

// createExampleChanges writes the example principals' keys under directory, and
// returns the changes that install them with policy, or with the example policy.
func createExampleChanges(directory, policy string) (certificate.ChangeSet, error) {
	if err := disk.CreateDirectory(disk.OS{}, filepath.Join(directory, keysDirectory)); err != nil {
		return nil, err
	}
	critical, err := certificate.NewContext(map[string]any{"critical": true})
	if err != nil {
		return nil, err
	}
	changes := certificate.ChangeSet{
		{Kind: certificate.ChangeSetPolicy, Policy: cmp.Or(policy, examplepolicy.Text)},
		{Kind: certificate.ChangePutResource, Name: criticalBreaker, Attributes: critical},
	}
	for _, principal := range examplePrincipals {
		key, err := GeneratePrincipalKey(GetKeyPath(directory, principal.name), principal.name, nil)
		if err != nil {
			return nil, err
		}
		changes = append(changes, certificate.Change{
			Kind: certificate.ChangePutPrincipal, Name: principal.name, Roles: principal.roles,
			Attributes: examplepolicy.GetTestAttributes(principal.roles), Keys: []certificate.PrincipalKey{key},
		})
	}
	return changes, nil
}

// GeneratePrincipalKey writes a new Ed25519 key pair as keys.WriteKeyPair does,
// and returns its public key.
func GeneratePrincipalKey(path, principal string, passphrase []byte) (certificate.PrincipalKey, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err == nil {
		err = keys.WriteKeyPair(path, privateKey, principal, passphrase)
	}
	if err != nil {
		return certificate.PrincipalKey{}, err
	}
	return certificate.NewPrincipalKey(publicKey)
}

// Connect returns a client of the test council in directory, which the caller
// must close, and the signer of one of its example principals.
func Connect(directory, principal string) (*client.Client, client.Signer, error) {
	council, err := certificate.LoadCouncil(GetCouncilPath(directory))
	if err != nil {
		return nil, nil, err
	}
	key, err := keys.ReadEd25519(GetKeyPath(directory, principal))
	if err != nil {
		return nil, nil, err
	}
	// The directory holds the members too, so its council file is as trustworthy at any age.
	return client.New(council, client.Options{MaxPinAge: math.MaxInt64}), client.NewKeySigner(principal, key), nil
}
