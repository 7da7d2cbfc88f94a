// Why a patch cannot be grafted. docs/internals/graft.md has the condition behind each reason.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tickrec::graft {

enum class Reason : uint8_t {
  kBuild,          // How one of the builds was made, as by an older SDK, rules a graft out.
  kLayout,         // A type, an enum's numbers or a global has another shape, or is gone.
  kNewGlobal,      // The patch adds one, and Options::afresh is not set or cannot make it.
  kSetUp,          // A global's first value, or the world of step 0, is another.
  kStaticSetUp,    // The patch plays an earlier step, which first wrote a static, in another way.
  kRetiredSymbol,  // The world points to something that has no sure counterpart in the patch.
  kParkedCode,     // A fibre or a coroutine waits inside a function that the patch changes.
};

// For JSON, such as "new_global".
std::string_view name_of(Reason reason);

struct Obstacle {
  Reason reason = Reason::kBuild;
  std::string subject;  // The type, global or function, as the source names it. May be empty.
  std::string what;     // A clause with no full stop: "the patch adds the global g_combo".
  std::string advice;   // Whole sentences.

  bool operator==(const Obstacle&) const = default;
};

// For a grafted build whose step 0 does not have the live room's hash.
Obstacle other_set_up();
// For an engine whose load() runs code that the patch changes.
Obstacle other_load();

}  // namespace tickrec::graft
