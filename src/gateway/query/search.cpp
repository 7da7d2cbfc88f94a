#include "gateway/query/search.hpp"

#include <utf8proc.h>

#include <algorithm>
#include <charconv>
#include <sstream>

#include "base/limits.hpp"
#include "base/prefix.hpp"
#include "gateway/query/summaries.hpp"
#include "protocol/edit_keys.hpp"
#include "protocol/mark_tags.hpp"

namespace tickrec::gateway {
namespace {

using protocol::MarkSummary;
using protocol::SearchMarks;
using protocol::SearchSessions;

constexpr size_t kPageBytes = 16 * limits::kMiB;
// A scan mostly waits for memory, so it asks for that of the marks this far ahead.
constexpr size_t kAhead = 8;

// Collects the newest entries after a cursor. A cursor names an entry's time and id, so a list that
// is read in pages repeats and skips nothing, whatever is added or released meanwhile.
template <typename Entry>
class Page {
 public:
  Page(const std::string& after, size_t limit) : limit_(std::min(limit, kLongestPage)) {
    if (after.empty()) return;
    const char* end = after.data() + after.size();
    int64_t time = 0;
    const auto [rest, error] = std::from_chars(after.data(), end, time);
    if (error != std::errc() || rest == end || *rest != '.') {
      fail(Cause::kInvalid, "'after' must be the 'next' of an earlier page");
    }
    after_ = {time, decltype(Entry::id)::parse({rest + 1, end})};
  }

  void offer(int64_t unix_ms, const Entry& entry) {
    ++total_;
    const Key key(unix_ms, entry.id);
    if (!after_ || key < *after_) candidates_.emplace_back(key, &entry);
  }

  // The same as offering every entry of a map from keys to entries, but it reads only one page.
  template <typename Ordered>
  void offer_all(const Ordered& entries) {
    total_ = entries.size();
    auto next = after_ ? entries.lower_bound(*after_) : entries.end();
    while (next != entries.begin() && candidates_.size() <= limit_) candidates_.push_back(*--next);
  }

  // `add(summary)` puts one into the reply, and returns its size.
  template <typename Reply, typename Add>
  void write(Reply& reply, Add add) {
    reply.set_total(total_);
    const size_t count = std::min(limit_, candidates_.size());
    std::ranges::partial_sort(candidates_, candidates_.begin() + count, std::greater<>(),
                              &Candidate::first);
    size_t written = 0;
    for (size_t bytes = 0; written < count && bytes < kPageBytes; ++written) {
      bytes += add(summarize(*candidates_[written].second));
    }
    if (written == 0 || written == candidates_.size()) return;
    const auto& [time, id] = candidates_[written - 1].first;
    reply.set_next(fmt::format("{}.{}", time, id));
  }

 private:
  using Key = std::pair<int64_t, decltype(Entry::id)>;
  using Candidate = std::pair<Key, const Entry*>;

  size_t limit_;
  std::optional<Key> after_;
  uint64_t total_ = 0;
  std::vector<Candidate> candidates_;
};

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

class MarkMatcher {
 public:
  MarkMatcher(const protocol::MarkFilter& filter, const Index& index, const Now& now)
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
    for (std::string word; text >> word;) words_.push_back(word);
  }

  // Visits all that may match, and with an id to go by, few others.
  template <typename Visit>
  void for_each_candidate(const Marks& marks, Visit visit) const {
    if (!mark_.hex().empty()) {
      for (const auto& [id, mark] : mark_.range_in(marks.all())) visit(mark);
    } else if (!session_.hex().empty()) {
      for (const auto& [session, of_session] : session_.range_in(marks.by_session())) {
        for (const Mark* mark : of_session) visit(*mark);
      }
    } else {
      const std::vector<Mark*>& all = marks.unordered();
      for (size_t at = 0; at < all.size(); ++at) {
        if (at + 2 * kAhead < all.size()) {
          __builtin_prefetch(&all[at + 2 * kAhead]->state);
          __builtin_prefetch(all[at + kAhead]->words.data());
        }
        visit(*all[at]);
      }
    }
  }
  bool matches(const Mark& mark) const { return matches_by_date(mark) && is_age_sure(mark); }
  bool matches_by_date(const Mark& mark) const {
    return has_state(mark) && has_ids(mark) && has_names(mark) && has_age(mark) &&
           has_facts(mark) && has_words(mark) && has_holder(mark) && is_short_without(mark);
  }
  // As far as the filter asks for that.
  bool is_age_sure(const Mark& mark) const {
    if (!filter_.sure_of_age()) return true;
    const MarkAge age = age_of(mark, now_);
    return age.least_ms >= filter_.older_than_ms() &&
           (filter_.newer_than_ms() == 0 || age.most_ms <= filter_.newer_than_ms());
  }

 private:
  bool has_state(const Mark& mark) const {
    if (!mark.state) return false;
    if (filter_.states().empty()) return mark.state != MarkSummary::RELEASED;
    return std::ranges::count(filter_.states(), *mark.state) > 0;
  }
  bool has_ids(const Mark& mark) const {
    return (filter_.session().empty() || session_.matches(mark.session.id())) &&
           (filter_.build().empty() || build_.matches(mark.session.build()));
  }
  bool has_names(const Mark& mark) const {
    return (filter_.tester().empty() || filter_.tester() == mark.info.tester()) &&
           (filter_.room().empty() || filter_.room() == mark.session.room()) &&
           (filter_.tag().empty() || has_tag(mark));
  }
  // Its words rule most marks out, with no look at their edits.
  bool has_tag(const Mark& mark) const {
    if (mark.words.find(folded_tag_) == std::string::npos) return false;
    const protocol::Tags tags = protocol::tags_of(mark.info, mark.fact(protocol::kTagEditsKey));
    return std::ranges::count(tags, filter_.tag()) > 0;
  }
  bool has_age(const Mark& mark) const {
    if (filter_.older_than_ms() == 0 && filter_.newer_than_ms() == 0) return true;
    const MarkAge age = age_of(mark, now_);
    return age.least_by_date_ms >= filter_.older_than_ms() &&
           (filter_.newer_than_ms() == 0 || age.most_by_date_ms <= filter_.newer_than_ms());
  }
  // "diverged" finds "diverged: at step 7". A user's "none" arrives empty, and finds itself too.
  bool has_facts(const Mark& mark) const {
    return std::ranges::all_of(filter_.facts(), [&](const auto& wanted) {
      const std::string_view value = mark.fact(wanted.first);
      return value == wanted.second || (wanted.second.empty() && value == "none") ||
             (wanted.first == "proof" && value.substr(0, value.find(':')) == wanted.second);
    });
  }
  bool has_words(const Mark& mark) const {
    return std::ranges::all_of(words_, [&](const std::string& word) {
      return mark.words.find(word) != std::string::npos ||
             (may_be_an_id(word) && (to_hex(mark.id.view()).starts_with(word) ||
                                     to_hex(mark.session.id()).starts_with(word)));
    });
  }
  bool has_holder(const Mark& mark) const {
    if (filter_.holder().empty()) return true;
    return std::ranges::any_of(mark.holders(), [&](const Recorder* holder) {
      return is_called(holder->info, filter_.holder());
    });
  }
  bool is_short_without(const Mark& mark) const {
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

  const protocol::MarkFilter& filter_;
  const Index& index_;
  Now now_;
  Prefix<MarkId> mark_;
  Prefix<SessionId> session_;
  Prefix<BuildId> build_;
  std::string folded_tag_;
  std::vector<std::string> words_;
};

class UsageByOwner {
 public:
  void add(const Mark& mark) {
    const std::string_view owner = mark.fact("owner");
    SearchMarks::Usage& usage = owners_[owner.empty() ? mark.info.tester() : owner];
    usage.set_marks(usage.marks() + 1);
    usage.set_bytes(usage.bytes() + bytes_of(mark));
  }
  void write(SearchMarks::Reply& reply) {
    for (auto& [owner, usage] : owners_) {
      usage.set_owner(std::string(owner));
      *reply.add_usage() = std::move(usage);
    }
    std::stable_sort(reply.mutable_usage()->begin(), reply.mutable_usage()->end(),
                     [](const auto& a, const auto& b) { return a.bytes() > b.bytes(); });
  }

 private:
  std::map<std::string_view, SearchMarks::Usage> owners_;
};

template <typename Summary>
auto adding_to(google::protobuf::RepeatedPtrField<Summary>* summaries) {
  return [summaries](Summary summary) {
    return (*summaries->Add() = std::move(summary)).ByteSizeLong();
  };
}

// Such a name may be mistyped, or of a machine that has been replaced and forgotten.
bool is_unknown(const Fleet& fleet, const std::string& name) {
  const auto is_it = [&](const auto& entry) { return is_called(entry.second.info, name); };
  return name != "none" && std::ranges::none_of(fleet.all(), is_it);
}

// Whether a page can be read straight from the index by age.
bool wants_all(const SearchMarks& request) {
  return request.filter().ByteSizeLong() == 0 && !request.usage();
}

template <typename Add>
void search_into(SearchMarks::Reply& reply, Add add, const Index& index, const SearchMarks& request,
                 const Now& now) {
  const MarkMatcher matcher(request.filter(), index, now);
  for (const std::string& name : request.filter().short_without()) {
    if (is_unknown(index.fleet(), name)) reply.add_unknown_recorders(name);
  }
  Page<Mark> page(request.after(), request.limit());
  UsageByOwner usage;
  // In any other list, a release must not move a mark from one page to another.
  const auto& states = request.filter().states();
  const bool only_released =
      !states.empty() && std::ranges::count(states, MarkSummary::RELEASED) == states.size();
  const auto consider = [&](const Mark& mark) {
    if (!matcher.matches_by_date(mark)) return;
    if (!matcher.is_age_sure(mark)) return reply.set_age_in_doubt(reply.age_in_doubt() + 1);
    page.offer(only_released ? mark.release()->unix_ms() : mark.info.made_unix_ms(), mark);
    if (request.usage()) usage.add(mark);
  };
  if (wants_all(request)) {
    page.offer_all(index.marks().by_age());
  } else {
    matcher.for_each_candidate(index.marks(), consider);
  }
  page.write(reply, add);
  usage.write(reply);
  reply.set_silent_recorders(index.fleet().unheard());
}

// Ids are random, so each digit of a prefix leaves a sixteenth.
SearchSize size_among(uint64_t entries, size_t digits, bool scans, uint64_t limit) {
  const uint64_t candidates = entries >> std::min<size_t>(4 * digits, 63);
  return {scans ? candidates : 0, std::min({candidates, limit, kLongestPage})};
}

bool is_named(const format::SessionInfo& session, const std::string& text) {
  const auto names = {&session.room(), &session.game(), &session.map(), &session.machine()};
  return std::ranges::any_of(names, [&](const std::string* name) {
    return fold_case(*name).find(text) != std::string::npos;
  });
}

}  // namespace

bool is_called(const protocol::RecorderInfo& recorder, const std::string& name) {
  constexpr size_t kFewestDigits = 4;
  return recorder.machine() == name || recorder.address() == name ||
         recorder.address().starts_with(name + ":") ||
         recorder.address().starts_with("[" + name + "]:") ||
         (name.size() >= kFewestDigits && to_hex(recorder.id()).starts_with(fold_case(name)));
}

std::function<bool(const Mark&)> matcher_for(const Index& index, const protocol::MarkFilter& filter,
                                             const Now& now) {
  return std::bind_front(&MarkMatcher::matches, MarkMatcher(filter, index, now));
}

SearchSize size_of(const Index& index, const SearchMarks& request) {
  const protocol::MarkFilter& filter = request.filter();
  const size_t digits = (filter.mark().empty() ? filter.session() : filter.mark()).size();
  return size_among(index.marks().all().size(), digits, !wants_all(request), request.limit());
}

SearchSize size_of(const Index& index, const SearchSessions& request) {
  const bool scans = request.live() || !request.text().empty() || !request.session().empty();
  return size_among(index.sessions().all().size(), request.session().size(), scans,
                    request.limit());
}

SearchMarks::Reply search(const Index& index, const SearchMarks& request, const Now& now) {
  SearchMarks::Reply reply;
  search_into(reply, adding_to(reply.mutable_marks()), index, request, now);
  return reply;
}

Bytes search_serialised(const Index& index, const SearchMarks& request, const Now& now) {
  Bytes serialised;  // Messages that are joined end to end read as one.
  const auto add = [&](MarkSummary summary) {
    SearchMarks::Reply one;
    *one.add_marks() = std::move(summary);
    one.AppendToString(&serialised);
    return one.GetCachedSize();
  };
  SearchMarks::Reply rest;
  search_into(rest, add, index, request, now);
  rest.AppendToString(&serialised);
  return serialised;
}

SearchSessions::Reply search(const Index& index, const SearchSessions& request) {
  limits::check_bytes("the search", request.text().size(), limits::kNoteBytes);
  const Prefix<SessionId> prefix(request.session());
  const std::string text = fold_case(request.text());
  Page<KnownSession> page(request.after(), request.limit());
  const auto consider = [&](const KnownSession& session) {
    if (prefix.matches(session.id.view()) && (text.empty() || is_named(session.info, text))) {
      page.offer(session.info.started_unix_ms(), session);
    }
  };
  const Sessions& sessions = index.sessions();
  if (request.live()) {
    for (const KnownSession* session : sessions.live(index.fleet())) consider(*session);
  } else if (text.empty() && prefix.hex().empty()) {
    page.offer_all(sessions.by_start());
  } else {
    for (const auto& [id, session] : prefix.range_in(sessions.all())) consider(session);
  }
  SearchSessions::Reply reply;
  page.write(reply, adding_to(reply.mutable_sessions()));
  reply.set_silent_recorders(index.fleet().unheard());
  return reply;
}

}  // namespace tickrec::gateway
