// Example policy for a water and power operator. docs/policy.md explains the
// entities and annotations, and `bulwark policy check` runs cases.json against it.
//
// Resources are named KIND/SITE/NUMBER, such as floodgate/north/0001. Context
// values are the requester's own claims; roles and attributes come from the log.

// Floodgates and spillways

@id("floodgate-open")
@validity("15m")
permit (principal in Role::"engineer", action == Action::"floodgate.open", resource in Resource::"floodgate")
when { context.percent >= 0 };

@id("floodgate-travel-limit")
@description("A gate cannot open beyond its full travel.")
forbid (principal, action == Action::"floodgate.open", resource)
when { context.percent > 100 };

@id("floodgate-close")
@validity("30m")
permit (principal in Role::"engineer", action == Action::"floodgate.close", resource in Resource::"floodgate");

@id("spillway-open")
@description("At most 3 gates of one dam (spillway/DAM/GATE) are opened in any hour.")
@quota("3 per 1h by parent")
permit (principal in Role::"engineer", action == Action::"spillway.open", resource in Resource::"spillway");

// Pumps and water treatment

@id("pump-control")
permit (principal in Role::"engineer", action in [Action::"pump.start", Action::"pump.stop"], resource in Resource::"pump");

@id("chlorine-dose")
@validity("10m")
permit (principal in Role::"engineer", action == Action::"chlorine.dose", resource in Resource::"treatment")
when { context.micrograms_per_litre >= 200 && context.micrograms_per_litre <= 4000 };

// Breakers

@id("breaker-switch")
@validity("5m")
permit (principal in Role::"engineer", action in [Action::"breaker.open", Action::"breaker.close"], resource in Resource::"breaker");

@id("breaker-critical-load")
@description("Disconnecting a hospital or another critical load needs a manager.")
@reviewers("1 manager")
@review_period("30m")
permit (principal in Role::"engineer", action == Action::"breaker.open", resource in Resource::"breaker")
when { resource has critical && resource.critical };

// Maintenance: the holder of a lease is the only one who gets approvals for the resource.

@id("lease-acquire")
@lease("acquire")
@validity("8h")
permit (principal in Role::"engineer", action == Action::"lease.acquire", resource)
when { resource.path like "*/*/*" };

@id("lease-release")
@lease("release")
permit (principal in Role::"engineer", action == Action::"lease.release", resource);

@id("lease-break")
@lease("break")
permit (principal in Role::"manager", action == Action::"lease.break", resource);

// Firmware and keys

@id("firmware-push")
@passkeys("1 per portal")
@reviewers("2 engineer")
@review_period("24h")
@max_delay("7d")
@validity("1h")
permit (principal in Role::"engineer", action == Action::"firmware.push", resource in Resource::"rtu");

@id("key-rotate")
@description("A peer and a manager, who are two different people.")
@passkeys("1 per portal")
@reviewers("1 engineer, 1 manager")
@review_period("4h")
@validity("1h")
permit (principal in Role::"engineer", action == Action::"key.rotate", resource in Resource::"hsm");

@id("emergency")
@description("On-call responders may skip the reviewers, with a justification, for a few resources.")
@break_glass("true")
@quota("100 per 1d by principal")
@validity("10m")
permit (principal in Role::"responder", action in [Action::"firmware.push", Action::"breaker.open"], resource)
when { resource in Resource::"rtu" || resource in Resource::"breaker" }
when { Request::"current".resource_count <= 10 };

// Change freezes

@id("freeze-start")
@freeze("start")
@validity("7d")
permit (principal in Role::"manager", action == Action::"freeze.start", resource);

@id("freeze-end")
@freeze("end")
permit (principal in Role::"manager", action == Action::"freeze.end", resource);

@id("change-freeze")
@description("A freeze stops planned changes, but not operations or break-glass.")
forbid (principal, action in [Action::"firmware", Action::"key"], resource)
when { resource.frozen }
unless { Request::"current".break_glass };

// Using and withdrawing approvals. A requester can always revoke their own.

@id("device-redeem")
@description("A device redeems for its resource_names, and for any resource only if all_resources is true.")
permit (principal in Role::"device", action == Action::"approval.redeem", resource)
when {
  if principal has resource_names
  then principal.resource_names.contains(resource.path)
  else principal has all_resources && principal.all_resources
};

@id("manager-revoke")
permit (principal in Role::"manager", action == Action::"approval.revoke", resource);

// A redemption is decided on its own, so it needs its own forbids for what has changed since the approval.

@id("change-freeze-redeem")
@description("A planned change that was approved before a freeze waits for its end.")
forbid (principal, action == Action::"approval.redeem", resource)
when { resource.frozen }
when { Request::"current".approved_action like "firmware.*" || Request::"current".approved_action like "key.*" }
unless { Request::"current".break_glass };

@id("requester-role-redeem")
@description("An approval is unusable while its requester lacks the role for which it was given.")
forbid (principal, action == Action::"approval.redeem", resource)
when {
  ["floodgate.open", "floodgate.close", "spillway.open", "pump.start", "pump.stop", "chlorine.dose",
   "breaker.open", "breaker.close", "firmware.push", "key.rotate"].contains(Request::"current".approved_action)
}
unless {
  if Request::"current".break_glass
  then Request::"current".requester in Role::"responder"
  else Request::"current".requester in Role::"engineer"
};
