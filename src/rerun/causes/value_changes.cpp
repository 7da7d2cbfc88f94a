#include "rerun/causes/value_changes.hpp"

#include <algorithm>
#include <deque>
#include <set>

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/causes/path_pattern.hpp"
#include "state/types/address_namer.hpp"
#include "state/types/heap_blocks.hpp"
#include "state/types/path.hpp"
#include "state/types/range_index.hpp"

namespace tickrec::rerun {
namespace {

using types::Kind;
using types::Value;
using Form = Value::Form;

constexpr uint64_t kValuesInALine = 16;

// A path shares its start with that of its holder, since a linked list's are as long as the list.
class Path {
 public:
  Path() = default;
  // `holder` must outlive it, and may be null. `label` has its own dot or brackets.
  Path(const Path* holder, std::string label)
      : holder_(holder),
        length_(holder != nullptr ? holder->length_ + 1 : 1),
        head_(length_ > kLabelsAtEachEnd + 1 ? holder->head_ : holder),
        label_(std::move(label)) {}

  // A very long one keeps its start and its end, and says how many parts lie between.
  std::string text() const {
    if (length_ <= kMostLabels) return types::finish_path(last_labels(length_));
    return types::finish_path(fmt::format("{}.({} more){}", head_->last_labels(kLabelsAtEachEnd),
                                          length_ - 2 * kLabelsAtEachEnd,
                                          last_labels(kLabelsAtEachEnd)));
  }

 private:
  static constexpr uint64_t kMostLabels = 200, kLabelsAtEachEnd = 12;

  std::string last_labels(uint64_t count) const {
    return (count > 1 ? holder_->last_labels(count - 1) : "") + label_;
  }

  const Path* holder_ = nullptr;
  uint64_t length_ = 1;
  const Path* head_ = nullptr;  // Its first kLabelsAtEachEnd parts, if it has more.
  std::string label_;
};

struct Pair {
  Path path;
  std::optional<Value> before, after;
};

// By name, in the order in which they first come.
std::vector<Pair> paired(const Path* holder, const std::vector<Value::Named>& before,
                         const std::vector<Value::Named>& after) {
  const auto path_of = [holder](const std::string& name) {
    return Path(holder, holder == nullptr || name.starts_with('[') ? name : "." + name);
  };
  std::vector<Pair> pairs;
  std::multimap<std::string_view, size_t> unpaired;
  for (const auto& [name, value] : before) {
    unpaired.emplace(name, pairs.size());
    pairs.push_back({path_of(name), value});
  }
  for (const auto& [name, value] : after) {
    if (const auto [match, end] = unpaired.equal_range(name); match != end) {
      pairs[unpaired.extract(match).mapped()].after = value;
    } else {
      pairs.push_back({path_of(name), {}, value});
    }
  }
  return pairs;
}

// It keeps its own stack, since a linked list may be of any length.
class Differ {
 public:
  Differ(const types::WorldView& before, const types::WorldView& after, uint64_t most_listed)
      : before_(before), after_(after), most_listed_(most_listed), blocks_(before) {}

  ValueChanges run(std::vector<Pair> starts, bool is_whole) {
    std::ranges::reverse(left_ = std::move(starts));
    while (!left_.empty() || !tables_.empty() || !detours_.empty()) {
      if (left_.empty() && tables_.empty()) {
        left_.push_back(std::move(detours_.front()));
        detours_.pop_front();
        is_on_detours_ = true;
      }
      const bool is_tables_turn = left_.empty();
      Pair pair = std::move(is_tables_turn ? tables_.front() : left_.back());
      is_tables_turn ? tables_.pop_front() : left_.pop_back();
      if (!is_tables_turn && pair.after && pair.after->form() == Form::kTable) {
        tables_.push_back(std::move(pair));
        continue;
      }
      const auto older = std::ssize(left_);
      try {
        compare(pair);
      } catch (const Error& error) {
        if (error.cause() != Cause::kDamaged) throw;
        fail(Cause::kDamaged, "{} cannot be read ({}); give a path that leaves it out",
             printable(pair.path.text()), error.what());
      }
      std::reverse(left_.begin() + older, left_.end());
    }
    compare_unwalked();
    if (is_whole && before_.program().definition().owns_its_memory) compare_saved_bytes();
    return std::move(found_);
  }

 private:
  // What a game that owns its memory saves after its typed struct, or with none.
  void compare_saved_bytes() {
    const Value root = Value::root(before_);
    const uint64_t typed = root.address() == before_.header().heap_begin ? root.type().size : 0;
    const auto saved = [](const types::WorldView& world) {
      return world.bytes(world.header().heap_begin, world.header().saved_bytes);
    };
    report_bytes("(saved state)", typed, saved(before_), saved(after_));
  }

  void compare_untyped(const Path& path, uint64_t target) {
    const std::optional<types::Block> block =
        before_.has(target) ? blocks_.at(target) : std::nullopt;
    if (!block || !after_.has(target, block->size)) return;
    const BytesView before = before_.bytes(target, block->size),
                    after = after_.bytes(target, block->size);
    if (before == after || is_examined(target) || namer().is_typed(target)) return;
    note_examined(target, block->size);
    report_bytes(path.text(), 0, before, after);
  }

  // Whatever else the compared values lead to, such as the rest of a subclass, or what a std::any
  // holds. No path names it, so it is compared as bytes.
  void compare_unwalked() {
    constexpr uint64_t kWord = sizeof(uint64_t);
    types::HeapBlocks later_blocks(after_);
    for (const types::Held& held : namer().all_held()) {
      if (held.size == 0 || !is_examined(held.holder) || !after_.has(held.holder, kWord)) continue;
      const auto block = blocks_.target_of(held.address),
                 later = later_blocks.target_of(held.address);
      if (!block || !later || block->payload != later->payload || block->size != later->size ||
          (held.is_pointed_to && before_.read(held.holder) != after_.read(held.holder)))
        continue;
      const BytesView before = before_.bytes(held.address, held.size),
                      after = after_.bytes(held.address, held.size);
      for (auto at = before.begin();;) {
        at = std::mismatch(at, before.end(), after.begin() + (at - before.begin())).first;
        if (at == before.end()) break;
        const uint64_t first = at - before.begin();
        uint64_t end = first + 1;
        if (!is_examined(held.address + first)) {
          end = std::min(held.size, first - first % kWord + kWord);
          report_words(held.address + first, before.substr(first, end - first),
                       after.substr(first, end - first));
        }
        at = before.begin() + end;
      }
      note_examined(held.address, held.size);
    }
  }

  void report_words(uint64_t address, BytesView before, BytesView after) {
    if (++found_.count > most_listed_) return;
    found_.first.push_back(
        {namer().locate(address).name, "bytes " + to_hex(before), "bytes " + to_hex(after)});
  }

  const types::AddressNamer& namer() { return namer_ ? *namer_ : namer_.emplace(before_); }

  bool is_examined(uint64_t address, uint64_t size = 1) const {
    const auto is_any = [](bool) { return true; };
    return examined_.any_of(address, 1, is_any) && examined_.any_of(address + size - 1, 1, is_any);
  }

  void note_examined(uint64_t address, uint64_t size) {
    if (size > 0 && before_.has(address, size) && !is_examined(address, size))
      examined_.add(address, size, true, [](bool) { return true; });
  }

  void report_bytes(std::string_view name, uint64_t first, BytesView before, BytesView after) {
    constexpr uint64_t kBytesInALine = 8;
    for (uint64_t at = first; at < std::max(before.size(), after.size()); at += kBytesInALine) {
      const auto part = [&](BytesView all) {
        return all.substr(std::min(at, all.size()), kBytesInALine);
      };
      const auto text = [&](BytesView all) {
        return part(all).empty() ? "(absent)" : "bytes " + to_hex(part(all));
      };
      if (part(before) != part(after) && ++found_.count <= most_listed_)
        found_.first.push_back({fmt::format("{}+{}", name, at), text(before), text(after)});
    }
  }

  void compare(const Pair& pair) {
    if (pair.before && pair.before->type().kind != Kind::kLuaState)
      note_examined(pair.before->address(), pair.before->type().size);
    if (!pair.before || !pair.after || pair.before->form() != pair.after->form())
      return report(pair);
    const Value &before = *pair.before, &after = *pair.after;
    if (before.form() != Form::kList && &before.type() != &after.type()) return report(pair);
    if (before.type().kind == Kind::kLuaState) add_hidden_parts(pair.path, before, after);
    if (before.form() == Form::kScalar) {
      if (differ(before, after)) {
        report(pair);
      } else if (before.type().is_pointer()) {
        compare_untyped(pair.path, types::pointer_at(before_, before.type(), before.address()));
      } else if (before.type().is_number() && before.type().size == sizeof(uint64_t) &&
                 before_.has(before.address(), sizeof(uint64_t))) {
        compare_untyped(pair.path, before_.read(before.address()));
      }
    } else if (before.form() == Form::kPointer) {
      if (differ(before, after)) report(pair);
      add_targets(pair.path, before, after);
    } else if (before.type().kind == Kind::kUnion) {
      if (!have_same_bytes(before.address(), after.address(), before.type())) report(pair);
    } else if (seen_.emplace(before.address(), after.address(), &before.type()).second) {
      before.form() == Form::kList ? add_elements(pair.path, before, after)
                                   : add_fields(pair.path, before, after);
    }
  }

  bool differ(const Value& before, const Value& after) const {
    if (!before.type().is_pointer()) return before.digest() != after.digest();
    const uint64_t from = types::pointer_at(before_, before.type(), before.address());
    const uint64_t to = types::pointer_at(after_, after.type(), after.address());
    if (!before.is_text() && !after.is_text()) return from != to;
    // A text may have been copied, but a cursor in a buffer has moved whatever follows it.
    const bool is_cursor = after_.has(to) && !types::HeapBlocks(after_).at(to);
    return before.digest() != after.digest() || (from != to && is_cursor);
  }

  // A pointer that is not the first way to its target is followed too, unless it has moved.
  void add_targets(const Path& path, const Value& before, const Value& after) {
    if (!seen_.emplace(before.address(), after.address(), &before.type()).second) return;
    if (before.leads_first() && after.leads_first()) {
      left_.push_back({path, before.target(), after.target()});
    } else if (!differ(before, after)) {
      detours_.push_back({path, before.target(), after.target()});
    }
  }

  void add_hidden_parts(const Path& path, const Value& before, const Value& after) {
    std::vector<Pair> pairs = paired(kept(path), before.hidden_parts(), after.hidden_parts());
    if (pairs.empty() || !seen_.emplace(before.address(), after.address(), nullptr).second) return;
    std::ranges::move(pairs, std::back_inserter(detours_));
  }

  void add_fields(const Path& path, const Value& before, const Value& after) {
    for (Pair& pair : paired(kept(path), before.fields(), after.fields()))
      left_.push_back(std::move(pair));
  }

  const Path* kept(const Path& path) { return &holders_.emplace_back(path); }

  void add_elements(const Path& path, const Value& before, const Value& after) {
    const types::Type* const element = before.type().element;
    const bool can_skip =
        before.type().kind != Kind::kBits && element == after.type().element && is_flat(*element);
    const types::Elements old_ones = types::elements_of(before_, before.type(), before.address());
    const types::Elements new_ones = types::elements_of(after_, after.type(), after.address());
    if (can_skip && old_ones.scattered.empty())
      note_examined(old_ones.first, old_ones.count * element->size);
    const Path* const holder = kept(path);
    for (uint64_t i = 0; i < std::max(old_ones.count, new_ones.count); ++i) {
      if (can_skip && i < std::min(old_ones.count, new_ones.count) &&
          have_same_bytes(old_ones.address(i), new_ones.address(i), *element))
        continue;
      left_.push_back({{holder, fmt::format("[{}]", i)}, before.element(i), after.element(i)});
    }
  }

  bool have_same_bytes(uint64_t before, uint64_t after, const types::Type& type) const {
    return before_.bytes(before, type.size) == after_.bytes(after, type.size);
  }

  // Whether its own bytes are all that there is to it.
  static bool is_flat(const types::Type& type) {
    if (type.kind == Kind::kArray) return is_flat(*type.element);
    if (type.kind == Kind::kStruct)
      return std::ranges::all_of(type.fields,
                                 [](const auto& field) { return is_flat(*field.type); });
    return type.is_number() || type.kind == Kind::kText || type.kind == Kind::kOpaque ||
           type.kind == Kind::kUnion;
  }

  void report(const Pair& pair) {
    // A pointer may lead to a number that has been listed. A bit and a Lua value have no address.
    if (pair.before && pair.after && pair.before->type().kind != Kind::kLuaState &&
        !listed_.emplace(pair.before->address(), pair.after->address(), &pair.before->type())
             .second &&
        is_on_detours_)
      return;
    const auto text = [](const std::optional<Value>& value) {
      return value ? value->text(kValuesInALine) : "(absent)";
    };
    if (++found_.count <= most_listed_)
      found_.first.push_back({pair.path.text(), text(pair.before), text(pair.after)});
  }

  const types::WorldView &before_, &after_;
  const uint64_t most_listed_;
  types::HeapBlocks blocks_;  // Of `before_`, as is the next.
  std::optional<types::AddressNamer> namer_;
  types::RangeIndex<bool> examined_;  // Of `before_`.
  std::deque<Path> holders_;
  std::vector<Pair> left_;
  std::deque<Pair> tables_;  // Lua's wait in line, so that each gets its shortest path.
  std::set<std::tuple<uint64_t, uint64_t, const types::Type*>> seen_, listed_;
  std::deque<Pair> detours_;  // These come last, so that a value gets its usual path if it has one.
  bool is_on_detours_ = false;
  ValueChanges found_;
};

}  // namespace

ValueChanges changes_between(const types::WorldView& before, const types::WorldView& after,
                             std::string_view path, uint64_t most_listed) {
  std::vector<Pair> starts = paired(nullptr, values_at(before, path), values_at(after, path));
  if (starts.empty() && !is_pattern(path))
    fail(Cause::kNotFound, "at neither step is there a {}", printable(path));
  return Differ(before, after, most_listed).run(std::move(starts), path.empty());
}

}  // namespace tickrec::rerun
