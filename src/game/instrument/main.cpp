// What tickrec-cc does to a game that it has linked. Each output is written only if there is any.
#include <fcntl.h>
#include <fmt/ranges.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "game/instrument/instruction_stubs.hpp"
#include "game/instrument/piece_finder.hpp"
#include "game/instrument/section.hpp"
#include "game/instrument/slots.hpp"

namespace {

using namespace tickrec;

constexpr const char* kUsage =
    "usage: tickrec-mark room LIBRARY BYTES       how much room its stubs for rdtsc and the like "
    "need\n"
    "       tickrec-mark stubs LIBRARY            put them in\n"
    "       tickrec-mark fit LIBRARY BYTES        the same if it has just that room, and else it "
    "empties BYTES\n"
    "       tickrec-mark marks LIBRARY SECTION    make its marked code\n"
    "       tickrec-mark pieces LIBRARY SECTION MAP LINKED\n"
    "                                             list what it is made of, for grafts. LINKED is "
    "it without stubs\n"
    "       tickrec-mark slots OBJECT             have a server's library use its slots\n"
    "tickrec-cc and tickrec-link run it for you.\n";

// Nothing else writes a link's output meanwhile, and a new one is another file.
SharedBytes mapped(const char* path) {
  return SharedBytes::map({open(path, O_RDONLY | O_CLOEXEC), "read it"});
}

std::string text_of_room(const marks::InstructionStubs& stubs) {
  const auto [stub_bytes, place_bytes] = stubs.room_needed();
  return stub_bytes > 0 ? fmt::format("{} {}\n", stub_bytes, place_bytes) : "";
}

void measure_stubs(const elf::File& library, const char* output) {
  if (const std::string room = text_of_room(marks::InstructionStubs(library)); !room.empty())
    write_file(output, room);
}

// `room` may be null, if that is known to fit.
void insert_stubs(const elf::File& library, const char* path, const char* room) {
  const marks::InstructionStubs stubs(library);
  if (room != nullptr && text_of_room(stubs) != read_file(room)) return write_file(room, "");
  const auto permissions = std::filesystem::status(path).permissions();
  write_file(path, stubs.insert());
  std::filesystem::permissions(path, permissions);
  if (stubs.unmovable().empty()) return;
  fmt::print(
      "{} has an instruction such as rdtsc with no room to be recorded, or in assembly that may be "
      "data, at {:#x}, so its marks "
      "will be answered cannot_rerun. Put three nops after it, and give its function a .type.\n",
      std::filesystem::path(path).filename().string(), fmt::join(stubs.unmovable(), ", "));
}

// That a game cannot be marked is no failure.
void make_marks(const elf::File& library, const std::filesystem::path& path, const char* output) {
  try {
    write_file(output, marks::make_section(library));
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    fmt::print("{} gets no write marks, since {}. Its rooms will use page faults.\n",
               path.filename().string(), error.what());
  }
}

// Nor is it one that it cannot be grafted.
void list_pieces(const elf::File& library, const std::filesystem::path& path, const char* output,
                 const char* map, const char* linked) {
  try {
    write_file(output,
               marks::find_pieces(library, elf::File(mapped(linked)), read_file(map)).encode());
  } catch (const Error& error) {
    fmt::print("{} cannot be grafted, since {}. As a patch, it will be played from step 0.\n",
               path.filename().string(), error.what());
  }
}

int arguments_of(std::string_view job) {
  if (job == "stubs" || job == "slots") return 1;
  return job == "room" || job == "fit" || job == "marks" ? 2 : job == "pieces" ? 4 : -2;
}

}  // namespace

int main(int argc, char** argv) {
  const std::string_view job = argc > 1 ? argv[1] : "";
  if (argc != 2 + arguments_of(job)) {
    std::fputs(kUsage, stderr);
    return 2;
  }
  try {
    if (job == "slots") {
      write_file(argv[2], marks::with_slots(read_file(argv[2])));
      return 0;
    }
    const elf::File library(mapped(argv[2]));
    if (job == "room") measure_stubs(library, argv[3]);
    if (job == "stubs") insert_stubs(library, argv[2], nullptr);
    if (job == "fit") insert_stubs(library, argv[2], argv[3]);
    if (job == "marks") make_marks(library, argv[2], argv[3]);
    if (job == "pieces") list_pieces(library, argv[2], argv[3], argv[4], argv[5]);
    return 0;
  } catch (const Error& error) {
    fmt::print(stderr, "tickrec-mark: {}: {}\n", argv[2], error.what());
    return 1;
  }
}
