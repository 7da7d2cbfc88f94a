#include "gateway/query/mark_matcher.hpp"

#include <utf8proc.h>

#include <algorithm>
#include <sstream>

#include "base/limits.hpp"
#include "gateway/index/find_text.hpp"

namespace tickrec::gateway {
namespace {

bool may_be_an_id(const std::string& word) {
  // With fewer, "decade" or a ticket's number would find marks by chance, and could release them.
  constexpr size_t kFewestDigits = 8;
  return word.size() >= kFewestDigits && word.find_first_not_of("0123456789abcdef") == word.npos;
}

// A Japanese keyboard types a wide space, and a copied text may have a space that does not break.
std::string with_plain_spaces(std::string_view text) {
  std::string plain;
  while (!text.empty()) {
    utf8proc_int32_t letter = 0;
    const auto size = utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(text.data()),
                                       std::ssize(text), &letter);
    const std::string_view bytes = text.substr(0, std::max<utf8proc_ssize_t>(size, 1));
    plain += size > 0 && utf8proc_category(letter) == UTF8PROC_CATEGORY_ZS ? " " : bytes;
    text.remove_prefix(bytes.size());
  }
  return plain;
}

bool starts_with_hex(BytesView id, std::string_view hex) {
  if (hex.size() > 2 * id.size()) return false;
  for (size_t at = 0; at < hex.size(); ++at) {
    const auto byte = static_cast<uint8_t>(id[at / 2]);
    if ("0123456789abcdef"[at % 2 == 0 ? byte / 16 : byte % 16] != hex[at]) return false;
  }
  return true;
}

}  // namespace

bool is_called(const protocol::RecorderInfo& recorder, const std::string& name) {
  constexpr size_t kFewestDigits = 4;
  return recorder.machine() == name || recorder.address() == name ||
         recorder.address().starts_with(name + ":") ||
         recorder.address().starts_with("[" + name + "]:") ||
         (name.size() >= kFewestDigits && to_hex(recorder.id()).starts_with(fold_case(name)));
}

MarkMatcher::MarkMatcher(const protocol::MarkFilter& filter, const Index& index, const Now& now)
    : filter_(filter),
      index_(index),
      now_(now),
      mark_(filter.mark()),
      session_(filter.session()),
      build_(filter.build()) {
  limits::check_bytes("the search", filter.text().size(), limits::kNoteBytes);
  limits::check_bytes("the other filters", filter.ByteSizeLong() - filter.text().size(),
                      limits::kNoteBytes);
  folded_tag_ = fold_case(filter.tag());
  std::istringstream text(with_plain_spaces(fold_case(filter.text())));
  for (std::string word; text >> word;) words_.push_back({word, may_be_an_id(word)});
  for (const auto& [key, value] : filter.facts()) facts_.emplace_back(key, value);
}

void MarkMatcher::for_each(bool with_details, const MarkTable::Visit& visit) const {
  const Groups& groups = index_.marks().groups();
  enum class Verdict : uint8_t { kUnknown, kYes, kNo };
  std::vector<Verdict> verdicts(groups.limit());
  uint64_t holder_bits = 0;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (!filter_.holder().empty() && is_called(recorder.info, filter_.holder()))
      holder_bits |= bit_of(recorder);
  }
  const auto consider = [&](const Card& card) {
    Verdict& verdict = verdicts[card.group];
    if (verdict == Verdict::kUnknown) {
      const bool passes =
          has_state(groups[card.group].state) &&
          (filter_.holder().empty() || (groups[card.group].holder_bits & holder_bits) != 0) &&
          (!asks_for_holders() || has_holders(groups.likeness(card.group)));
      verdict = passes ? Verdict::kYes : Verdict::kNo;
    }
    if (verdict == Verdict::kYes && matches_by_date(card)) visit(card);
  };
  const MarkTable& table = index_.marks().table();
  // A shorter prefix leaves so many that a scan of all is quicker.
  constexpr size_t kFewestDigits = 2;
  if (mark_.hex().size() >= kFewestDigits) {
    table.scan(mark_, consider);
  } else if (session_.hex().size() >= kFewestDigits) {
    table.scan(session_, consider);
  } else {
    table.scan({most_telling_text(), with_details || needs_details()}, consider);
  }
}

bool MarkMatcher::needs_details() const {
  protocol::MarkFilter rest = filter_;
  rest.clear_states();
  rest.clear_holder();
  rest.clear_short_without();
  rest.clear_text();
  rest.clear_mark();
  return rest.ByteSizeLong() > 0 || std::ranges::any_of(words_, &Word::may_be_an_id);
}

// It is in the words of every mark that matches.
std::string_view MarkMatcher::most_telling_text() const {
  std::string_view longest = folded_tag_;
  for (const Word& word : words_) {
    if (!word.may_be_an_id && word.text.size() > longest.size()) longest = word.text;
  }
  return longest;
}

bool MarkMatcher::matches(const Mark& mark) const {
  const std::string words = words_of(mark);
  const Bytes details = details_of(mark, index_.marks().run());
  const Card card{mark.id, mark.group, mark.info.made_unix_ms(), words, Details(details)};
  return has_state(mark.state) && has_holders(mark) && matches_by_date(card) && is_age_sure(card);
}

bool MarkMatcher::has_state(std::optional<MarkState> state) const {
  if (!state) return false;
  if (filter_.states().empty()) return state != protocol::MarkSummary::RELEASED;
  return std::ranges::count(filter_.states(), *state) > 0;
}

bool MarkMatcher::asks_for_holders() const {
  return !filter_.holder().empty() || !filter_.short_without().empty();
}

bool MarkMatcher::has_holders(const Mark& mark) const {
  const auto is_wanted = [&](const Recorder* holder) {
    return is_called(holder->info, filter_.holder());
  };
  return (filter_.holder().empty() || std::ranges::any_of(mark.holders(), is_wanted)) &&
         is_short_without(mark);
}

bool MarkMatcher::is_short_without(const Mark& mark) const {
  const KnownHold* window = mark.window();
  if (filter_.short_without().empty() || window == nullptr) return true;
  std::vector<std::string_view> others;
  for (const Copy& copy : window->copies) {
    const std::string& machine = copy.recorder->info.machine();
    const auto is_named = std::bind_front(is_called, std::cref(copy.recorder->info));
    if (copy.counts() && std::ranges::none_of(filter_.short_without(), is_named) &&
        std::ranges::count(others, machine) == 0)
      others.push_back(machine);
  }
  for (const auto& packed : window->packed) {
    for (const std::string& place : packed.places) {
      if (std::ranges::count(others, place) == 0) others.push_back(place);
    }
  }
  return others.size() < index_.copies();
}

bool MarkMatcher::matches_by_date(const Card& card) const {
  return has_words(card) && has_ids(card) && has_names(card) && has_age(card) && has_facts(card);
}

bool MarkMatcher::has_words(const Card& card) const {
  return std::ranges::all_of(words_, [&](const Word& word) {
    return find_text(card.words, word.text) != std::string::npos ||
           (word.may_be_an_id && (starts_with_hex(card.id.view(), word.text) ||
                                  starts_with_hex(card.details.session(), word.text)));
  });
}

bool MarkMatcher::has_ids(const Card& card) const {
  return mark_.matches(card.id.view()) &&
         (filter_.session().empty() || session_.matches(card.details.session())) &&
         (filter_.build().empty() || build_.matches(card.details.build()));
}

bool MarkMatcher::has_names(const Card& card) const {
  return (filter_.tester().empty() || filter_.tester() == card.details.tester()) &&
         (filter_.room().empty() || filter_.room() == card.details.room()) &&
         (filter_.tag().empty() || card.details.has_tag(filter_.tag()));
}

bool MarkMatcher::has_age(const Card& card) const {
  if (filter_.older_than_ms() == 0 && filter_.newer_than_ms() == 0) return true;
  const MarkAge age = age_of(card.details.dates(index_.marks().run()), now_);
  return age.least_by_date_ms >= filter_.older_than_ms() &&
         (filter_.newer_than_ms() == 0 || age.most_by_date_ms <= filter_.newer_than_ms());
}

bool MarkMatcher::is_age_sure(const Card& card) const {
  if (!filter_.sure_of_age()) return true;
  const MarkAge age = age_of(card.details.dates(index_.marks().run()), now_);
  return age.least_ms >= filter_.older_than_ms() &&
         (filter_.newer_than_ms() == 0 || age.most_ms <= filter_.newer_than_ms());
}

// "diverged" finds "diverged: at step 7". A user's "none" arrives empty, and finds itself too.
bool MarkMatcher::has_facts(const Card& card) const {
  return std::ranges::all_of(facts_, [&](const auto& wanted) {
    const std::optional<std::string_view> told = card.details.fact(wanted.first);
    if (!told && wanted.first != "proof" &&
        !card.details.may_have_fact(wanted.first, wanted.second))
      return false;
    const std::string_view value = told ? *told : fact(card, wanted.first);
    return value == wanted.second || (wanted.second.empty() && value == "none") ||
           (wanted.first == "proof" && value.substr(0, value.find(':')) == wanted.second);
  });
}

std::string_view MarkMatcher::fact(const Card& card, std::string_view key) const {
  if (const std::optional<std::string_view> value = card.details.fact(key)) return *value;
  Mark spare;
  const Mark* const mark = index_.marks().peek(card.id, spare);
  return long_fact_ = mark != nullptr ? mark->fact(key) : "";
}

}  // namespace tickrec::gateway
