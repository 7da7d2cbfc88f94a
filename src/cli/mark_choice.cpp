#include "cli/mark_choice.hpp"

#include <unistd.h>

#include <algorithm>
#include <iostream>
#include <ranges>

#include "gateway/api/mark_filter.hpp"

namespace tickrec::cli {

void MarkChoice::declare(Arguments& arguments, std::string_view except) {
  for (const api::FilterKey& key : api::filter_keys()) {
    if (key.name == except) continue;
    arguments.optional(protocol::setting_flag(key.name), given_[key.name], key.help);
  }
}

void MarkChoice::declare_as_conditions(Arguments& arguments,
                                       const std::set<std::string_view>& set_keys) {
  for (const api::FilterKey& key : api::filter_keys()) {
    const std::string name =
        fmt::format("{}{}", set_keys.contains(key.name) ? "if_" : "", key.name);
    arguments.optional(protocol::setting_flag(name), given_[key.name], key.help);
  }
}

bool MarkChoice::empty() const {
  return std::ranges::none_of(given_, [](const auto& entry) { return entry.second.has_value(); });
}

protocol::MarkFilter MarkChoice::filter() const {
  std::map<std::string, std::string> given;
  for (const auto& [key, text] : given_) {
    if (text) given[key] = *text;
  }
  return api::parse_filter(given);
}

protocol::SearchMarks::Reply search_marks(Context& context, const protocol::MarkFilter& filter,
                                          uint64_t limit) {
  protocol::SearchMarks request;
  *request.mutable_filter() = filter;
  return read_pages(context, request, limit, [](auto& reply) { return reply.mutable_marks(); });
}

void require_confirmed(const protocol::AsOf& as_of) {
  if (as_of.confirmed()) return;
  fail(Cause::kUnavailable,
       "nothing was changed: the ledger cannot confirm which marks match; see 'tickrec status'");
}

void confirm(const std::string& forecast, std::string_view done) {
  if (::isatty(STDIN_FILENO) != 1) fail(Cause::kRefused, "{} Add --yes to do it.", forecast);
  fmt::print(stderr, "{} Go on? [y/N] ", forecast);
  std::string answer;
  std::getline(std::cin, answer);
  if (answer != "y" && answer != "Y" && answer != "yes")
    fail(Cause::kRefused, "nothing was {}", done);
}

std::string count_of(size_t marks) {
  return fmt::format("{} mark{}", marks, marks == 1 ? "" : "s");
}

bool names_session(Context& context, const std::string& id) {
  return context.run(context.directory().names_session(id));
}

void look_up_typed_ids(Context& context, const std::vector<std::string>& marks) {
  constexpr int kMostTyped = 10;  // More come from a script, and each costs a round trip.
  for (const std::string& mark : marks | std::views::take(kMostTyped)) {
    protocol::DescribeMark request;
    request.set_mark(mark);
    auto found = context.run(os::attempt(context.gateways().call(request)));
    if (!found && found.error().cause() == Cause::kUnavailable)
      fail(Cause::kUnavailable, "nothing was changed, since {}", found.error().what());
    if (!found || !found->as_of().confirmed()) return;  // The change says what is wrong.
  }
}

}  // namespace tickrec::cli
