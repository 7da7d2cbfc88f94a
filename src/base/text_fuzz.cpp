#include "base/text.hpp"

#include "base/bytes.hpp"
#include "base/error.hpp"

using namespace tickrec;

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const std::string_view text(data, size);
  const std::string safe = printable(text);
  TICKREC_ASSERT(safe.find_first_of("\n\r\x1b") == std::string::npos && printable(safe) == safe);

  for (const auto parse :
       {+[](std::string_view typed) { return format_size(parse_size(typed)); },
        +[](std::string_view typed) { return format_duration(parse_duration(typed)); },
        +[](std::string_view typed) { return to_hex(from_hex(typed)); }}) {
    try {
      parse(text);
    } catch (const Error& error) {
      TICKREC_ASSERT(error.cause() == Cause::kInvalid);
    }
  }
  return 0;
}
