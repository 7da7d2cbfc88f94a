#pragma once

#include <deque>
#include <functional>
#include <unordered_map>
#include <unordered_set>

#include "state/compare/changes.hpp"
#include "state/compare/ignored_paths.hpp"
#include "state/types/matches.hpp"
#include "state/types/range_index.hpp"

namespace tickrec::types {

// How far a difference in a part can be believed.
enum class Standing : uint8_t {
  kDeclared,  // Its type is the one that the code gives it.
  kInferred,  // Its type is the only one that fits, so its padding may yet be state.
  kForeign,   // Code without debug information wrote it, and may have copied stale padding in.
  kDoubtful,  // It may be no state at all, so a difference settles nothing.
  kConstant,  // It is const. A difference from the start is one of the program's.
};

// Something in each of two worlds, which should be equal.
struct Part {
  enum class Form : uint8_t {
    kRoots,         // The globals, and the state that the game's callbacks get.
    kValues,        // `count` of them, side by side. Pointers are looked up among these.
    kSlice,         // The same, as a piece of other values.
    kTarget,        // Of a pointer, whose match this has. With the root's, what follows that.
    kShared,        // The object that a shared_ptr was made for, if it points to less.
    kLookalikes,    // A table whose keys point to values that look alike.
    kBytes,         // `count` of them, of no known type.
    kPadding,       // Of `count` values, which are only inferred to be there.
    kThreads,       // All of a server's.
    kLua,           // An object, whose lua::Sort is `count`.
    kLuaNamesakes,  // The entries of a table whose keys are objects that look alike.
    kLuaLeftovers,  // Of a Lua state: the variables that no other part pairs.
    kUpvalue,       // Where a closure keeps one. `count` is 1 if it assigns to it, or else 0.
  };

  Form form = Form::kRoots;
  Standing standing = Standing::kDeclared;
  const Match* match = nullptr;
  Both<uint64_t> at{};
  uint64_t count = 1;

  bool operator==(const Part&) const = default;
};

struct PartHash {
  size_t operator()(const Part& part) const;
};

// All the parts that two worlds lead to. Comparing a part reads some bytes, and leads to other
// parts. The graph remembers both, so after a step it has only those compared again whose bytes
// have changed. If every part is equal, then all that is reachable is.
class PartGraph {
 public:
  using Id = uint32_t;
  static constexpr Id kNone = UINT32_MAX;

  // Parts wait for those of earlier stages, so that memory is met first by the pointer that says
  // most about it.
  enum class Stage : uint8_t {
    kOwned,
    kOwner,
    kShared,
    kWholeBlock,
    kWithinBlock,
    kUntyped,
    kBytes
  };

  // How a part was first reached.
  struct Route {
    Id from = kNone;
    std::string label;  // What it adds to the path of that one. Only a full walk has labels.
    IgnoredPaths::Progress progress;
    int64_t first_index = kNoIndex;  // If its values are elements.
    bool may_be_by_enum = false;     // In an array that a renumbered enum may index.
    Stage stage = Stage::kOwned;
    const char* doubt = nullptr;  // Why it is doubtful, if that is known.
    bool is_owned = false;        // It is a global's, a container's or a smart pointer's.

    static constexpr int64_t kNoIndex = -1;
  };

  // Compares one part, and returns whether it is equal in itself.
  using Compare = std::function<bool(Id)>;

  // Starts afresh from the roots, and goes on for as long as `goes_on`.
  void walk(const Compare& compare, const std::function<bool()>& goes_on);
  // True if all is still equal. Otherwise only walk() can tell, since a part that nothing leads to
  // any more may linger in a cycle.
  bool update(const Changes& changes, const Compare& compare);

  // The parts with claims that the last update() let go of.
  const std::vector<Id>& dropped() const { return dropped_; }

  // Whatever reads a thread's stack is taken to read this, which lies in the header's spare room.
  static constexpr Change kStacks{ingame::kPageBytes - 1, ingame::kPageBytes};

  // These are for the part that is being compared.
  void reads(uint64_t address, uint64_t size);
  // For what it compares and has no claim to, such as a Lua table's entries.
  void compares_from(Side side, uint64_t address);
  // `route` is called if the part is new. It has this `progress`.
  void leads_to(const Part& part, IgnoredPaths::Progress progress,
                const std::function<Route()>& route);
  void leads_to(Id id);

  const Part& part(Id id) const { return nodes_[id].part; }
  const Route& route(Id id) const { return nodes_[id].route; }
  bool is_live(Id id) const { return nodes_[id].is_live; }
  size_t live_count() const { return live_.size(); }
  std::string path(Id id) const;
  // Whether this target was reached before the last step too.
  bool was_reached(Id id) const;

  // Makes the part one that parts_at() finds.
  void claim(Id id, Both<uint64_t> sizes);
  // The claimed parts that overlap these bytes of one world, perhaps more than once.
  template <typename Visit>
  void for_each_claim(Side side, uint64_t address, uint64_t size, const Visit& visit) const {
    claims_[side].for_each(address, size, [&](Id id) {
      if (nodes_[id].is_live) visit(id);
    });
  }
  // Whether a part claims any of these bytes, or compares something that starts where they do.
  bool covers(Side side, uint64_t address, uint64_t size) const;

 private:
  // A part that is compared again mostly leads where it did. The hash tells so without a look at
  // each child, of which a long table has thousands.
  struct Edge {
    Id child;
    bool ignores_alike = false;  // As the child's first route does, which ignores something.
    uint64_t hash = 0;
  };
  struct Node {
    Part part;
    Route route;
    std::vector<Edge> children;
    uint32_t parents = 0;
    uint32_t ignoring_parents = 0;  // Those whose edge `ignores_alike`.
    uint32_t version = 0;           // Counts its comparisons.
    uint32_t first_step = 0;
    bool is_live = true;
    bool is_queued = false;
    bool is_equal = true;
    bool has_claim = false;
  };
  struct Reading {
    Id id;
    uint32_t version;
  };

  bool is_current(Reading reading) const {
    return nodes_[reading.id].is_live && nodes_[reading.id].version == reading.version;
  }
  void enqueue(Id id);
  Id next();
  void run(Id id, const Compare& compare, bool keeps_unequal);
  void release(const std::vector<Edge>& edges);
  bool drop_orphans();
  bool ignores_too_much();

  std::deque<Node> nodes_;
  std::unordered_map<Part, Id, PartHash> live_;
  std::array<std::deque<Id>, static_cast<size_t>(Stage::kBytes) + 1> queues_;
  RangeIndex<Reading> readings_;
  Both<RangeIndex<Id>> claims_;
  // By page, and then by grain: the last part that compared something from there.
  Both<std::vector<std::vector<Reading>>> starts_;
  std::vector<Id> orphans_;
  std::vector<Id> no_longer_ignored_;
  std::vector<Id> dropped_;
  std::vector<Id> unequal_;
  std::unordered_set<Part, PartHash> earlier_targets_;
  Id current_ = kNone;
  std::vector<Edge> former_edges_;  // The current part's, but for those that it has again.
  uint32_t step_ = 0;
  bool is_whole_ = false;  // The last walk ended with every part equal.
};

}  // namespace tickrec::types
