#include "game/server/machine_answers.hpp"

#include <unistd.h>

#include <cstring>

#include "game/runtime/open_files.hpp"

RUNTIME(fsync);

namespace tickrec::ingame {

uint64_t outside_calls_made = 0;

Fields ask_fields(Fact fact, const std::string& subject) {
  constexpr size_t kMostBytes = 16 << 10;
  std::string answer(kMostBytes, '\0');
  const auto ask = [&](Request request, uint64_t number) {
    return ask_loader(request, subject.c_str(), number, answer.data(), answer.size());
  };
  const int64_t size =
      fact == Fact::kHost
          ? await_outside("a name look-up",
                          [&](uint64_t call) { return ask(Request::kLookUpHost, call); })
          : ask(Request::kFact, static_cast<uint64_t>(fact));
  if (size < 0) return {static_cast<int>(-size)};
  Fields fields;
  for (size_t at = 0; at < std::min<size_t>(size, kMostBytes); at += fields.texts.back().size() + 1)
    fields.texts.emplace_back(answer.c_str() + at);
  return fields;
}

extern "C" {

int __wrap_fsync(int descriptor) {
  if (file_of(descriptor) == nullptr || !is_in_thread()) return __runtime_fsync(descriptor);
  return to_int(await_outside("fsync", [&](uint64_t call) {
    const OpenFile* const file = file_of(descriptor);
    return file != nullptr ? ask_about(Request::kSyncOutside, *file, call) : -EBADF;
  }));
}
ALIAS(fdatasync, fsync);

}  // extern "C"
}  // namespace tickrec::ingame
