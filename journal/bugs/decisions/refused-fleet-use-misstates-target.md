# An audit took a refused fleet use's claim for the cited request

**Found by** a model that tested decisions (`governance/refused_fleet_use_misstates_target`).

**Symptom.** A search for a fleet's action and resources omitted attempts to redeem it for something else, and an export showed the signer's own action as `target_action`.

**Cause.** The subject of a fleet use was copied from the use, although the council denies some before it has compared them with the approval.

**Fix.** The linker looks up the approval of every denied fleet use, and keeps the single resource only if the fleet has it under that action. The use also still matches by the names that it signed.

**Costs.** A denied fleet use needs a read of its approval if that precedes the range, as a refused review does.

**Tests.** `TestRefusedFleetUseIsDescribedByItsApproval`.
