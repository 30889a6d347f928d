// Add these to the council's policy. Each host is a principal with the role
// "device", and with its own resource in the attribute resource_names.

@id("host-login")
@validity("5m")
permit (principal in Role::"engineer", action == Action::"ssh.login", resource in Resource::"host");

@id("host-sudo")
@description("One call of sudo with any command that sudoers allows, which may be a root shell.")
@reviewers("1 engineer")
@validity("5m")
permit (principal in Role::"engineer", action == Action::"sudo.run", resource in Resource::"host");

@id("host-use")
@description("Whoever may revoke an approval may fetch it by its ID, which bulwark-pam does.")
permit (principal in Role::"device", action in [Action::"approval.redeem", Action::"approval.revoke"], resource in Resource::"host")
when { principal has resource_names && principal.resource_names.contains(resource.path) };
