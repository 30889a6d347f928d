# Trickled votes keep a fenced view alive

**Found by** `rejoin-vote-delay.json`, once [votes went to every relay](../../responsive-relays.md).

**Symptom.** After one honest member's restart, requests waited for 1.4 to 1.9 s in at least 12 of 100 seeds, where the bound is 1 s.

**Cause.** The restarted member has a fence, so a quorum needs Byzantine prepare votes. The handover for a fence came only if nothing was committed for T.
Byzantine votes that arrived for two blocks in every 200 ms restarted that time, while each block waited for 800 ms. With bundles, the same strategy's votes had not arrived at all, which ended the view.

**Fix.** A block that has waited for twice the timeout since its cut's arrival also counts, unless the council is busy or short of CPU. The worst of 100 seeds is now 0.77 s, against 0.98 s with bundles.
The simulator's check for replaced correct leaders allows that handover too, but still only while a fence is real and the other honest members are no quorum.

**Test.** `TestKnownStrategiesMeetTheirBounds/rejoin-vote-delay.json`.
