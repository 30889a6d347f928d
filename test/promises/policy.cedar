// The policy of a checked council. model.go states the same rules in Go.

@validity("1m")
permit (principal in Role::"engineer", action == Action::"gate.open", resource);

forbid (principal, action == Action::"gate.open", resource)
when { context.percent > 100 };

@reviewers("2 engineer")
@review_period("15s")
@passkeys("1 per portal")
@validity("1m")
permit (principal in Role::"engineer", action == Action::"firmware.push", resource);

@id("spillway")
@quota("3 per 5s by resource")
@validity("1m")
permit (principal in Role::"engineer", action == Action::"spillway.open", resource);

@lease("acquire")
@validity("2s")
permit (principal in Role::"engineer", action == Action::"lease.acquire", resource);

permit (principal in Role::"device", action == Action::"approval.redeem", resource);

@lease("acquire")
@validity("30d")
permit (principal in Role::"engineer", action == Action::"lease.hold", resource);

@freeze("start")
@validity("2s")
permit (principal in Role::"engineer", action == Action::"freeze.start", resource);

@freeze("end")
@validity("1m")
permit (principal in Role::"engineer", action == Action::"freeze.end", resource);

@validity("1m")
permit (principal in Role::"engineer", action == Action::"valve.open", resource);

forbid (principal, action == Action::"valve.open", resource)
when { resource.frozen }
unless { Request::"current".break_glass };

@break_glass("true")
@validity("1m")
permit (
  principal in Role::"responder",
  action in [Action::"gate.open", Action::"firmware.push", Action::"spillway.open", Action::"valve.open"],
  resource
);

@validity("1m")
permit (principal in Role::"engineer", action == Action::"list.scan", resource)
when { context.items.contains(0) };

@attempts("3")
@validity("1m")
permit (principal in Role::"engineer", action == Action::"pump.flash", resource);

@lease("acquire")
@validity("1m")
permit (principal in Role::"responder", action == Action::"lease.listed", resource);

@freeze("start")
@validity("1m")
permit (principal in Role::"responder", action == Action::"freeze.listed", resource);

@validity("1m")
permit (principal in Role::"rota", action == Action::"vault.open", resource)
when { Request::"current".key_class == "hardware" && Request::"current".user_verified };
