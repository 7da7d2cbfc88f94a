#pragma once

#include <functional>
#include <unordered_map>

#include "state/types/range_index.hpp"
#include "state/types/typed_world.hpp"

namespace tickrec::types {

// Tells whether plain pointers lead to a block, from a global or from memory that the caller knows.
// A block that none leads to is a leak, or is known to the game by an offset or a scrambled
// pointer.
//
// It keeps every pointer's place by its target and searches backwards, so that an answer costs a
// few look-ups and a step costs only a look at what it wrote.
class Reachability {
 public:
  // Whether the caller has reached any of these bytes.
  using IsKnown = std::function<bool(uint64_t address, uint64_t size)>;
  // The declared value that has this byte, if the caller knows of one.
  using ValueAt = std::function<std::optional<Run>(uint64_t address)>;

  Reachability(TypedWorld& world, IsKnown is_known, ValueAt value_at)
      : world_(world), is_known_(std::move(is_known)), value_at_(std::move(value_at)) {}

  // One of these must follow every change to the world, or to what is known. The caller says of a
  // page whether it has itself followed any word there that looks like a pointer.
  void note_everything(const std::function<bool(uint64_t page)>& is_followed);
  void note_change(uint64_t begin, uint64_t end);

  bool is_reached(const Block& block);

 private:
  // It is out of date once its line has another version.
  struct Pointer {
    uint32_t word;  // Its place in the world.
    uint32_t version;
  };
  struct Line {
    uint64_t hash = 0;  // Of its pointers.
    uint32_t version = 0;
  };

  void note_line(uint64_t address, Line& line);
  bool is_current(Pointer pointer) const;
  bool any_pointer_to(const Block& block, const std::function<bool(uint64_t address)>& holds) const;
  bool is_data(uint64_t address) const;
  bool is_text(const Block& block) const;
  bool has_way_to(const Block& block);
  bool is_runtimes_record(const Block& block) const;
  bool is_spare_capacity(const Block& block, uint64_t address) const;

  TypedWorld& world_;
  const IsKnown is_known_;
  const ValueAt value_at_;
  RangeIndex<Pointer> pointers_;
  std::vector<std::vector<Line>> lines_;        // Of each page that has had a pointer.
  std::unordered_map<uint64_t, bool> answers_;  // By payload, since the last change.
};

// Such as "a block of 48 bytes that no pointer leads to".
std::string describe_unreached(const Block& block);

}  // namespace tickrec::types
