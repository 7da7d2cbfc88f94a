#include "game/runtime/escaping_throws.hpp"

#include <unwind.h>

#include <iterator>

#include "game/runtime/exchange.hpp"
#include "game/runtime/lanes.hpp"

namespace tickrec::ingame {
namespace {

// The personality routine, _Unwind_RaiseException() and __cxa_throw().
constexpr int kOwnFrames = 3;

_Unwind_Reason_Code note_frame(_Unwind_Context* frame, void* to_skip) {
  Exchange& call = exchange();
  if (--*static_cast<int*>(to_skip) >= 0) return _URC_NO_REASON;
  const uint64_t address = _Unwind_GetIP(frame);
  if (address == 0 || call.throw_depth == std::size(call.throw_stack)) return _URC_END_OF_STACK;
  call.throw_stack[call.throw_depth++] = address;
  return _URC_NO_REASON;
}

}  // namespace

extern "C" {

_Unwind_Reason_Code __gxx_personality_v0(int, _Unwind_Action, _Unwind_Exception_Class,
                                         _Unwind_Exception*, _Unwind_Context*);

_Unwind_Reason_Code tickrec_note_escaping_throw(int version, _Unwind_Action actions,
                                                _Unwind_Exception_Class kind,
                                                _Unwind_Exception* exception,
                                                _Unwind_Context* frame) {
  if ((actions & _UA_SEARCH_PHASE) != 0) {
    take_turn();  // So that of several jobs that throw, the first gives the stack.
    exchange().throw_depth = 0;
    int to_skip = kOwnFrames;
    _Unwind_Backtrace(note_frame, &to_skip);
  }
  return __gxx_personality_v0(version, actions, kind, exception, frame);
}

}  // extern "C"

}  // namespace tickrec::ingame
