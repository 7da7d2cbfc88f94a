#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cli/command.hpp"
#include "protocol/gateway.pb.h"

namespace tickrec::cli {

// The flags by which a command chooses marks: --text, --tester, --tag, --older-than and so on.
class MarkChoice {
 public:
  // `except` names a flag that the command needs for something else, such as "build".
  void declare(Arguments& arguments, std::string_view except = "");
  // For a command that sets some of these itself. Those flags are then like --if-status.
  void declare_as_conditions(Arguments& arguments, const std::set<std::string_view>& set_keys);
  bool empty() const;
  protocol::MarkFilter filter() const;

 private:
  std::map<std::string, std::optional<std::string>> given_;
};

// Reads a list page by page into one reply, up to `limit` entries, or all if that is 0.
// `entries(reply)` gives a pointer to its list.
template <typename Request, typename Entries>
typename Request::Reply read_pages(Context& context, Request request, uint64_t limit,
                                   Entries entries) {
  typename Request::Reply all;
  do {
    const uint64_t left = limit == 0 ? UINT32_MAX : limit - entries(all)->size();
    request.set_limit(std::min<uint64_t>(left, UINT32_MAX));
    request.set_after(all.next());
    typename Request::Reply page = context.ask(request);
    entries(all)->MergeFrom(*entries(page));
    entries(page)->Swap(entries(all));
    page.set_silent_recorders(std::max(page.silent_recorders(), all.silent_recorders()));
    if constexpr (requires { page.as_of(); }) {
      // The list is as old as its first page, and confirmed only if every page is.
      const uint64_t version = (all.has_as_of() ? all : page).as_of().version();
      if (all.has_as_of() && page.as_of().confirmed()) *page.mutable_as_of() = all.as_of();
      page.mutable_as_of()->set_version(version);
    }
    all = std::move(page);
  } while (!all.next().empty() && (limit == 0 || std::cmp_less(entries(all)->size(), limit)));
  return all;
}

// The newest `limit` marks that match, or all if that is 0.
protocol::SearchMarks::Reply search_marks(Context& context, const protocol::MarkFilter& filter,
                                          uint64_t limit = 0);

// For a list from which marks are chosen for a change. Throws kUnavailable.
void require_confirmed(const protocol::AsOf& as_of);
// Shows the forecast of a change to many marks, and asks whether to go on. Throws kRefused, also if
// there is no terminal. `done` completes "nothing was ...".
void confirm(const std::string& forecast, std::string_view done);
// "1 mark", "2 marks".
std::string count_of(size_t marks);

// Whether an id that someone typed is a session's rather than a mark's. Throws kInvalid if it is
// both.
bool names_session(Context& context, const std::string& id);

// For before a change, after which an answer of kUnavailable leaves its effect in doubt. Throws
// that if one of the first few ids can be neither found nor ruled out.
void look_up_typed_ids(Context& context, const std::vector<std::string>& marks);

}  // namespace tickrec::cli
