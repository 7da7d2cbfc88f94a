#include "gateway/query/purged_marks.hpp"

#include "base/prefix.hpp"
#include "gateway/query/search.hpp"

namespace tickrec::gateway {
namespace {

using protocol::MarkSummary;
using protocol::SearchMarks;

// In a cursor, before the id that the page starts at.
constexpr std::string_view kPurgedPage = "old.";

// Nothing but an id is known of them, so no other condition can hold.
bool wants_purged(protocol::MarkFilter filter) {
  if (std::ranges::count(filter.states(), MarkSummary::RELEASED) == 0) return false;
  filter.clear_states();
  filter.clear_mark();
  return filter.ByteSizeLong() == 0;
}

os::Task<> fill_page(const Index& index, LedgerFeed& feed, MarkId first, MarkId last, size_t limit,
                     SearchMarks::Reply& reply) {
  for (;;) {
    const std::vector<format::Tombstone> purges =
        co_await feed.read_purges(first, last, kLongestPage + 1);
    for (const format::Tombstone& purge : purges | std::views::take(kLongestPage)) {
      const MarkId id(purge.mark());
      Mark spare;
      if (const Mark* known = index.marks().peek(id, spare); known != nullptr && known->release())
        continue;
      if (std::cmp_equal(reply.marks_size(), limit)) {
        reply.set_next(fmt::format("{}{}", kPurgedPage, id));
        co_return;
      }
      MarkSummary& summary = *reply.add_marks();
      summary.mutable_mark()->set_id(id.bytes());
      summary.set_state(MarkSummary::RELEASED);
      *summary.mutable_release() = purge;
    }
    if (purges.size() <= kLongestPage) co_return;
    first = MarkId(purges.back().mark());
  }
}

}  // namespace

os::Task<Bytes> search_with_purged(const Index& index, LedgerFeed& feed, SearchMarks request,
                                   Now now) {
  const Prefix<MarkId> prefix(request.filter().mark());
  const size_t limit = std::min<size_t>(request.limit(), kLongestPage);
  MarkId first = prefix.lowest();
  if (request.after().starts_with(kPurgedPage)) {
    first = std::max(first, MarkId::parse(request.after().substr(kPurgedPage.size())));
    request.clear_after();
    request.set_limit(0);
  }
  if (!index.has_purges() || !wants_purged(request.filter()))
    co_return search_serialised(index, request, now);
  SearchMarks::Reply reply = search(index, request, now);
  const uint64_t indexed = reply.marks_size();
  if (reply.next().empty() && limit > 0)
    co_await fill_page(index, feed, first, prefix.highest(), limit, reply);
  reply.set_total(reply.total() +
                  (prefix.hex().empty() ? index.forgotten_purges() : reply.marks_size() - indexed));
  co_return reply.SerializeAsString();
}

}  // namespace tickrec::gateway
