#include "state/compare/walk.hpp"

#include "base/error.hpp"
#include "base/text.hpp"
#include "state/types/fingerprint.hpp"
#include "state/types/value.hpp"

namespace tickrec::types {
namespace {

using Weight = Finding::Weight;

// Enough to name the first of each sort.
constexpr size_t kMostLesserFindings = 200;
constexpr const char* kOfAFibre = "it may be a register or a dead part of a fibre's stack";

}  // namespace

Walk::Within::Within(Walk& walk, Standing standing)
    : walk_(walk),
      depth_(walk.path_.size()),
      progress_(walk.progress_),
      standing_(walk.standing_),
      doubt_(walk.doubt_),
      may_be_by_enum_(walk.may_be_by_enum_) {
  walk.standing_ = standing;
}

Walk::Within::Within(Walk& walk, PathPart part) : Within(walk, walk.standing_) {
  if (walk.explains_) walk.path_.push_back(part);
  if (progress_.candidates != 0) walk.progress_ = walk.ignored_.after(progress_, part);
}

Walk::Within::Within(Walk& walk, const char* doubt) : Within(walk, walk.standing_) {
  if (doubt == nullptr) return;
  walk.standing_ = std::max(walk.standing_, Standing::kDoubtful);
  walk.doubt_ = doubt;
}

Walk::Within::~Within() {
  walk_.doubt_ = doubt_;
  walk_.path_.resize(depth_);
  walk_.progress_ = progress_;
  walk_.standing_ = standing_;
  walk_.may_be_by_enum_ = may_be_by_enum_;
}

Walk::Walk(BuildPair& builds, Both<WorldView> views, const IgnoredPaths& ignored, bool is_strict)
    : builds(builds),
      worlds(for_both([&](Side side) { return TypedWorld(views[side], builds.types(side)); })),
      late_constants(builds),
      is_strict(is_strict),
      ignored_(ignored),
      renumbering_(builds.renumbering()) {}

void Walk::begin(bool explains) {
  explains_ = explains;
  found_.clear();
  reported_.clear();
  unequal_parts_.clear();
  fibre_memory.clear();
  equal_buffers.clear();
  difference_count_ = 0;
  for (std::optional<AddressNamer>& namer : namers_) namer.reset();
}

void Walk::begin_part(PartGraph::Id id) {
  const PartGraph::Route& route = graph.route(id);
  id_ = id;
  is_part_equal_ = true;
  progress_ = route.from == PartGraph::kNone ? ignored_.start() : route.progress;
  standing_ = graph.part(id).standing;
  doubt_ = standing_ == Standing::kDoubtful ? route.doubt : nullptr;
  may_be_by_enum_ = route.may_be_by_enum;
}

void Walk::note_length(uint64_t length) {
  may_be_by_enum_ = may_be_by_enum_ || builds.may_be_indexed_by_renumbered_enum(length);
}

void Walk::note_constant_rows(const Match& row, Both<uint64_t> counts,
                              const std::function<Both<uint64_t>(uint64_t)>& addresses) {
  const uint64_t common = std::min(counts[kOriginal], counts[kPatched]);
  if (standing_ != Standing::kConstant || counts[kOriginal] == counts[kPatched] || common == 0 ||
      renumbering_)
    return;
  const Both<uint64_t> last = addresses(common - 1);
  if (fingerprint_of(worlds[kOriginal], row, kOriginal, last[kOriginal]) !=
      fingerprint_of(worlds[kPatched], row, kPatched, last[kPatched]))
    renumbering_ = "the patch moves rows of " + (explains_ ? path() : "a constant table");
}

// Only a full walk knows its path.
void Walk::note_reordered_table() {
  if (reordered_table || is_strict || is_ignored()) return;
  if (explains_) reordered_table = path();
  is_part_equal_ = is_part_equal_ && explains_;
}

std::string Walk::label() const {
  std::string label;
  for (const PathPart& part : path_) append(label, part);
  return label;
}

std::string Walk::path() const {
  const std::string path = finish_path(graph.path(id_) + label());
  return path.empty() || path.starts_with('[') ? "the root" + path : printable(path);
}

void Walk::reads(Both<uint64_t> at, Both<uint64_t> sizes) {
  graph.reads(at[kOriginal], sizes[kOriginal]);
  if (at[kPatched] != at[kOriginal] || sizes[kPatched] > sizes[kOriginal])
    graph.reads(at[kPatched], sizes[kPatched]);
}

void Walk::leads_to(Part part, Stage stage, bool is_owned, int64_t first_index) {
  part.standing = std::max(part.standing, standing_);
  const auto route = [&] {
    const bool is_within = stage == Stage::kWholeBlock && part.form == Part::Form::kTarget &&
                           !worlds[kOriginal].blocks().at(part.at[kOriginal]);
    return PartGraph::Route{.label = label(),
                            .progress = progress_,
                            .first_index = first_index,
                            .may_be_by_enum = may_be_by_enum_,
                            .stage = is_within ? Stage::kWithinBlock : stage,
                            .doubt = doubt_,
                            .is_owned = is_owned};
  };
  graph.leads_to(part, progress_, std::ref(route));
}

void Walk::differs(uint64_t address, const Texts& texts, Weight weight) {
  if (is_ignored()) return;
  if (standing_ == Standing::kConstant && is_patchs_constant(address, texts)) return;
  if (standing_ == Standing::kForeign)
    return is_unsettled(
        "it may be padding, in code that has no debug information, or in one of several structs "
        "of one name",
        texts);
  if (standing_ == Standing::kDoubtful)
    return is_unsettled(doubt_ != nullptr ? doubt_ : "nothing shows that it is state", texts);
  if (may_be_a_fibres({{}, id_, address})) return is_unsettled(kOfAFibre, texts);
  is_part_equal_ = false;
  if (explains_) unequal_parts_.insert(id_);
  if (!explains_ || !reported_.insert(address).second) return;
  ++difference_count_;
  add(may_be_by_enum_ && weight != Weight::kNewEnumerator ? Weight::kNumberDiffers : weight, texts);
  found_.back().address = address;
}

void Walk::differs_from(PartGraph::Id rival, uint64_t address, const Texts& texts) {
  const size_t earlier = found_.size();
  differs(address, texts);
  if (found_.size() > earlier) found_.back().rival = rival;
}

// It is if it has differed ever since it was built. If it comes to differ later, it is state.
bool Walk::is_patchs_constant(uint64_t address, const Texts& texts) {
  using Phase = LateConstants::Phase;
  PartGraph::Id global = id_;
  while (graph.route(graph.route(global).from).from != PartGraph::kNone)
    global = graph.route(global).from;
  const Phase phase = late_constants.phase_of(graph.part(global).at[kOriginal]);
  if (phase == Phase::kUnbuilt) {
    is_redefined(texts);
    return true;
  }
  if ((is_first || phase == Phase::kJustBuilt) && redefined_constants_.insert(address).second)
    is_redefined(texts);
  return redefined_constants_.contains(address);
}

bool Walk::compares_all_owners() const {
  return builds.changes().empty() && ignored_.all().empty() && !compare_pointers_to_stacks &&
         builds.lone_globals(kOriginal).empty() && builds.lone_globals(kPatched).empty();
}

void Walk::is_unsettled(std::string_view reason, const Texts& texts) {
  if (is_ignored()) return;
  if (standing_ == Standing::kConstant) return is_redefined(texts);
  is_part_equal_ = false;
  if (explains_) unequal_parts_.insert(id_);
  if (explains_ && found_.size() < kMostLesserFindings) add(Weight::kUnsettled, texts, reason);
}

void Walk::is_redefined(const Texts& texts) {
  if (is_first && !is_ignored() && found_.size() < kMostLesserFindings / 2)
    add(Weight::kRedefined, texts);
}

void Walk::add(Weight weight, const Texts& texts, std::string_view reason) {
  found_.push_back({{weight, path(), texts(), std::string(reason)}, id_});
}

// An array that was inferred from one pointer into its block is no array if the block turns out to
// hold other things too.
bool Walk::may_be_mistyped(PartGraph::Id id) const {
  const Part& part = graph.part(id);
  if (part.form != Part::Form::kValues || part.standing != Standing::kInferred || part.count == 1)
    return false;
  bool holds_others = false;
  graph.for_each_claim(kOriginal, part.at[kOriginal], part.count * part.match->size(kOriginal),
                       [&](PartGraph::Id other) {
                         const Part& rival = graph.part(other);
                         holds_others = holds_others || (rival.form == Part::Form::kValues &&
                                                         rival.match != part.match &&
                                                         !rival.match->original().is_storage());
                       });
  return holds_others;
}

bool Walk::may_be_a_fibres(const Found& found) const {
  if (may_have_other_fibres && graph.part(found.id).form == Part::Form::kBytes) return true;
  return std::ranges::any_of(fibre_memory, [&](const auto& memory) {
    return found.address % (uint64_t{1} << kAddressBits) - memory.first < memory.second;
  });
}

std::vector<Finding> Walk::take_findings() {
  if (found_.empty()) return {};
  // The pointers of such an array give what they lead to a wrong type as well.
  std::unordered_map<PartGraph::Id, bool> mistyped;
  const auto is_reached_by_a_wrong_type = [&](PartGraph::Id id) {
    for (; id != PartGraph::kNone; id = graph.route(id).from) {
      const auto [known, is_new] = mistyped.try_emplace(id);
      if (is_new) known->second = may_be_mistyped(id);
      if (known->second) return true;
    }
    return false;
  };
  ContestedMemory contested(graph, unequal_parts_, equal_buffers);
  const auto may_be_misread = [&](const Found& found) {
    return contested.is_contradicted(found.id, found.address % (uint64_t{1} << kAddressBits)) ||
           contested.lies_behind_reshaped(found.id) || contested.lies_behind_reshaped(found.rival);
  };
  std::vector<Finding> findings;
  for (Found& found : found_) {
    Finding& finding = found.finding;
    if (finding.weight < Weight::kUnsettled && may_be_a_fibres(found)) {
      finding.weight = Weight::kUnsettled;
      finding.reason = kOfAFibre;
    } else if (finding.weight < Weight::kUnsettled && is_reached_by_a_wrong_type(found.id)) {
      finding.weight = Weight::kUnsettled;
      finding.reason = "its block holds values of several types";
    } else if (finding.weight < Weight::kUnsettled && may_be_misread(found)) {
      finding.weight = Weight::kUnsettled;
      finding.reason =
          "a pointer on the way to it may lead to memory that was freed and used again";
    }
    findings.push_back(std::move(finding));
  }
  found_.clear();
  return findings;
}

std::string Walk::text_of(Side side, const Type& type, uint64_t address) {
  try {
    if (type.is_pointer())
      return text_of_pointer(side, pointer_at(worlds[side], type, address), type.element);
    const Value value(worlds[side], type, address);
    if (value.form() != Value::Form::kList) return value.text();
    return fmt::format("{} element{}", value.size(), value.size() == 1 ? "" : "s");
  } catch (const Error&) {
    return "damaged";
  }
}

std::string Walk::text_of_pointer(Side side, uint64_t pointer, const Type* target) {
  if (pointer == 0) return "null";
  const auto wide = worlds[side].program().wide_literal_around(pointer);
  if (wide && target != nullptr && target->size == wide->width) {
    std::string letters(wide->bytes.substr(pointer - wide->start));
    std::erase(letters, '\0');
    return fmt::format("\"{:.200}\"", printable(letters));
  }
  const bool is_text =
      (target != nullptr && target->is_character) || worlds[side].program().literal_at(pointer);
  if (const auto text = is_text ? worlds[side].text_at(pointer) : std::nullopt)
    return fmt::format("\"{:.200}\"", printable(*text));
  if (!namers_[side]) namers_[side].emplace(worlds[side]);
  return "&" + printable(namers_[side]->name_of_target(pointer, target));
}

std::string Walk::text_of_word(Side side, uint64_t word) {
  const elf::Symbol* symbol = worlds[side].program().file().symbol_at(word);
  if (symbol != nullptr && symbol->address == word) return "&" + printable(display_name(*symbol));
  return word >> 32 == 0 ? fmt::to_string(word) : fmt::format("{:#x}", word);
}

const Part* firm_part_at(const Walk& walk, Side side, uint64_t address) {
  const Part* found = nullptr;
  walk.graph.for_each_claim(side, address, 1, [&](PartGraph::Id id) {
    const Part& part = walk.graph.part(id);
    const bool is_there = part.form == Part::Form::kLua
                              ? part.at[side] == address
                              : part.form == Part::Form::kValues && !part.match->is_of_bytes() &&
                                    (address - part.at[side]) % part.match->size(side) == 0;
    if (is_there && part.standing != Standing::kDoubtful) found = &part;
  });
  return found;
}

}  // namespace tickrec::types
