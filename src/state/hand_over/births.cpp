#include "state/hand_over/births.hpp"

#include <unordered_map>

#include "base/error.hpp"
#include "state/hand_over/survey.hpp"
#include "state/types/elements.hpp"
#include "state/types/fingerprint.hpp"
#include "state/types/pools.hpp"

namespace tickrec::types {
namespace {

// A first value that one birth in ten does not get is missed in so many once in 30 times.
constexpr uint64_t kStepsWithBirths = 32;
// Of regions and values, over all steps. That is about a second's work.
constexpr uint64_t kMostLooks = 2'000'000;

// Here the builds have changed sides, since the world is the patch's.
constexpr Side kOurs = kOriginal;
const std::vector<Field> kNoFields;

// One value with new fields, which keeps its identity if its container moves it.
struct Life {
  uint64_t born = 0;
  uint64_t seen = 0;
  uint64_t old_numbers = 0;  // A hash of them, at its birth.
  bool is_young = true;      // Its other numbers have yet to change.
};

struct Evidence {
  FirstValue value;
  uint64_t steps_with_births = 0;
  uint64_t last_birth = 0;
  // In the step after a birth. If it always changes then, it was first seen already changed.
  bool has_stayed = false;
  bool has_changed = false;
  // With the first change to its slot. That may be the real birth, unless spare slots are blank.
  bool has_changed_with_slot = false;
  bool has_ever_changed = false;
  bool is_declared = false;  // Of the root, or of a described struct.
};

bool has_own_fields(const Match& match) {
  if (match.same_bytes || !match.is_compatible) return false;
  const Type& type = match.original();
  if (type.kind == Kind::kArray || type.kind == Kind::kOptional)
    return has_own_fields(*match.element);
  return (type.kind == Kind::kStruct && match.members.size() < type.fields.size()) ||
         std::ranges::any_of(match.members, [](const Match::Member& member) {
           return has_own_fields(*member.match);
         });
}

}  // namespace

class Births::Watcher {
 public:
  Watcher(const Program& original, const Program& patched, std::set<std::string> wanted)
      : builds_(patched, original), wanted_(std::move(wanted)) {}

  void look(BytesView bytes) {
    ++step_;
    world_.emplace(WorldView(builds_.program(kOurs), bytes));
    root_ = world_->root_type();
    const Census census = survey(builds_, *world_, {});
    looks_ += census.regions().size();
    identities_.clear();
    for (const Region& region : census.regions()) {
      if (region.match == nullptr || !has_own_fields(*region.match)) continue;
      try {
        for (uint64_t i = 0; i < region.count; ++i) {
          visit(*region.match, region.address + i * region.stride(), mix(identity_of(region), i),
                region.is_inferred);
        }
      } catch (const Error& error) {
        if (error.cause() != Cause::kDamaged) throw;  // It was never constructed.
      }
    }
    std::erase_if(lives_, [&](const auto& life) { return life.second.seen != step_; });
  }

  bool has_seen_enough() const {
    return looks_ > kMostLooks || std::ranges::all_of(wanted_, [&](const std::string& key) {
             const auto found = evidence_.find(key);
             return is_of_root(key) || (found != evidence_.end() &&
                                        (!found->second.value.unknown.empty() ||
                                         (found->second.steps_with_births >= kStepsWithBirths &&
                                          found->second.has_stayed)));
           });
  }

  FirstValues first_values() const {
    FirstValues values;
    for (const auto& [key, evidence] : evidence_) {
      if (evidence.steps_with_births == 0) continue;
      FirstValue& value = values[key] = evidence.value;
      value.may_vary =
          !evidence.is_declared && !(is_zeroes(value.bytes) && evidence.has_ever_changed);
      if (value.unknown.empty() && evidence.has_changed && !evidence.has_stayed)
        value.unknown = "the patch changes it from a value's very first step";
      if (value.unknown.empty() && evidence.has_changed_with_slot && !value.has_unused_zeros)
        value.unknown = "the patch may set it as a slot comes into use";
    }
    return values;
  }

 private:
  // The root is made once, and its new fields start afresh as a new global does.
  bool is_of_root(const std::string& key) const {
    return root_ != nullptr && key.starts_with(root_->name + "::") &&
           key.rfind("::") == root_->name.size();
  }

  // An element is known by its container and its key or index, and any other value by its address.
  uint64_t identity_of(const Region& region) {
    const Type* holder = region.holder != nullptr ? &region.holder->original() : nullptr;
    const bool moves = holder != nullptr && (holder->kind == Kind::kVector || region.is_inferred ||
                                             holder->kind == Kind::kFlatTable);
    if (!moves) return mix(region.address, reinterpret_cast<uintptr_t>(region.match));
    if (const auto known = identities_.find(&region); known != identities_.end())
      return known->second;
    uint64_t identity =
        mix(identity_of(*region.from), region.holder_address - region.from->address);
    if (holder->is_table()) {
      const bool is_of_pairs = &holder->key() != holder->element;
      const Match& key = is_of_pairs ? *region.match->members.front().match : *region.match;
      identity = mix(identity, fingerprint_of(*world_, key, kOurs, region.address));
    }
    return identities_[&region] = identity;
  }

  // A slot is there before the game puts it to use, and between uses.
  void visit(const Match& match, uint64_t address, uint64_t identity, bool is_slot) {
    const Type& type = match.original();
    if (type.kind == Kind::kArray || type.kind == Kind::kOptional) {
      const Elements elements = elements_of(*world_, type, address);
      for (uint64_t i = 0; i < elements.count; ++i) {
        if (type.is_pool &&
            state_of_slot(*world_, type, address, elements.address(i)) != Slot::kValue) {
          note_spare_slot(*match.element);
        } else {
          visit(*match.element, elements.address(i), mix(identity, i),
                is_slot || type.kind == Kind::kArray);
        }
      }
      return;
    }
    if (type.kind == Kind::kUnion) return;
    if (type.kind == Kind::kStruct && match.members.size() < type.fields.size())
      watch(match, address, identity, is_slot);
    const Field* held =
        type.kind == Kind::kVariant ? alternative_of(*world_, type, address) : nullptr;
    for (const auto& [fields, member, is_renamed] : match.members) {
      if ((type.kind == Kind::kStruct || fields[kOurs] == held) && has_own_fields(*member))
        visit(*member, address + fields[kOurs]->offset,
              mix(identity, reinterpret_cast<uintptr_t>(fields[kOurs])), is_slot);
    }
  }

  void watch(const Match& match, uint64_t address, uint64_t identity, bool is_slot) {
    ++looks_;
    const auto for_each_new_field = [&](const auto& act) {
      for (const auto& [field, evidence] : new_fields_of(match))
        act(*evidence, *field->type, address + field->offset);
    };
    if (is_slot && !lives_.contains(identity) &&
        is_blank(match.original(), world_->bytes(address, match.size(kOurs)).data())) {
      return note_spare_slot(match);
    }
    const auto [known, is_born] = lives_.try_emplace(identity, Life{.born = step_});
    Life& life = known->second;
    life.seen = step_;
    const uint64_t old_numbers = is_slot && life.is_young ? hash_of_numbers(match, address) : 0;
    if (is_born) life.old_numbers = old_numbers;
    for_each_new_field([&](Evidence& evidence, const Type& type, uint64_t at) {
      const std::optional<Bytes> copy = portable_copy(*world_, type, at);
      if (is_born) return note_birth(evidence, copy);
      const bool is_same = copy == evidence.value.bytes;
      if (!is_same) evidence.has_ever_changed = true;
      if (step_ == life.born + 1) (is_same ? evidence.has_stayed : evidence.has_changed) = true;
      if (is_slot && life.is_young && !is_same) evidence.has_changed_with_slot = true;
    });
    life.is_young = life.is_young && old_numbers == life.old_numbers;
  }

  void note_spare_slot(const Match& match) {
    for (const auto& [field, evidence] : new_fields_of(match))
      evidence->value.has_unused_zeros = true;
  }

  void note_birth(Evidence& evidence, const std::optional<Bytes>& copy) const {
    if (evidence.steps_with_births == 0 && copy) evidence.value.bytes = *copy;
    if (std::exchange(evidence.last_birth, step_) != step_) ++evidence.steps_with_births;
    if (!copy) {
      evidence.value.unknown = "the patch starts it with something on the heap";
    } else if (*copy != evidence.value.bytes) {
      evidence.value.unknown = "the patch does not always start it with the same value";
    }
  }

  uint64_t hash_of_numbers(const Match& match, uint64_t address) const {
    uint64_t hash = 0;
    for (const auto& [fields, member, is_renamed] : match.members) {
      const uint64_t at = address + fields[kOurs]->offset;
      if (member->original().kind == Kind::kStruct) {
        hash = mix(hash, hash_of_numbers(*member, at));
      } else if (member->is_plain) {
        hash = mix(hash, std::hash<BytesView>()(world_->bytes(at, member->size(kOurs))));
      }
    }
    return hash;
  }

  using NewFields = std::vector<std::pair<const Field*, Evidence*>>;
  const NewFields& new_fields_of(const Match& match) {
    const auto [known, is_new] = new_fields_.try_emplace(&match);
    for (const Field& field : is_new ? match.original().fields : kNoFields) {
      if (!match.is_new(field, kOurs)) continue;
      Evidence& evidence = evidence_[key_of_field(match.original(), field)];
      evidence.is_declared = &match.original() == root_ || match.original().construct != 0;
      known->second.emplace_back(&field, &evidence);
    }
    return known->second;
  }

  BuildPair builds_;
  const std::set<std::string> wanted_;
  std::optional<TypedWorld> world_;
  const Type* root_ = nullptr;
  uint64_t step_ = 0;  // Counted from 1.
  uint64_t looks_ = 0;
  std::map<std::string, Evidence> evidence_;
  std::unordered_map<const Match*, NewFields> new_fields_;
  std::unordered_map<const Region*, uint64_t> identities_;
  std::unordered_map<uint64_t, Life> lives_;
};

Births::Births(const Program& original, const Program& patched, std::set<std::string> wanted)
    : watcher_(std::make_unique<Watcher>(original, patched, std::move(wanted))) {}
Births::~Births() = default;

void Births::look(BytesView world) { watcher_->look(world); }
bool Births::has_seen_enough() const { return watcher_->has_seen_enough(); }
FirstValues Births::first_values() const { return watcher_->first_values(); }

}  // namespace tickrec::types
