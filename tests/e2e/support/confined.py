"""confined.py PROFILE.json PROGRAM... runs a program as a container would: under a seccomp profile,
and not as root."""
import ctypes
import json
import os
import sys

NOBODY = 65534
ALLOW, ERRNO = 0x7fff0000, 0x00050000
OPERATIONS = {"SCMP_CMP_EQ": 4, "SCMP_CMP_MASKED_EQ": 7}


class Comparison(ctypes.Structure):
    _fields_ = [("index", ctypes.c_uint), ("operation", ctypes.c_int),
                ("value", ctypes.c_uint64), ("second_value", ctypes.c_uint64)]


def load(profile):
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    assert profile["defaultAction"] == "SCMP_ACT_ERRNO"
    context = ctypes.c_void_p(seccomp.seccomp_init(ERRNO | profile["defaultErrnoRet"]))
    for rule in profile["syscalls"]:
        assert rule["action"] == "SCMP_ACT_ALLOW"
        tests = [Comparison(a["index"], OPERATIONS[a["op"]], a["value"], a.get("valueTwo", 0))
                 for a in rule.get("args", [])]
        array = (Comparison * len(tests))(*tests)
        for name in rule["names"]:
            number = seccomp.seccomp_syscall_resolve_name(name.encode())
            assert seccomp.seccomp_rule_add_array(context, ALLOW, number, len(tests), array) == 0
    assert seccomp.seccomp_load(context) == 0


if __name__ == "__main__":
    with open(sys.argv[1]) as file:
        load(json.load(file))
    if os.geteuid() == 0:
        os.setgid(NOBODY)
        os.setuid(NOBODY)
    os.execv(sys.argv[2], sys.argv[2:])
