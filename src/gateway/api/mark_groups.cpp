#include "gateway/api/mark_groups.hpp"

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/text_file.hpp"
#include "format/object.hpp"
#include "protocol/edit_keys.hpp"

namespace tickrec::api {
namespace {

using format::MarkInfo;
using protocol::MarkSummary;
using protocol::value_of;

constexpr std::string_view kCheckTag = "check-";  // As `sweep --mark` gives it.
constexpr size_t kDigitsInCheckTag = 12;

// A group without its marks, and what is equal for all of them.
struct Label {
  std::string key;
  MarkGroup group;
};

std::string failure_of(const MarkInfo& mark) {
  if (mark.origin() == MarkInfo::HANG || mark.was_a_hang()) return "a hang";
  const char* const name = mark.signal() != 0 ? sigabbrev_np(mark.signal()) : nullptr;
  return name != nullptr ? fmt::format("SIG{}", name) : "a failure";
}

// The same for two failures only if they are at the very same instructions of one build.
std::string exact_place_of(const MarkSummary& summary) {
  std::string place = summary.session().build();
  for (const protocol::BacktraceLine& line : protocol::parse_backtrace(summary.mark().backtrace()))
    place += line.place;
  return place;
}

// This is the same in later builds too, until the innermost function is edited above that line. An
// inlined function's name has no class. A hang is caught at any line of its loop.
std::string lasting_place_of(const protocol::Stack& stack, bool is_hang) {
  std::string place = is_hang ? "" : std::to_string(stack.front().line_in_function);
  for (const protocol::StackFrame& frame : stack)
    place +=
        fmt::format(" {} {}", frame.function.substr(frame.function.rfind(':') + 1), frame.file);
  return place;
}

// In "rules.lua:12: enemy 17 has no home", only the line's number tells one bug from another.
std::string without_varying_numbers(std::string_view reason) {
  std::string kept;
  bool is_in_number = false;
  for (unsigned char before = ' '; const unsigned char letter : reason) {
    const bool starts_one = std::isdigit(letter) != 0 && std::isalnum(before) == 0 && before != ':';
    is_in_number = starts_one || (is_in_number && std::isalnum(letter) != 0);
    if (!is_in_number) kept += static_cast<char>(letter);
    before = letter;
  }
  return kept;
}

std::optional<Label> label_by_check(const MarkSummary& summary) {
  if (const std::string lua = value_of(summary.facts(), protocol::kCheckKey); !lua.empty()) {
    const ObjectId id =
        format::object_id(as_plain_text(lua.substr(0, lua.find(protocol::kBeforeAddedRenames))));
    return Label{std::string(kCheckTag) + id.hex().substr(0, kDigitsInCheckTag),
                 {"check", value_of(summary.facts(), protocol::kCheckNameKey)}};
  }
  const std::string& note = summary.mark().note();
  for (const std::string& tag : summary.mark().tags()) {
    if (tag.starts_with(kCheckTag) && tag.size() == kCheckTag.size() + kDigitsInCheckTag)
      return Label{tag, {"check", note.substr(0, note.find(": "))}};
  }
  return std::nullopt;
}

// The id of the mark whose group it belongs in, if any. A rebased crash has no stack of its own.
std::string original_of(const MarkSummary& summary) {
  std::string id = value_of(summary.facts(), protocol::kDuplicateOfKey);
  if (!id.empty() || summary.mark().backtrace().empty()) return id;
  return value_of(summary.facts(), protocol::kRebasedFromKey);
}

class Labeller {
 public:
  explicit Labeller(const protocol::SearchMarks::Reply& found) {
    for (const MarkSummary& summary : found.marks()) {
      if (std::string stack = value_of(summary.facts(), protocol::kStackKey); !stack.empty())
        stacks_[exact_place_of(summary)] = std::move(stack);
      if (const auto id = original_of(summary); !id.empty()) originals_[id] = nullptr;
    }
    for (const MarkSummary& summary : found.marks()) {
      const auto original = originals_.find(to_hex(summary.mark().id()));
      if (original != originals_.end()) original->second = &summary;
    }
  }

  // A duplicate goes with its original, which may since have become a duplicate itself.
  Label label(const MarkSummary& summary) const {
    constexpr int kLongestChain = 16;
    const MarkSummary* mark = &summary;
    std::string id = to_hex(summary.mark().id());
    for (int links = 0; mark != nullptr && links < kLongestChain; ++links) {
      const std::string original = original_of(*mark);
      if (original.empty()) break;
      mark = originals_.at(id = original);
    }
    if (mark != nullptr && !mark->mark().backtrace().empty()) return label_by_stack(*mark);
    if (auto by_check = mark != nullptr ? label_by_check(*mark) : std::nullopt) return *by_check;
    if (!originals_.contains(id)) return {"", {"other", "no stack and no check"}};
    const std::string note = mark != nullptr ? mark->mark().note() : "";
    return {id, {"duplicates", note.empty() ? "duplicates of " + id : note}};
  }

 private:
  // A mark that no worker has given lines borrows those of one that failed at the same place.
  Label label_by_stack(const MarkSummary& summary) const {
    const MarkInfo& mark = summary.mark();
    const std::string failure = failure_of(mark), exact_place = exact_place_of(summary);
    const bool is_hang = failure == "a hang";
    const char* const kind = is_hang ? "hang" : "crash";
    const protocol::Stack stack = protocol::stack_of(mark, value_of(stacks_, exact_place));
    // One line may throw every error of a script, so the text counts beside the place.
    const std::string reason(protocol::reason_in(mark.backtrace()));
    const std::string key = failure + without_varying_numbers(reason);
    if (stack.empty()) return {key, {kind, reason.empty() ? failure : reason}};
    const bool has_lines = !stack.front().file.empty();
    const std::string what = reason.empty() ? failure : reason + ",";
    return {key + (has_lines ? lasting_place_of(stack, is_hang) : exact_place),
            {kind, fmt::format("{} in {}", what, to_text(stack.front())), stack}};
  }

  std::map<std::string, std::string> stacks_;            // By exact place.
  std::map<std::string, const MarkSummary*> originals_;  // Null for one that is not in the list.
};

}  // namespace

std::vector<MarkGroup> group_marks(const protocol::SearchMarks::Reply& found) {
  const Labeller labeller(found);
  std::vector<MarkGroup> groups;
  std::map<std::string, size_t> places;
  for (const MarkSummary& summary : found.marks()) {
    Label label = labeller.label(summary);
    const auto [place, is_new] = places.emplace(std::move(label.key), groups.size());
    if (is_new) groups.push_back(std::move(label.group));
    groups[place->second].marks.push_back(&summary);
  }
  std::ranges::stable_sort(groups, std::greater<>(), [](const MarkGroup& group) {
    return group.kind == "other" ? 0 : group.marks.size();
  });
  return groups;
}

}  // namespace tickrec::api
