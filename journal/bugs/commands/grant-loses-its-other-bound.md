# Changing one bound of a role grant removed the other

**Found by** a model that tested the commands.

**Symptom.** `put-principal --expires-at manager=TIME` extended a grant that started in August, and its holder was a manager at once. With only `--starts-at`, the role never ended.

**Cause.** The flags were applied to an empty period, unlike those of a principal or a key.

**Fix.** They apply to the role's grant, which the proposal records as its previous value. With several grants, the command asks for both bounds.

**Test.** `expiry.txtar`.
