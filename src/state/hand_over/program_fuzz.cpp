#include "base/error.hpp"
#include "state/hand_over/hand_over.hpp"

// Reads the input as a game's library: its ELF tables, its schema and its debug information.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tickrec;
  try {
    const types::Program program(Bytes(reinterpret_cast<const char*>(data), size));
    program.file().imports();
    program.file().needed_libraries();
    const types::HandOver hand_over(program, program);
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
