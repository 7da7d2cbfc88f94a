#include "state/types/census.hpp"

#include "base/error.hpp"
#include "state/types/address_search.hpp"
#include "state/types/elements.hpp"
#include "state/types/path.hpp"
#include "state/types/pools.hpp"

namespace tickrec::types {
namespace {

// A long list's paths keep only their end.
constexpr int kMostHolders = 32;

std::string plus(uint64_t offset) { return offset == 0 ? "" : fmt::format("+{}", offset); }

bool has_storage(const Match& match) {
  return match.original().is_storage() ||
         (match.element != nullptr && has_storage(*match.element)) ||
         std::ranges::any_of(
             match.members, [](const Match::Member& member) { return has_storage(*member.match); });
}

bool is_untyped(const Match* target) {
  return target == nullptr || target->original().kind >= Kind::kCode || target->is_of_bytes() ||
         target->size(kOriginal) == 0;
}

// How much a leaf says of its bytes.
int rank_of(const Census::Leaf& leaf) {
  if (leaf.region == nullptr) return 0;
  if (leaf.region->match == nullptr) return 1;
  if (leaf.match != nullptr && leaf.match->original().is_storage()) return 2;
  return leaf.region->is_inferred ? 3 : 4;
}

}  // namespace

const Type Census::kVoid;

uint64_t Region::header_bytes() const {
  return holder != nullptr && holder->original().has_nodes() ? node_header_bytes(holder->original())
                                                             : 0;
}

Census::Census(TypedWorld& world, const std::vector<Start>& starts, Matcher matcher)
    : world_(world), matcher_(std::move(matcher)) {
  const Region* root = nullptr;
  for (const auto& [match, address, global, is_local] : starts) {
    if (match != nullptr) {
      const size_t index = regions_.size();
      add({.match = match, .address = address, .global = global});
      if (global == nullptr && !is_local && index < regions_.size()) root = &regions_[index];
    } else if (const std::optional<Block> block = world_.blocks().at(address)) {
      add({.address = address, .count = block->size, .capacity = block->size});
    }
  }
  const std::optional<Block> block =
      root != nullptr && !world_.program().definition().owns_its_memory
          ? world_.blocks().at(root->address)
          : std::nullopt;
  const bool may_hold_more = block && root->end() <= block->end() && !add_array_of(*root, *block);
  drain();
  // Last, since a pointer to the rest may say more of it.
  if (may_hold_more && world_.holds_several(*block, root->match->original()) &&
      untyped_blocks_.insert(block->payload).second)
    add({.address = block->payload, .count = block->size, .capacity = block->size});
}

// The flexible array that ends the root. False if there is none, or it cannot stay where it is.
bool Census::add_array_of(const Region& root, const Block& block) {
  const Match& match = *root.match;
  const Field* field = flexible_array_of(match.original());
  if (field == nullptr || match.members.empty()) return false;
  const auto& [fields, array, is_renamed] = match.members.back();
  const auto is_after_root = [&](Side side) {
    return match.members.back().fields[side]->offset == match.size(side);
  };
  if (fields[kOriginal] != field ||
      (!match.same_bytes && (match.must_move || !std::ranges::all_of(kSides, is_after_root))))
    return false;
  Region elements{.address = root.address + field->offset,
                  .from = &root,
                  .holder = array,
                  .holder_address = root.address + field->offset};
  if (!is_untyped(array->element)) {
    elements.match = array->element;
    elements.first_index = 0;
    elements.is_inferred = true;
  }
  elements.count = elements.capacity = (block.end() - elements.address) / elements.stride();
  if (elements.count > 0) add(elements);
  return true;
}

void Census::add(Region region) {
  if (!world_.has(region.address, region.end() - region.address) || region.stride() == 0) return;
  // Only containers that form a cycle could make more.
  if (regions_.size() > world_.world().size() / sizeof(uint64_t)) return;
  region.is_in_lua = region.is_in_lua ||
                     (region.from != nullptr && region.from->is_in_lua && region.match == nullptr);
  region.depth = region.from != nullptr ? region.from->depth + 1 : 0;
  const Region& added = regions_.emplace_back(region);
  const uint64_t begin = added.address - added.header_bytes();
  index_.add(begin, added.end() - begin, &added, [](const Region*) { return true; });
}

void Census::drain() {
  for (;;) {
    for (; visited_ < regions_.size(); ++visited_) {
      const Region& region = regions_[visited_];
      if (region.match != nullptr) {
        visit_each(region, *region.match, region.address, region.count);
      } else if (follows_untyped_) {
        scan(region, region.address, region.count);
      }
    }
    const auto queue =
        std::ranges::find_if(pointers_, [](const auto& waiting) { return !waiting.empty(); });
    if (queue == pointers_.end()) return;
    const Pointer pointer = queue->front();
    queue->pop_front();
    follow(pointer);
  }
}

void Census::follow_untyped() {
  if (std::exchange(follows_untyped_, true)) return;
  for (const Leaf& leaf : storage_) scan(*leaf.region, leaf.address, leaf.match->size(kOriginal));
  for (const Region& region : regions_) {
    if (region.match == nullptr) scan(region, region.address, region.count);
  }
  drain();
}

void Census::scan(const Region& region, uint64_t address, uint64_t size) {
  for_each_possible_address(world_.bytes(address, size), [&](size_t offset) {
    if ((address + offset) % 8 == 0 && offset + 8 <= size)
      pointers_.back().push_back({&region, nullptr, address + offset});
  });
}

void Census::visit_each(const Region& region, const Match& match, uint64_t first, uint64_t count) {
  if (match.is_plain && !has_storage(match)) return;
  for (uint64_t i = 0; i < count; ++i) visit(region, match, first + i * match.size(kOriginal));
}

void Census::visit(const Region& region, const Match& match, uint64_t address) {
  const Type& type = match.original();
  if (type.is_number() || type.size == 0 || !match.is_compatible) return;
  if (type.is_storage()) {
    if (type.size < sizeof(uint64_t)) return;
    storage_.push_back({&region, &match, address});
    if (follows_untyped_) scan(region, address, type.size);
  } else if (type.is_pointer()) {
    add_shared_object({&region, &match, address});
    const uint64_t target = pointer_at(world_, type, address);
    if (target != 0 && match.has_retyped_element)
      retyped_pointers_.push_back({&region, &match, address});
    if (!world_.has(target)) return;
    const bool says_little = is_untyped(match.element) || type.element->is_number();
    pointers_[type.is_smart_pointer()      ? 0
              : says_little                ? 3
              : world_.blocks().at(target) ? 1
                                           : 2]
        .push_back({&region, &match, address});
  } else if (type.kind == Kind::kStruct || type.kind == Kind::kVariant) {
    const Field* held =
        type.kind == Kind::kVariant ? alternative_of(world_, type, address) : nullptr;
    for (const auto& [fields, member, is_renamed] : match.members) {
      if (type.kind == Kind::kStruct || fields[kOriginal] == held)
        visit(region, *member, address + fields[kOriginal]->offset);
    }
  } else if (type.kind == Kind::kFunction) {
    const std::optional<Run> held = world_.callable_in(address);
    const Match* callable =
        held ? matcher_(*held->type, world_.read(address + kInvokerOffset)) : nullptr;
    if (callable != nullptr)
      add({.match = callable,
           .address = held->address,
           .from = &region,
           .holder = &match,
           .holder_address = address});
  } else if (type.kind == Kind::kMemberPointer) {
    member_pointers_.push_back({&region, &match, address});
  } else if (type.is_pool) {
    visit_pool(region, match, address);
  } else if (type.kind != Kind::kBits) {
    visit_container(region, match, address);
  }
}

void Census::visit_pool(const Region& region, const Match& match, uint64_t address) {
  const Match& value = *match.element;
  pools_.emplace(address, &match);
  for (uint64_t at = address; at < address + match.size(kOriginal); at += value.size(kOriginal)) {
    const Slot slot = state_of_slot(world_, match.original(), address, at);
    if (slot == Slot::kValue) visit(region, value, at);
    if (slot == Slot::kOther) strays_.push_back({&region, &value, at});
  }
}

void Census::visit_container(const Region& region, const Match& match, uint64_t address) {
  Elements elements;
  try {
    elements = elements_of(world_, match.original(), address);
  } catch (const Error&) {
    return;
  }
  const Kind kind = match.original().kind;
  if (kind == Kind::kArray || kind == Kind::kOptional)
    return visit_each(region, *match.element, address, elements.count);
  Region part{.match = match.element,
              .address = elements.first,
              .count = elements.count,
              .capacity = elements.capacity,
              .from = &region,
              .holder = &match,
              .holder_address = address,
              .first_index = 0};
  if (kind == Kind::kDeque || kind == Kind::kFlatTable)
    packed_containers_.push_back({&region, &match, address});
  if (kind == Kind::kSpan || kind == Kind::kStringView) {
    if (elements.count == 0) return;
    pointers_[2].push_back({&region, &match, address});
    if (match.has_retyped_element) retyped_pointers_.push_back({&region, &match, address});
    return;
  }
  if (kind == Kind::kString) {
    if (elements.first - address >= match.size(kOriginal))
      texts_.emplace(elements.first, Leaf{&region, &match, address});
    return;
  }
  if (elements.capacity > 0) {
    add(part);
    if (match.element->original().is_byte() && follows_untyped_)
      scan(region, elements.first, elements.count);
  }
  part.count = part.capacity = 1;
  for (const uint64_t element : elements.scattered) {
    part.address = element;
    add(part);
    ++*part.first_index;
  }
  if (kind != Kind::kDeque || !match.element->is_rebuilt_in_place()) return;
  for (const auto& [first, slots] : spare_slots_of(world_, match.original(), address)) {
    part.address = first;
    part.count = 0;
    part.capacity = slots;
    if (slots > 0) add(part);
  }
}

void Census::add_shared_object(const Pointer& pointer) {
  const std::optional<Run> object =
      world_.shared_object(pointer.match->original(), pointer.address);
  const Match* match = object ? matcher_(*object->type, 0) : nullptr;
  if (match == nullptr || index_.any_of(object->address, 1, [&](const Region* region) {
        return region->match == match;
      }))
    return;
  add({.match = match,
       .address = object->address,
       .from = pointer.region,
       .holder = pointer.match,
       .holder_address = pointer.address});
}

// Whether the block is right as it is, even if it holds this subclass: the patch only moves members
// of that about, and all those are zeros.
bool Census::is_same_as_either(const Match& subclass, const Region& base) {
  const Block block = *world_.blocks().at(base.address);
  const uint64_t end = end_of_fields(base.match->original());
  const auto is_kept = [&](const Match::Member& member) {
    const auto& [ours, theirs] = member.fields;
    return member.match->same_bytes && !member.is_renamed &&
           (ours->offset == theirs->offset || std::min(ours->offset, theirs->offset) >= end);
  };
  ends_of_bases_[block.payload] = base.address + end;
  return !subclass.has_new_fields && !subclass.patched().is_partial &&
         subclass.size(kPatched) <= block.size &&
         subclass.patched().alignment <= alignof(std::max_align_t) &&
         std::ranges::all_of(subclass.members, is_kept) &&
         is_zeroes(world_.bytes(base.address + end, block.size - end));
}

// No byte need show that it is one: the subclass's members may be zeros, or lie in its padding.
bool Census::may_be_changed_subclass(const Region& value) {
  return value.match != nullptr &&
         std::ranges::any_of(world_.possible_subclasses(value.match->original(), value.address),
                             [&](const Type* subclass) {
                               const Match* match = matcher_(*subclass, 0);
                               return match != nullptr && !match->same_bytes &&
                                      value.match->same_bytes && !is_same_as_either(*match, value);
                             });
}

void Census::follow(const Pointer& pointer) {
  Region target{.from = pointer.region, .holder = pointer.match, .holder_address = pointer.address};
  const Type* holder = pointer.match != nullptr ? &pointer.match->original() : nullptr;
  const bool is_view = holder != nullptr && !holder->is_pointer();
  const Elements viewed = is_view ? elements_of(world_, *holder, pointer.address) : Elements();
  target.address = is_view ? viewed.first : world_.read(pointer.address);
  if (!world_.has(target.address)) return;
  if (const auto next = ends_of_bases_.upper_bound(target.address);
      next != ends_of_bases_.begin()) {
    const auto& [payload, end] = *std::prev(next);
    const Block block = *world_.blocks().at(payload);
    if (target.address >= end && target.address < block.end())
      return add_untyped_block(block, pointer);
  }
  const Match* declared = pointer.match != nullptr ? pointer.match->element : nullptr;
  target.match = is_untyped(declared) ? nullptr : declared;
  bool is_whole = holder != nullptr && holder->kind != Kind::kPointer;
  if (const std::optional<Run> object = declared == nullptr || declared->original().is_polymorphic
                                            ? world_.object_at(target.address)
                                            : std::nullopt) {
    target.match = matcher_(*object->type, 0);
    target.address = object->address;
    is_whole = true;
  }

  const Leaf known = leaf_at(target.address);
  if (known.region != nullptr && (target.match == nullptr || rank_of(known) == 4)) return;
  bool is_known = false;
  index_.for_each(target.address, 1, [&](const Region* region) {
    if (region->match == nullptr || target.address < region->address) return;
    const auto place = region->match->place_of(
        (target.address - region->address) % region->stride(), &target.match->original());
    is_known = is_known || (place && place->is_wanted);
  });
  const std::optional<Block> block = world_.blocks().target_of(target.address);
  const bool is_in_storage = rank_of(known) >= 2;
  if (is_known || (!block && !is_in_storage) || (block && texts_.contains(block->payload))) return;

  if (target.match != nullptr && is_view) {
    target.count = target.capacity = viewed.count;
    target.first_index = 0;
  }
  const bool may_be_more = may_be_changed_subclass(target);
  const bool may_fill_block = target.match != nullptr && !is_in_storage;
  const std::optional<Run> run =
      may_fill_block && (!is_whole || is_view)
          ? world_.contents_of(*block, target.match->original(), target.address)
          : std::nullopt;
  const Match* element = !run                                     ? nullptr
                         : run->type == &target.match->original() ? target.match
                                                                  : matcher_(*run->type, 0);
  if (element != nullptr && !(may_be_more && element == target.match)) {
    const bool is_array = world_.holds_several(*block, *run->type) ||
                          (run->address != target.address && element == target.match);
    target.is_inferred = is_array;
    if (is_array) target.first_index = 0;
    target.match = element;
    target.address = run->address;
    target.count = is_array ? run->count : 1;
    // A short array of numbers that are all still zeros must keep its room if they are widened.
    target.capacity = is_array || run->type->is_number() ? run->count : 1;
    return add(target);
  }
  if (target.match != nullptr) add(target);
  if (is_in_storage) return;
  if (target.match != nullptr && is_whole && !may_be_more &&
      block->size <= target.end() - target.address + 2 * Block::kMostSpareBytes)
    return;
  add_untyped_block(*block, pointer);
}

void Census::add_untyped_block(const Block& block, const Pointer& pointer) {
  if (!untyped_blocks_.insert(block.payload).second) return;
  const Match* declared = pointer.match != nullptr ? pointer.match->element : nullptr;
  add({.address = block.payload,
       .count = block.size,
       .capacity = block.size,
       .from = pointer.region,
       .holder = pointer.match,
       .holder_address = pointer.address,
       .is_in_lua = declared != nullptr && declared->original().kind == Kind::kLuaState});
}

Census::Leaf Census::descend(const Region& region, uint64_t address, const Type* target,
                             std::string* path) const {
  const uint64_t index = (address - region.address) / region.stride();
  if (region.match == nullptr || address < region.address || index >= region.count)
    return {&region, nullptr, region.address};
  if (path != nullptr && region.first_index)
    append(*path, {.index = static_cast<int64_t>(*region.first_index + index)});
  Leaf leaf{&region, region.match, region.address + index * region.stride()};
  for (;;) {
    const Type& type = leaf.match->original();
    const uint64_t offset = address - leaf.address;
    if (offset == 0 && target != nullptr && (target == &kVoid || is_same_type(type, *target)))
      return leaf;
    if (!leaf.match->is_compatible || type.is_storage()) return leaf;
    if (type.kind == Kind::kArray || type.kind == Kind::kOptional) {
      const uint64_t element = offset / type.element->size;
      if (type.kind == Kind::kOptional && element > 0) return leaf;
      if (type.kind == Kind::kOptional && elements_of(world_, type, leaf.address).count == 0)
        return {&region, nullptr, leaf.address};
      if (path != nullptr && type.kind == Kind::kArray)
        append(*path, {.index = static_cast<int64_t>(element)});
      leaf = {&region, leaf.match->element, leaf.address + element * type.element->size};
      continue;
    }
    if (type.kind != Kind::kStruct && type.kind != Kind::kVariant) return leaf;
    const Field* held =
        type.kind == Kind::kVariant ? alternative_of(world_, type, leaf.address) : nullptr;
    const auto member = std::ranges::find_if(leaf.match->members, [&](const Match::Member& one) {
      return offset - one.fields[kOriginal]->offset < one.match->size(kOriginal) &&
             (type.kind == Kind::kStruct || one.fields[kOriginal] == held);
    });
    if (member == leaf.match->members.end())
      return {&region, type.is_partial ? leaf.match : nullptr, leaf.address};
    if (path != nullptr && held == nullptr && !member->fields[kOriginal]->name.empty())
      append(*path, {member->fields[kOriginal]->name});
    leaf = {&region, member->match, leaf.address + member->fields[kOriginal]->offset};
  }
}

bool Census::has_any_of(uint64_t address, uint64_t size) const {
  return index_.any_of(address, size, [](const Region*) { return true; });
}

Census::Leaf Census::leaf_at(uint64_t address) const {
  Leaf best;
  index_.for_each(address, 1, [&](const Region* region) {
    const Leaf leaf = descend(*region, address, nullptr, nullptr);
    // What a std::function holds in itself is found after it.
    const bool is_inner = best.match != nullptr && best.match->original().kind == Kind::kFunction;
    if (rank_of(leaf) > rank_of(best) || is_inner) best = leaf;
  });
  if (best.region != nullptr) return best;
  const auto next = texts_.upper_bound(address);
  if (next == texts_.begin()) return best;
  const auto& [first, string] = *std::prev(next);
  const std::optional<Block> block = world_.blocks().at(first);
  return block && address < block->end() ? string : best;
}

const Match* Census::slot_at(uint64_t address) const {
  if (const auto next = pools_.upper_bound(address); next != pools_.begin()) {
    const auto& [first, pool] = *std::prev(next);
    if (address - first < pool->size(kOriginal))
      return (address - first) % pool->element->size(kOriginal) == 0 ? pool->element : nullptr;
  }
  const Region* region = leaf_at(address).region;
  const bool is_slot = region != nullptr && region->is_inferred &&
                       region->match->original().kind == Kind::kStruct &&
                       (address - region->address) % region->stride() == 0;
  return is_slot ? region->match : nullptr;
}

std::string Census::path_to(const Region& region, uint64_t address, const Type* target) const {
  std::vector<const Region*> route{&region};
  while (route.back()->from != nullptr && route.size() < kMostHolders)
    route.push_back(route.back()->from);
  std::string path = route.back()->global != nullptr ? path_name(*route.back()->global)
                     : route.back()->from != nullptr ? "..."
                                                     : "";
  for (size_t i = route.size() - 1; i > 0; --i) {
    const Region& held = *route[i - 1];
    if (route[i]->match != nullptr) {
      descend(*route[i], held.holder_address,
              held.holder != nullptr ? &held.holder->original() : nullptr, &path);
    } else if (!path.ends_with("...")) {
      path += path.empty() ? "the root -> ..." : " -> ...";
    }
  }
  if (region.match == nullptr) {
    return fmt::format("{}({} bytes){}",
                       region.from == nullptr ? "the root " : finish_path(path) + " -> ",
                       region.count, plus(address - region.address));
  }
  const Leaf leaf = descend(region, address, target, &path);
  path = finish_path(path);
  if (path.empty() || path.starts_with('[')) path.insert(0, "the root");
  if (address < region.address) return path + " (its links)";
  if (leaf.match == nullptr) return path + plus(address - leaf.address) + " (unused)";
  const bool has_no_parts =
      leaf.match->original().is_storage() || leaf.match->original().kind == Kind::kStruct;
  return has_no_parts && address >= leaf.address ? path + plus(address - leaf.address) : path;
}

}  // namespace tickrec::types
