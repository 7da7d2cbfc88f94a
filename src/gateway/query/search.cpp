#include "gateway/query/search.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <charconv>

#include "base/limits.hpp"
#include "base/prefix.hpp"
#include "gateway/query/summaries.hpp"

namespace tickrec::gateway {
namespace {

using protocol::MarkSummary;
using protocol::SearchMarks;
using protocol::SearchSessions;

constexpr size_t kPageBytes = 16 * limits::kMiB;

// Collects the newest entries after a cursor. A cursor names an entry's time and id, so a list that
// is read in pages repeats and skips nothing, whatever is added or released meanwhile.
template <typename Id>
class Page {
 public:
  using Key = std::pair<int64_t, Id>;

  Page(const std::string& after, size_t limit) : limit_(std::min(limit, kLongestPage)) {
    if (after.empty()) return;
    const char* end = after.data() + after.size();
    int64_t time = 0;
    const auto [rest, error] = std::from_chars(after.data(), end, time);
    if (error != std::errc() || rest == end || *rest != '.') {
      fail(Cause::kInvalid, "'after' must be the 'next' of an earlier page");
    }
    after_ = {time, Id::parse({rest + 1, end})};
  }

  void offer(const Key& key) {
    ++total_;
    if ((after_ && key >= *after_) || (is_full() && key < newest_.front())) return;
    newest_.push_back(key);
    std::ranges::push_heap(newest_, std::greater<>());
    if (newest_.size() <= limit_ + 1) return;
    std::ranges::pop_heap(newest_, std::greater<>());
    newest_.pop_back();
  }

  // To offer entries from just before this backwards, until it is full, is as good as to offer all.
  Key start() const { return after_.value_or(Key(INT64_MAX, Id(Bytes(Id::kSize, '\xff')))); }
  bool is_full() const { return newest_.size() > limit_; }
  void set_total(uint64_t total) { total_ = total; }

  // `add(id)` puts one into the reply, and returns its size.
  template <typename Reply, typename Add>
  void write(Reply& reply, Add add) {
    reply.set_total(total_);
    std::ranges::sort(newest_, std::greater<>());
    const size_t count = std::min(limit_, newest_.size());
    size_t written = 0;
    for (size_t bytes = 0; written < count && bytes < kPageBytes; ++written)
      bytes += add(newest_[written].second);
    if (written == 0 || written == newest_.size()) return;
    const auto& [time, id] = newest_[written - 1];
    reply.set_next(fmt::format("{}.{}", time, id));
  }

 private:
  size_t limit_;
  std::optional<Key> after_;
  uint64_t total_ = 0;
  std::vector<Key> newest_;  // A heap with the oldest on top. One more shows that others follow.
};

class UsageByOwner {
 public:
  void add(std::string_view owner, uint64_t bytes) {
    auto known = by_name_.find(owner);
    if (known == by_name_.end()) {
      SearchMarks::Usage& added = owners_.emplace_back();
      added.set_owner(std::string(owner));
      known = by_name_.emplace(added.owner(), &added).first;
    }
    SearchMarks::Usage& usage = *known->second;
    usage.set_marks(usage.marks() + 1);
    usage.set_bytes(usage.bytes() + bytes);
  }
  void write(SearchMarks::Reply& reply) {
    std::ranges::sort(owners_, {}, [](const SearchMarks::Usage& usage) {
      return std::pair(~usage.bytes(), std::string_view(usage.owner()));
    });
    for (SearchMarks::Usage& usage : owners_) *reply.add_usage() = std::move(usage);
  }

 private:
  std::deque<SearchMarks::Usage> owners_;
  boost::unordered_flat_map<std::string_view, SearchMarks::Usage*, std::hash<std::string_view>>
      by_name_;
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

bool is_listed(std::optional<MarkState> state) { return state && state != MarkSummary::RELEASED; }

void offer_newest(const Marks& marks, Page<MarkId>& page) {
  const Groups& groups = marks.groups();
  marks.table().walk_back(page.start(), [&](const Card& card) {
    if (is_listed(groups[card.group].state)) page.offer({card.made_unix_ms, card.id});
    return !page.is_full();
  });
  uint64_t total = 0;
  for (int state = MarkSummary::State_MIN; state <= MarkSummary::State_MAX; ++state) {
    if (is_listed(static_cast<MarkState>(state)))
      total += groups.count(static_cast<MarkState>(state));
  }
  page.set_total(total);
}

// Makes the `add` of Page::write() from one that takes a summary.
template <typename Entry, typename Store, typename Add>
auto summarizing(const Store& store, Add add) {
  return [&store, add](const auto& id) {
    Entry spare;
    const Entry* const entry = store.peek(id, spare);
    return entry != nullptr ? static_cast<size_t>(add(summarize(*entry))) : 0;
  };
}

template <typename Add>
void search_into(SearchMarks::Reply& reply, Add add, const Index& index, const SearchMarks& request,
                 const Now& now) {
  const MarkMatcher matcher(request.filter(), index, now);
  for (const std::string& name : request.filter().short_without()) {
    if (is_unknown(index.fleet(), name)) reply.add_unknown_recorders(name);
  }
  Page<MarkId> page(request.after(), request.limit());
  UsageByOwner usage;
  // In any other list, a release must not move a mark from one page to another.
  const auto& states = request.filter().states();
  const bool only_released =
      !states.empty() && std::ranges::count(states, MarkSummary::RELEASED) == states.size();
  const auto consider = [&](const Card& card) {
    if (!matcher.is_age_sure(card)) return reply.set_age_in_doubt(reply.age_in_doubt() + 1);
    page.offer({only_released ? card.details.released_unix_ms() : card.made_unix_ms, card.id});
    if (!request.usage()) return;
    const std::string_view owner = matcher.fact(card, "owner");
    usage.add(owner.empty() ? card.details.tester() : owner, card.details.bytes());
  };
  if (wants_all(request)) {
    offer_newest(index.marks(), page);
  } else {
    matcher.for_each(only_released || request.usage(), consider);
  }
  page.write(reply, summarizing<Mark>(index.marks(), add));
  usage.write(reply);
  reply.set_silent_recorders(index.fleet().unheard());
  index.require_sound_since(index.fresh_starts());
}

// Ids are random, so each digit of a prefix leaves a sixteenth.
SearchSize size_among(uint64_t entries, size_t digits, bool scans, uint64_t limit) {
  const uint64_t candidates = entries >> std::min<size_t>(4 * digits, 63);
  return {scans ? candidates : 0, std::min({candidates, limit, kLongestPage})};
}

}  // namespace

std::function<bool(const Mark&)> matcher_for(const Index& index, const protocol::MarkFilter& filter,
                                             const Now& now) {
  return std::bind_front(&MarkMatcher::matches, MarkMatcher(filter, index, now));
}

SearchSize size_of(const Index& index, const SearchMarks& request) {
  const protocol::MarkFilter& filter = request.filter();
  const size_t digits = (filter.mark().empty() ? filter.session() : filter.mark()).size();
  return size_among(index.marks().size(), digits, !wants_all(request), request.limit());
}

SearchSize size_of(const Index& index, const SearchSessions& request) {
  const bool scans = request.live() || !request.text().empty() || !request.session().empty();
  // Sessions are scanned row by row, which takes this many times as long as packed cards do.
  constexpr uint64_t kCardsForEachRow = 4;
  SearchSize size =
      size_among(index.sessions().size(), request.session().size(), scans, request.limit());
  size.scanned *= kCardsForEachRow;
  return size;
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
  Page<SessionId> page(request.after(), request.limit());
  const Sessions& sessions = index.sessions();
  if (request.live()) {
    for (const KnownSession* session : sessions.live()) {
      if (prefix.matches(session->id.view()) && (text.empty() || is_named(session->info, text)))
        page.offer({session->info.started_unix_ms(), session->id});
    }
  } else if (text.empty() && prefix.hex().empty()) {
    sessions.walk_back(page.start(), [&](const Sessions::Key& key) {
      page.offer(key);
      return !page.is_full();
    });
    page.set_total(sessions.size());
  } else {
    sessions.scan(prefix, text, [&](const Sessions::Key& key) { page.offer(key); });
  }
  SearchSessions::Reply reply;
  page.write(reply, summarizing<KnownSession>(sessions, adding_to(reply.mutable_sessions())));
  index.require_sound_since(index.fresh_starts());
  reply.set_silent_recorders(index.fleet().unheard());
  return reply;
}

}  // namespace tickrec::gateway
