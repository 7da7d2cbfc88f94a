#include "base/error.hpp"
#include "state/scripts/revision.hpp"
#include "state/scripts/waiting_calls.hpp"

// Reads the input as two versions of a script, with a zero between them.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tickrec;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  scripts::outline_of(input);
  try {
    const scripts::Script before("rules.lua", input.substr(0, input.find('\0')));
    const scripts::Script after("rules.lua", input.substr(input.find('\0') + 1));
    const scripts::Revision revision(before, after);
    for (const scripts::Function* function : before.functions()) {
      revision.only_moves(*function);
      if (const scripts::Function* edited = revision.successor(*function))
        scripts::resume_position(*function, size % function->code.instructions.size(), *edited);
    }
    for (const auto& [name, definition] : after.outline().definitions)
      scripts::evaluate(definition.value);
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
