#include "gateway/index/card.hpp"

#include <utf8proc.h>
#include <xxhash.h>

#include <algorithm>
#include <ranges>

#include "ledger/rows.hpp"
#include "protocol/crash_stack.hpp"
#include "protocol/edit_keys.hpp"
#include "protocol/mark_tags.hpp"

namespace tickrec::gateway {
namespace {

// Filters name short values, such as an owner or a status. Checks and stacks are long.
constexpr size_t kLongestFact = 64;

// It is never 0.
uint64_t hash_of(std::string_view value) {
  return XXH3_64bits(value.data(), value.size()) >> 36U | 1U;
}

template <typename Codec, typename AnyDates>
void name_fields(Codec& codec, AnyDates& dates) {
  codec(dates.made_unix_ms, dates.noted_unix_ms, dates.held_unix_ms, dates.is_from_backup,
        dates.enrolled_time_ms, dates.enrolled_unix_ms, dates.age_when_enrolled_ms,
        dates.saved_after_unix_ms, dates.made, dates.made_after);
}

Bytes facts_of(const Mark& mark) {
  // Whether its proof covers its window then depends on which recorders are up.
  const bool is_widened =
      std::ranges::count(mark.holds, format::Hold::WIDENED, &KnownHold::purpose) > 0;
  Bytes facts;
  Encoder out(facts);
  std::set<std::string_view> keys;
  for (const KnownEdit& edit : mark.edits | std::views::reverse) {
    const std::string& key = edit.row.key();
    if (!keys.insert(key).second) continue;
    const std::string_view value = ledger::is_proof_key(key) ? mark.fact(key) : edit.row.value();
    const bool may_change = is_widened && ledger::is_proof_key(key);
    const bool is_told = value.size() <= kLongestFact && !may_change;
    out(key, is_told ? std::optional(value) : std::nullopt);
    if (!is_told) out(may_change ? 0 : hash_of(value));
  }
  return facts;
}

}  // namespace

std::string fold_case(std::string text) {
  for (char& letter : text) {
    if (letter >= 'A' && letter <= 'Z') letter += 'a' - 'A';
  }
  if (std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; })) return text;
  utf8proc_uint8_t* folded = nullptr;
  const auto size =
      utf8proc_map(reinterpret_cast<const utf8proc_uint8_t*>(text.data()), std::ssize(text),
                   &folded, static_cast<utf8proc_option_t>(UTF8PROC_CASEFOLD | UTF8PROC_COMPOSE));
  if (size >= 0) text.assign(folded, folded + size);  // Or else it is not UTF-8.
  std::free(folded);
  return text;
}

std::string words_of(const Mark& mark) {
  std::string words;
  const auto add = [&](std::string_view text) { (words += text) += '\n'; };
  add(mark.info.note());
  add(mark.info.tester());
  add(mark.session.room());
  add(mark.session.map());
  for (const std::string& tag : protocol::tags_of(mark.info, mark.fact(protocol::kTagEditsKey)))
    add(tag);
  if (!mark.info.backtrace().empty()) {
    const ledger::EditRow* const lines = mark.winning_edit(protocol::kStackKey);
    const protocol::Stack stack = protocol::stack_of(mark.info, lines ? lines->value() : "");
    for (const protocol::StackFrame& frame : stack) {
      add(frame.function);
      if (!frame.file.empty()) add(fmt::format("{}:{}", frame.file, frame.line));
    }
    if (stack.empty()) add(mark.info.backtrace());  // It is the reason that the game gave.
  }
  std::set<std::string_view> keys;
  for (const KnownEdit& edit : mark.edits | std::views::reverse) {
    // What workers say has a filter of its own.
    const std::string& key = edit.row.key();
    if (!ledger::is_proof_key(key) && protocol::is_searched_key(key) && keys.insert(key).second)
      add(edit.row.value());
  }
  return fold_case(std::move(words));
}

// Any change here needs a new kIndexVersion.
Bytes details_of(const Mark& mark, const Run& run) {
  const auto encoded = [](const auto& name) {
    Bytes field;
    Encoder out(field);
    name(out);
    return field;
  };
  const Bytes bytes = encoded([&](Encoder& out) { out(bytes_of(mark)); });
  const Bytes tags = encoded([&](Encoder& out) {
    for (const std::string& tag : protocol::tags_of(mark.info, mark.fact(protocol::kTagEditsKey)))
      out(tag);
  });
  const Bytes dates = encoded([&](Encoder& out) {
    const Dates known = dates_of(mark);
    name_fields(out, known);
    if (known.made) out(run.number);
  });
  const std::optional<format::Tombstone> release = mark.release();
  const Bytes released = encoded([&](Encoder& out) { out(release ? release->unix_ms() : 0); });
  return encoded([&](Encoder& out) {
    out(mark.session.id(), mark.info.tester(), mark.session.room(), bytes, facts_of(mark), tags,
        mark.session.build(), dates, released);
  });
}

bool Details::has_tag(std::string_view tag) const {
  for (Decoder in(field(kTags)); !in.done();) {
    if (in.take<BytesView>() == tag) return true;
  }
  return false;
}

std::optional<std::string_view> Details::fact(std::string_view key) const {
  for (Decoder in(field(kFacts)); !in.done();) {
    const bool is_it = in.take<BytesView>() == key;
    const auto value = in.take<std::optional<BytesView>>();
    if (is_it) return value;
    if (!value) in.take<uint64_t>();
  }
  return "";
}

bool Details::may_have_fact(std::string_view key, std::string_view value) const {
  for (Decoder in(field(kFacts)); !in.done();) {
    const bool is_it = in.take<BytesView>() == key;
    const auto told = in.take<std::optional<BytesView>>();
    const uint64_t hash = told ? 0 : in.take<uint64_t>();
    if (is_it) return hash == 0 || hash == hash_of(value);
  }
  return true;
}

Dates Details::dates(const Run& run) const {
  Dates dates;
  Decoder in(field(kDates));
  name_fields(in, dates);
  if (dates.made && in.take<uint64_t>() != run.number) dates.made = dates.made_after = std::nullopt;
  return dates;
}

}  // namespace tickrec::gateway
