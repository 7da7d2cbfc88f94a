#include "cli/session_choice.hpp"

#include "base/limits.hpp"
#include "base/text.hpp"
#include "cli/mark_choice.hpp"
#include "cli/target.hpp"

namespace tickrec::cli {

void SessionChoice::declare_names(Arguments& arguments) {
  arguments.optional("--text", text, "Part of the name of a session's room, game, map or machine");
  arguments.optional("--session", session, "A session's id, or its first few digits");
  arguments.optional("--game", game, "Only sessions of this game");
  arguments.optional("--room", room, "Only sessions of this room");
  arguments.optional("--map", map, "Only sessions on this map");
  arguments.optional("--build", build, "Only sessions of the build whose id starts so");
}

std::map<std::string, std::string*> SessionChoice::names() {
  return {{"text", &text}, {"session", &session}, {"game", &game},
          {"room", &room}, {"map", &map},         {"build", &build}};
}

void SessionChoice::declare(Arguments& arguments) {
  declare_names(arguments);
  arguments.optional("--newer-than", newer_than, "Only sessions that began within, such as 2d");
  arguments.flag("--live", live, "Only rooms that are running");
}

protocol::SearchSessions::Reply SessionChoice::read_newest(Context& context, uint64_t limit) const {
  check_text("the search", text, limits::kNoteBytes);
  if (!is_hex(build) || !is_hex(session))
    fail(Cause::kInvalid, "--build and --session take an id, as 'tickrec show' prints it");
  protocol::SearchSessions request;
  request.set_text(text);
  request.set_session(session);
  request.set_live(live);
  return read_pages(context, request, limit, [](auto& reply) { return reply.mutable_sessions(); });
}

bool SessionChoice::wants(const format::SessionInfo& info) const {
  if (info.rebased() && session.empty()) return false;  // It only repeats a room's steps.
  std::string build_id = build;
  for (char& digit : build_id) digit = static_cast<char>(std::tolower(digit));
  return (game.empty() || info.game() == game) && (room.empty() || info.room() == room) &&
         (map.empty() || info.map() == map) && to_hex(info.build()).starts_with(build_id);
}

protocol::SearchSessions::Reply SessionChoice::search(Context& context) const {
  const int64_t earliest =
      newer_than.empty() ? INT64_MIN
                         : context.host().loop.unix_ms() - parse_long_duration(newer_than).count();
  auto found = read_newest(context, 0);
  const auto is_unwanted = [&](const protocol::SessionSummary& summary) {
    const format::SessionInfo& info = summary.session();
    return !wants(info) || info.started_unix_ms() < earliest;
  };
  auto& sessions = *found.mutable_sessions();
  sessions.erase(std::remove_if(sessions.begin(), sessions.end(), is_unwanted), sessions.end());
  return found;
}

}  // namespace tickrec::cli
