# Three recorders in containers on one machine acknowledged a mark as three machines
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools. A second one found that it had been overlooked.

**How it showed.** The press was saved, and `status` was clean.

**Cause.** A machine was known by its host name, and each container has its own.

**Fix.** A recorder that has no `machine`, and is not in the kernel's first namespace of names, takes a name from the kernel's boot id. A warning was rejected, since a scheduler can put three on one host at any time. Using the boot id everywhere would have taken the host names out of every list. Virtual machines on one host, system containers with a boot id of their own, and a container beside a plain process cannot be told from here. The manual says to set `machine` for those.

**Cost.** Such a recorder's name changes at a reboot. A trial cluster of containers on one computer must set `machine`. So must a computer with several such recorders, before its upgrade: a model tester showed that an old and a new one count as two. The changelog has both steps.

**Test.** `tests/e2e/cluster/test_operations.py::test_containers_on_one_kernel_are_one_machine`, seen to fail without the fix.
