// tickrec-mark LIBRARY SECTION writes the game's marked code to the file SECTION. If the game
// cannot be marked, it says why and writes nothing, which is no failure.
#include "base/error.hpp"
#include "base/files.hpp"
#include "game/marks/section.hpp"

int main(int argc, char** argv) {
  using namespace tickrec;
  if (argc != 3) {
    std::fputs("usage: tickrec-mark LIBRARY SECTION\ntickrec_add_game() runs it for you.\n",
               stderr);
    return 2;
  }
  try {
    write_file(argv[2], marks::make_section(elf::File(read_file(argv[1]))));
    return 0;
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) {
      fmt::print(stderr, "tickrec-mark: {}: {}\n", argv[1], error.what());
      return 1;
    }
    fmt::print("{} gets no write marks, since {}. Its rooms will use page faults.\n",
               std::filesystem::path(argv[1]).filename().string(), error.what());
    return 0;
  }
}
