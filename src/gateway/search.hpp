#pragma once

#include "gateway/calendars.hpp"
#include "gateway/index.hpp"

// Searches read the index, in memory, and build only the page that was asked for.
namespace tickrec::gateway {

constexpr size_t kLongestPage = 5000;

protocol::SearchMarks::Reply search(const Index& index, const protocol::SearchMarks& request,
                                    AgreedTime now);
protocol::SearchSessions::Reply search(const Index& index, const protocol::SearchSessions& request);

// Whether `name` is its machine, its address, its host or the start of its id.
bool is_called(const protocol::RecorderInfo& recorder, const std::string& name);

}  // namespace tickrec::gateway
