#include "gateway/api/mark_filter.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <sstream>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "gateway/api/json.hpp"

namespace tickrec::api {
namespace {

using Filter = protocol::MarkFilter;
using protocol::MarkSummary;
using Text = const std::string&;

void set_states(Filter& filter, Text text) {
  std::istringstream names(boost::to_lower_copy(text));
  for (std::string name; std::getline(names, name, ',');) {
    const int before = filter.states_size();
    for (int value = MarkSummary::State_MIN; value <= MarkSummary::State_MAX; ++value) {
      const auto state = static_cast<MarkSummary::State>(value);
      if (name == "any" || name == name_of(state)) filter.add_states(state);
    }
    if (filter.states_size() == before) {
      fail(Cause::kInvalid, "'{}' is not held, short, unreachable, lost, released or any",
           printable(name));
    }
  }
}

void set_short_without(Filter& filter, Text text) {
  std::istringstream names(text);
  for (std::string name; std::getline(names, name, ',');) filter.add_short_without(name);
}

// `unset` is the word that asks for marks without the fact.
void set_fact(Filter& filter, const char* key, Text text, const char* unset = "none") {
  (*filter.mutable_facts())[key] = text == unset ? "" : text;
}

void set_proof(Filter& filter, Text text) {
  constexpr std::array kProofs{"saved", "verified", "diverged", "failed"};
  const std::string proof = boost::to_lower_copy(text);
  if (std::ranges::count(kProofs, proof) == 0) {
    fail(Cause::kInvalid, "'{}' is not saved, verified, diverged or failed", printable(text));
  }
  set_fact(filter, "proof", proof, "saved");
}

// clang-format off
const std::array<FilterKey, 15> kKeys{{
    {"text", "Words that all occur in the note, tester, tags, room, map, stack or edits, or an id",
     [](Filter& f, Text t) { f.set_text(t); }},
    {"tester", "Who made it", [](Filter& f, Text t) { f.set_tester(t); }},
    {"tag", "One of its tags", [](Filter& f, Text t) { f.set_tag(t); }},
    {"room", "Its room's name", [](Filter& f, Text t) { f.set_room(t); }},
    {"session", "The start of its session's id", [](Filter& f, Text t) { f.set_session(t); }},
    {"build", "The start of its build's id", [](Filter& f, Text t) { f.set_build(t); }},
    {"id", "The start of its own id", [](Filter& f, Text t) { f.set_mark(t); }},
    {"owner", "Its owner, or none", [](Filter& f, Text t) { set_fact(f, "owner", t); }},
    {"status", "Its status, or none", [](Filter& f, Text t) { set_fact(f, "status", t); }},
    {"proof", "saved, verified, diverged or failed", set_proof},
    {"state", "held, short, unreachable, lost, released or any; commas join them", set_states},
    {"holder", "A recorder that has it: its id, address, host or machine",
     [](Filter& f, Text t) { f.set_holder(t); }},
    {"short_without", "Recorders, or none: it lacks a copy if they are gone; commas join them",
     set_short_without},
    {"older_than", "An age, such as 30d",
     [](Filter& f, Text t) { f.set_older_than_ms(parse_long_duration(t).count()); }},
    {"newer_than", "An age, such as 2h",
     [](Filter& f, Text t) {
       f.set_newer_than_ms(std::max<int64_t>(parse_long_duration(t).count(), 1));
     }},
}};
// clang-format on

}  // namespace

std::span<const FilterKey> filter_keys() { return kKeys; }

protocol::MarkFilter parse_filter(const std::map<std::string, std::string>& given) {
  Filter filter;
  for (const FilterKey& key : kKeys) {
    const auto text = given.find(key.name);
    if (text == given.end()) continue;
    try {
      // An unset shell variable must not turn a bulk release into a release of everything.
      if (text->second.find_first_not_of(" \t\r\n\f\v") == std::string::npos) {
        fail(Cause::kInvalid, "it is empty; leave it out to match every mark");
      }
      check_text("it", text->second, limits::kNoteBytes);
      key.set(filter, text->second);
    } catch (const Error& error) {
      fail(Cause::kInvalid, "{}: {}", key.name, error.what());
    }
  }
  return filter;
}

}  // namespace tickrec::api
