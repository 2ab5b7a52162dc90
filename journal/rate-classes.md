# Classes of link rate

**Problem.** One function computed a link's limit in 13 stages and its reservation in 7, each from the grants of the earlier ones. On a full
resource it ran once per stage for every link: 1.35 s of each epoch at ten times curlew's size. Each new kind of headroom added two stages.

**Decision.** A link writes one row of requests, once. A class is a rate that it adds, and a limit toward which the earlier classes count.
One loop divides the limits class by class, and one the raises, both over the rows of the full resources only. A new class is a row of the table.

**The aim was four classes: served, failure, join and temporary.** They are the first four, but six more follow. Every coarser order broke a
test of visible behaviour:

| attempt | what failed |
| --- | --- |
| the first part of a replay shares the class of the joins | A replay on a full trunk did not get their headroom. |
| a deputy's spare shares the class of its joins | The same test: the deputy's link had taken that share already. |
| scene headroom shares the class of the retained rate, up to 99% or 95% | A standby's link lost its retained spare to the primary link's scene headroom, and a paused relay ended a stream. |
| deputies, heals and the rest of a replay share one class | Streams behind a paused relay still ended. It fixed K20, because heals could fill a resource. |
| a shorter queue is raised together with the deputies' spare | Its request, which is useless in part, took most of a release. |

The last row was found last, and may alone explain the failures of the fourth. I did not repeat that one.

**What changed for users.** A share of failure spare that fits no channel goes to the later classes instead of being reserved. A higher floor
shares the class of the deputies. Heal headroom and the retained rate overlap instead of adding up.

The last two classes are optional, and the columns of a row keep them apart from the served pairs and the promised spare.
