#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "game/elf/file.hpp"
#include "game/instrument/decoder.hpp"

namespace tickrec::marks {

// Every instruction of a library, in order of address.
class Code {
 public:
  enum class Extent : uint8_t {
    kWhole,      // All that can run. Throws kRefused if that cannot be told from data.
    kFunctions,  // Each that decodes, and code that they lead to. There may be data between them.
  };
  explicit Code(const elf::File& library, Extent extent = Extent::kWhole);

  bool is_whole() const { return extent_ == Extent::kWhole; }
  const elf::Segment& segment() const { return segment_; }
  bool contains(uint64_t address) const {
    return address - segment_.address < segment_.data.size();
  }

  // Where each starts, whether or not it has a size.
  const std::set<uint64_t>& functions() const { return functions_; }
  // The indexes at which the function of an instruction starts and ends. It is for whole code.
  std::pair<size_t, size_t> function_around(size_t index) const;
  // Where the pointers among the library's constants and globals lead, if that is in the segment.
  const std::vector<uint64_t>& stored_pointers() const { return stored_pointers_; }
  // The functions that may go on anywhere within themselves, even in what seems to be data.
  const std::set<uint64_t>& unfollowed() const { return unfollowed_; }

  // Makes each write to the stack a store like any other.
  void put_stacks_in_world();
  bool has_stacks_in_world() const { return has_stacks_in_world_; }

  // Where an instruction such as rdtsc lies, if bytes that may as well be data are code.
  const std::vector<uint64_t>& doubtful() const { return doubtful_; }

  size_t size() const { return instructions_.size(); }
  const Instruction& operator[](size_t index) const { return instructions_[index]; }
  auto begin() const { return instructions_.begin(); }
  auto end() const { return instructions_.end(); }

  // The index of the instruction that starts there.
  std::optional<size_t> find(uint64_t address) const;
  // The same, but throws kRefused if there is none.
  size_t index_of(uint64_t address) const;
  // Null if no instruction has that byte.
  const Instruction* covering(uint64_t address) const;

 private:
  void index_instructions();
  void add_instructions(const std::map<uint64_t, Instruction>& more);
  void read_symbols_and_pointers(const elf::File& library);
  void decode_whole(const elf::File& library);
  std::set<uint64_t> decode_parts(const elf::File& library);
  std::set<uint64_t> parts_with_data(const std::set<uint64_t>& undecoded) const;
  void find_unfollowed(std::set<uint64_t> parts);
  void require_data_between(const elf::File& library) const;
  bool points_inside(const Instruction& one) const;
  size_t count_before(uint64_t address) const;
  std::span<const Instruction> part_around(uint64_t address) const;
  uint64_t part_of(uint64_t address) const;
  void decode_functions(const elf::File& library);
  void add_unsized(const elf::File& library);

  Extent extent_;
  elf::Segment segment_;
  std::vector<Instruction> instructions_;
  // For each 64 bytes of the segment. A search of the instructions themselves would miss the cache
  // at each look. It is empty unless they all start there, one after another.
  struct Stretch {
    uint64_t starts = 0;   // A bit for each byte at which an instruction does.
    uint64_t earlier = 0;  // How many lie before it.
  };
  std::vector<Stretch> stretches_;
  std::vector<uint64_t> doubtful_, stored_pointers_;
  std::set<uint64_t> functions_, unfollowed_;
  std::map<uint64_t, uint64_t> objects_;  // With their sizes.
  std::set<uint64_t> parts_;              // Where each section or function starts or ends.
  uint64_t spin_counter_ = UINT64_MAX;
  bool has_stacks_in_world_ = false;
};

}  // namespace tickrec::marks
