#pragma once

#include "cli/command.hpp"
#include "protocol/gateway.pb.h"

namespace tickrec::cli {

// The flags by which a command chooses sessions. With none, it has them all.
struct SessionChoice {
  std::string text;
  std::string session;
  std::string game;
  std::string room;
  std::string map;
  std::string build;
  std::string newer_than;
  bool live = false;

  void declare(Arguments& arguments);
  // Only the flags that do not choose by time.
  void declare_names(Arguments& arguments);
  // Those flags' values, by their names.
  std::map<std::string, std::string*> names();
  // Newest first.
  protocol::SearchSessions::Reply search(Context& context) const;

  // The two halves of that. A gateway chooses by `text`, `session` and `live`, and gives up to
  // `limit` sessions, or all if that is 0. wants() chooses by the other names.
  protocol::SearchSessions::Reply read_newest(Context& context, uint64_t limit) const;
  bool wants(const format::SessionInfo& info) const;
};

}  // namespace tickrec::cli
