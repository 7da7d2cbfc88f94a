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
  // What has been read from the debug information so far, by instruction.
  struct Learnt {
    TypeReader::Known types;
    std::unordered_map<uint64_t, std::vector<FrameVariable>> variables;
    std::unordered_map<uint64_t, std::map<std::string, bool>> names;
    std::unordered_map<uint64_t, std::map<std::string, PlacelessVariable>> placeless;
  };

  // `library` and `types` must outlive it. The second reads the debug information only for what
  // it has not learnt, which is seldom: threads wait in few places.
  FrameTables(const elf::File& library, std::deque<Type>& types, std::unique_ptr<DebugIndex> index,
              std::unique_ptr<TypeReader> reader);
  FrameTables(const elf::File& library, std::deque<Type>& types, Learnt learnt);

  Learnt learnt() const;
  bool has_learnt() const;  // Anything that it was not given.
  // `use` may ask this only for rules.
  void with_index(const std::function<void(const DebugIndex&)>& use) const;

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
  const DebugIndex& index() const;

  const elf::File& library_;
  std::deque<Type>& types_;
  const PrivateBytes image_;
  const std::unique_ptr<Elf, int (*)(Elf*)> file_;
  const std::unique_ptr<Dwarf_CFI, int (*)(Dwarf_CFI*)> frames_;
  mutable std::mutex rules_mutex_, mutex_;  // The second is for all that follows the rules.
  mutable std::unordered_map<uint64_t, std::optional<FrameRule>> rules_;
  mutable std::unique_ptr<DebugIndex> index_;
  mutable std::unique_ptr<TypeReader> reader_;
  mutable Learnt learnt_;  // The reader takes its types.
  mutable std::optional<std::set<std::string>> all_names_;
};

}  // namespace tickrec::types
