// The machine's random bytes, which a room records like any other reading.
#include <sys/random.h>

#include <cerrno>
#include <cstdlib>

#include "game/runtime/constructors_input.hpp"
#include "game/runtime/open_files.hpp"
#include "game/runtime/static_draws.hpp"

REAL(getrandom);

namespace tickrec::ingame {

extern "C" {

ssize_t __wrap_getrandom(void* to, size_t size, unsigned flags) {
  const ConstructorsInput input;
  const StaticsDraw statics;
  if (statics.recall(to, size)) return static_cast<ssize_t>(size);
  if (!must_be_reproducible()) return __real_getrandom(to, size, flags);
  if (!process.may_change_world) return or_errno(-EAGAIN);
  // No room has logged an engine's load(), and nothing that it saves may depend on this. Nor need
  // it have logged its constructors.
  if (exchange().call == Call::kResume || process.is_constructing) {
    const ssize_t count = __real_getrandom(to, size, flags);
    if (count > 0) statics.keep(to, count);
    return count;
  }
  const int64_t count = ask_loader(Request::kReadDevice, "/dev/urandom", 0, to, size);
  if (count > 0) statics.keep(to, count);
  return or_errno(count);
}

void __wrap_arc4random_buf(void* to, size_t size) {
  for (ssize_t count = 0; size > 0 && (count = __wrap_getrandom(to, size, 0)) > 0; size -= count)
    to = static_cast<char*>(to) + count;
}

int __wrap_getentropy(void* to, size_t size) {
  __wrap_arc4random_buf(to, size);
  return 0;
}

uint32_t __wrap_arc4random() {
  uint32_t number = 0;
  __wrap_arc4random_buf(&number, sizeof number);
  return number;
}

uint32_t __wrap_arc4random_uniform(uint32_t bound) {
  uint64_t number = 0;  // So wide that the remainder's bias is under one in four billion.
  __wrap_arc4random_buf(&number, sizeof number);
  return bound < 2 ? 0 : number % bound;
}

// std::random_device would ask the processor. These are its _M_init, _M_fini, _M_getval and
// _M_getentropy.
void __wrap__ZNSt13random_device7_M_initERKNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEE() {}
void __wrap__ZNSt13random_device7_M_finiEv() {}
ALIAS(_ZNSt13random_device9_M_getvalEv, arc4random);
double __wrap__ZNKSt13random_device13_M_getentropyEv() { return 32; }

}  // extern "C"
}  // namespace tickrec::ingame
