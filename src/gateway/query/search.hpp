#pragma once

#include "gateway/index/index.hpp"
#include "gateway/query/mark_matcher.hpp"
#include "gateway/query/search_turns.hpp"

// Searches read the index's cards, and build only the page that was asked for.
namespace tickrec::gateway {

constexpr size_t kLongestPage = 5000;

protocol::SearchMarks::Reply search(const Index& index, const protocol::SearchMarks& request,
                                    const Now& now);
// The same, for sending. Each mark is serialised at once: to allocate and free a whole page of them
// was most of the work.
Bytes search_serialised(const Index& index, const protocol::SearchMarks& request, const Now& now);
protocol::SearchSessions::Reply search(const Index& index, const protocol::SearchSessions& request);

// Whether a mark passes `filter`, which must outlive it.
std::function<bool(const Mark&)> matcher_for(const Index& index, const protocol::MarkFilter& filter,
                                             const Now& now);

SearchSize size_of(const Index& index, const protocol::SearchMarks& request);
SearchSize size_of(const Index& index, const protocol::SearchSessions& request);

}  // namespace tickrec::gateway
