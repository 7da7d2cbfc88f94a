# A wiped disk's marks were never repaired if the last gateway died just after hearing of it
Kind: loss. State: fixed.

**Found by** a model tester of [repair with no gateway](no-repair-without-a-gateway.md).

**How it showed.** In a large fleet a disk was replaced, and the gateways stopped before they had repaired its marks. Those kept two copies for as long as no gateway ran.

**Cause.** Recorders of a large fleet count copies only after an alarm. A recorder that has started raised one only if no gateway had answered it, and its address answers, so its watcher saw nothing.

**Fix.** A gateway's answer says whether any mark is short. A new recorder stays ready to raise the alarm until a gateway that has had time to miss its old disk says that none is. The first attempt waited two minutes after any start. That had a healthy fleet of 1,000 count every mark, which doubled its look-ups and failed a test.

**Cost.** One field in an inventory's reply. A gateway of e554561 does not send it.

**Test.** `InAnyFleet.AWipedDiskIsRepairedThoughTheGatewayThatItToldDiesFirst`, seen to fail without the fix.
