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
  // Newest first.
  protocol::SearchSessions::Reply search(Context& context) const;
};

}  // namespace tickrec::cli
