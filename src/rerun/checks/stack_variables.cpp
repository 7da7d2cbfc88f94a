#include "rerun/checks/stack_variables.hpp"

#include "base/error.hpp"
#include "base/text.hpp"
#include "state/types/frame_tables.hpp"
#include "state/types/threads.hpp"

namespace tickrec::rerun {

types::Scalar placeless_stack_variable(const types::WorldView& world, std::string_view name) {
  const types::Program& program = world.program();
  if (program.threads() == nullptr || name.find("::") == name.npos || name.starts_with("(thread"))
    return {};
  const std::string plain(name.substr(0, name.find('#')));
  const types::FrameTables* const tables = program.types().frames();
  if (tables == nullptr || !tables->has_variable_anywhere(plain)) {
    fail(Cause::kInvalid,
         "this build has no variable '{}'. If it is spelt right, the compiler has removed it: "
         "build with -O0, or make it a global",
         printable(plain));
  }
  // One with a thread's number may be absent though another thread's is hidden.
  if (plain != name) return {};
  for (const types::ThreadEntry& thread : types::threads_of(program, world.world())) {
    for (const types::Frame& frame : types::frames_of(world, thread.record.stack)) {
      if (types::is_runtimes(program, frame)) continue;
      const auto variable = tables->placeless_variable(frame.instruction, plain);
      if (!variable) continue;
      if (const types::Type* const type = variable->type) {
        const BytesView bytes(reinterpret_cast<const char*>(&variable->constant),
                              sizeof variable->constant);
        // Any other is nil for this step: a null pointer is, and an enum or a float has its place
        // later.
        const bool is_plain = type->kind >= types::Kind::kBool &&
                              type->kind <= types::Kind::kUint && type->size <= bytes.size();
        return is_plain ? types::decode_number(*type, bytes.substr(0, type->size))
                        : types::Scalar();
      }
      fail(Cause::kInvalid,
           "a thread waits where '{}' is, but the compiler has removed it or split it up: build "
           "with -O0, or make it a global",
           printable(plain));
    }
  }
  return {};
}

}  // namespace tickrec::rerun
