#pragma once

#include <map>
#include <mutex>
#include <set>

#include "state/types/type_reader.hpp"

namespace tickrec::types {

// The general registers, as DWARF numbers them, and the return address.
enum FrameRegister : uint8_t { kFramePointer = 6, kStackPointer = 7, kReturnAddress = 16 };

// How a function's frame is laid out at one instruction. It ends after its return address.
struct FrameRule {
  uint8_t base = kStackPointer;
  int64_t end = 0;  // From that register.
  // From the end: where it has put each of its caller's registers. The outermost function has no
  // return address.
  std::array<std::optional<int64_t>, kReturnAddress + 1> saved;
  bool interrupts = false;  // What it returns to is an instruction, and not the end of a call.
};

struct FrameVariable {
  enum class Place : uint8_t { kInRegister, kFromRegister, kFromEnd };

  std::string name;  // Such as "serve::players", by the function that it is written in.
  const Type* type = nullptr;
  Place place = Place::kFromEnd;
  uint8_t base = 0;
  int64_t offset = 0;
};

// One that has been declared, and that the compiler has removed, split up or made a constant there.
struct PlacelessVariable {
  const Type* type = nullptr;  // Only of a constant.
  int64_t constant = 0;
};

// What a build's tables say of its functions' frames. Any thread may use it.
class FrameTables {
 public:
  // `library` must outlive it.
  FrameTables(const elf::File& library, std::unique_ptr<DebugIndex> index,
              std::unique_ptr<TypeReader> reader);

  // Null if there is none, or it is too unusual.
  const FrameRule* rule_at(uint64_t instruction) const;
  // Those that have been declared by then, and lie whole in one place.
  const std::vector<FrameVariable>& variables_at(uint64_t instruction) const;
  // By name, each local that is in scope there, even if it has no place: whether the compiler has
  // dropped it or made it a constant, as it does one that never changes.
  const std::map<std::string, bool>& declared_at(uint64_t instruction) const;
  std::optional<PlacelessVariable> placeless_variable(uint64_t instruction,
                                                      const std::string& name) const;
  // Whether any function has one of that name. The first call reads all debug information.
  bool has_variable_anywhere(const std::string& name) const;

 private:
  std::optional<Dwarf_Die> function_at(uint64_t instruction) const;

  const elf::File& library_;
  const std::unique_ptr<DebugIndex> index_;
  const std::unique_ptr<TypeReader> reader_;
  const std::unique_ptr<Dwarf_CFI, int (*)(Dwarf_CFI*)> frames_;
  mutable std::mutex mutex_;
  mutable std::unordered_map<uint64_t, std::optional<FrameRule>> rules_;
  mutable std::unordered_map<uint64_t, std::vector<FrameVariable>> variables_;
  mutable std::unordered_map<uint64_t, std::map<std::string, bool>> names_;
  mutable std::unordered_map<uint64_t, std::map<std::string, PlacelessVariable>> placeless_;
  mutable std::optional<std::set<std::string>> all_names_;
};

}  // namespace tickrec::types
