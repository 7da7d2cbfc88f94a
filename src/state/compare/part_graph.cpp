#include "state/compare/part_graph.hpp"

#include <utility>

#include "base/error.hpp"
#include "state/types/fingerprint.hpp"

namespace tickrec::types {
namespace {

// Ids are never used again, so a walk starts afresh when most of them are dead. It takes about as
// long as making this many parts did.
constexpr size_t kDeadPartsForEachLive = 4;
constexpr size_t kFewDeadParts = 100'000;
// A long list's paths keep their start and their end.
constexpr size_t kMostLabels = 24;
// A header lies between any two payloads, so no grain has bytes of both.
constexpr uint64_t kGrainBytes = 2 * sizeof(ingame::Block);

}  // namespace

size_t PartHash::operator()(const Part& part) const {
  uint64_t hash = static_cast<uint64_t>(part.form) << 8 | static_cast<uint64_t>(part.standing);
  for (const uint64_t word :
       {part.at[kOriginal], part.at[kPatched], part.count, reinterpret_cast<uint64_t>(part.match)})
    hash = mix(hash, word);
  return hash;
}

void PartGraph::walk(const Compare& compare, const std::function<bool()>& goes_on) {
  std::unordered_set<Part, PartHash> earlier;
  for (const auto& [part, id] : live_) {
    if (part.form == Part::Form::kTarget && was_reached(id)) earlier.insert(part);
  }
  const uint32_t step = step_;
  *this = PartGraph();
  earlier_targets_ = std::move(earlier);
  step_ = step;

  nodes_.push_back({.parents = 1});
  enqueue(0);
  for (Id id = next(); id != kNone; id = next()) {
    run(id, compare, true);
    if (!goes_on()) return;
  }
  is_whole_ = unequal_.empty();
}

bool PartGraph::update(const Changes& changes, const Compare& compare) {
  ++step_;
  dropped_.clear();
  if (!is_whole_ || nodes_.size() > kDeadPartsForEachLive * live_.size() + kFewDeadParts)
    return false;
  for (const auto& [begin, end] : changes) {
    readings_.for_each(ingame::kWorldAddress + begin, end - begin, [&](Reading reading) {
      if (nodes_[reading.id].version == reading.version) enqueue(reading.id);
    });
  }
  // A part may seem unequal only because of others that have just gone, so it gets another look.
  for (;;) {
    for (Id id = next(); id != kNone; id = next()) run(id, compare, false);
    const bool dropped_any = drop_orphans();
    std::erase_if(unequal_, [&](Id id) { return !nodes_[id].is_live || nodes_[id].is_equal; });
    if (unequal_.empty() || !dropped_any)
      return is_whole_ = unequal_.empty() && !ignores_too_much();
    for (const Id id : std::exchange(unequal_, {})) enqueue(id);
  }
}

void PartGraph::enqueue(Id id) {
  Node& node = nodes_[id];
  if (node.is_live && !std::exchange(node.is_queued, true))
    queues_[static_cast<size_t>(node.route.stage)].push_back(id);
}

PartGraph::Id PartGraph::next() {
  for (std::deque<Id>& queue : queues_) {
    if (queue.empty()) continue;
    const Id id = queue.front();
    queue.pop_front();
    return id;
  }
  return kNone;
}

// What an unequal part points to may be anything, so an update does not go there.
void PartGraph::run(Id id, const Compare& compare, bool keeps_unequal) {
  Node& node = nodes_[id];
  node.is_queued = false;
  if (!node.is_live) return;
  if (node.parents == 0 && node.version == 0) {
    node.is_live = false;
    live_.erase(node.part);
    return;
  }
  former_edges_.assign(node.children.begin(), node.children.end());
  node.children.clear();
  ++node.version;
  current_ = id;
  node.is_equal = compare(id);
  release(former_edges_);
  if (node.is_equal) return;
  unequal_.push_back(id);
  if (!keeps_unequal) release(std::exchange(node.children, {}));
}

void PartGraph::release(const std::vector<Edge>& edges) {
  for (const Edge& edge : edges) {
    if (edge.child == kNone) continue;
    Node& child = nodes_[edge.child];
    if (--child.parents == 0) orphans_.push_back(edge.child);
    if (edge.ignores_alike && --child.ignoring_parents == 0)
      no_longer_ignored_.push_back(edge.child);
  }
}

// A part keeps its first route, though the game may have moved it out of an ignored holder since.
bool PartGraph::ignores_too_much() {
  return std::ranges::any_of(std::exchange(no_longer_ignored_, {}), [this](Id id) {
    return nodes_[id].is_live && nodes_[id].ignoring_parents == 0;
  });
}

bool PartGraph::drop_orphans() {
  bool dropped_any = false;
  while (!orphans_.empty()) {
    const Id id = orphans_.back();
    Node& node = nodes_[id];
    orphans_.pop_back();
    if (node.parents > 0 || !std::exchange(node.is_live, false)) continue;
    live_.erase(node.part);
    release(std::exchange(node.children, {}));
    if (node.has_claim) dropped_.push_back(id);
    dropped_any = true;
  }
  return dropped_any;
}

void PartGraph::reads(uint64_t address, uint64_t size) {
  if (ingame::is_on_thread_stack(address)) return reads(ingame::kWorldAddress + kStacks.begin, 1);
  readings_.add(address, size, {current_, nodes_[current_].version},
                [&](Reading reading) { return is_current(reading); });
}

void PartGraph::compares_from(Side side, uint64_t address) {
  if (address < ingame::kWorldAddress || address >= ingame::kWorldLimitAddress) return;
  const uint64_t page = (address - ingame::kWorldAddress) / ingame::kPageBytes;
  if (page >= starts_[side].size()) starts_[side].resize(page + 1);
  // Version 0 is that of no part that has been compared.
  starts_[side][page].resize(ingame::kPageBytes / kGrainBytes, {0, 0});
  starts_[side][page][address % ingame::kPageBytes / kGrainBytes] = {current_,
                                                                     nodes_[current_].version};
}

bool PartGraph::covers(Side side, uint64_t address, uint64_t size) const {
  const uint64_t page = (address - ingame::kWorldAddress) / ingame::kPageBytes;
  if (page < starts_[side].size() && !starts_[side][page].empty() &&
      is_current(starts_[side][page][address % ingame::kPageBytes / kGrainBytes]))
    return true;
  return claims_[side].any_of(address, size, [&](Id id) { return nodes_[id].is_live; });
}

void PartGraph::leads_to(const Part& part, IgnoredPaths::Progress progress,
                         const std::function<Route()>& route) {
  std::vector<Edge>& edges = nodes_[current_].children;
  const uint64_t hash = PartHash()(part) + progress.print();
  if (edges.size() < former_edges_.size() && former_edges_[edges.size()].hash == hash)
    return edges.push_back(std::exchange(former_edges_[edges.size()], {kNone}));

  const auto [known, is_new] = live_.try_emplace(part, nodes_.size());
  if (is_new) {
    nodes_.push_back({.part = part, .route = route(), .first_step = step_});
    nodes_.back().route.from = current_;
    enqueue(known->second);
  }
  leads_to(known->second);
  edges.back().hash = hash;
  Node& child = nodes_[known->second];
  if (!progress.ignores_anything() || progress.print() != child.route.progress.print()) return;
  edges.back().ignores_alike = true;
  ++child.ignoring_parents;
}

void PartGraph::leads_to(Id id) {
  TICKREC_ASSERT(nodes_[id].is_live);
  ++nodes_[id].parents;
  nodes_[current_].children.push_back({id});
}

void PartGraph::claim(Id id, Both<uint64_t> sizes) {
  if (std::exchange(nodes_[id].has_claim, true)) return;
  for (const Side side : kSides) {
    claims_[side].add(nodes_[id].part.at[side], sizes[side], id,
                      [&](Id other) { return nodes_[other].is_live; });
  }
}

bool PartGraph::was_reached(Id id) const {
  return nodes_[id].first_step < step_ || earlier_targets_.contains(nodes_[id].part);
}

std::string PartGraph::path(Id id) const {
  std::vector<std::string_view> labels;
  for (; id != kNone; id = nodes_[id].route.from) {
    if (!nodes_[id].route.label.empty()) labels.push_back(nodes_[id].route.label);
  }
  if (labels.size() > kMostLabels) {
    labels.erase(labels.begin() + kMostLabels / 2 + 1, labels.end() - kMostLabels / 2);
    labels[kMostLabels / 2] = "..";
  }
  std::string path;
  for (auto label = labels.rbegin(); label != labels.rend(); ++label) path += *label;
  return path;
}

}  // namespace tickrec::types
