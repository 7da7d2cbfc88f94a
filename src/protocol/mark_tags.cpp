#include "protocol/mark_tags.hpp"

#include <algorithm>
#include <ranges>

#include "base/limits.hpp"
#include "base/text.hpp"

namespace tickrec::protocol {

Tags tags_of(const format::MarkInfo& mark, std::string_view tag_edits) {
  Tags tags(mark.tags().begin(), mark.tags().end());
  for (const auto line : std::views::split(tag_edits, '\n')) {
    if (line.empty()) continue;
    const std::string tag(line.begin() + 1, line.end());
    std::erase(tags, tag);
    if (line.front() == '+') tags.push_back(tag);
  }
  return tags;
}

std::string tag_edits_for(const format::MarkInfo& mark, const Tags& tags) {
  if (tags.size() > limits::kTags) fail(Cause::kInvalid, "a mark has up to {} tags", limits::kTags);
  std::string edits;
  const auto add = [&](char sign, const std::string& tag) {
    check_text("a tag", tag, limits::kNameBytes);
    if (tag.find('\n') != tag.npos)
      fail(Cause::kInvalid, "the tag '{}' has a line break", printable(tag));
    edits += fmt::format("{}{}\n", sign, tag);
  };
  for (const std::string& tag : mark.tags()) {
    if (std::ranges::count(tags, tag) == 0) add('-', tag);
  }
  for (const std::string& tag : tags) {
    if (std::ranges::count(mark.tags(), tag) == 0) add('+', tag);
  }
  limits::check_bytes("the list of added and removed tags", edits.size(), limits::kNoteBytes);
  return edits;
}

}  // namespace tickrec::protocol
