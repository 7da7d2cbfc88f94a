#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/command.hpp"
#include "gateway/api/json.hpp"
#include "os/signal.hpp"

namespace tickrec::cli {
namespace {

using namespace std::chrono_literals;
using Request = protocol::Drain;

struct Drain {
  std::string recorder;
  bool undo = false;
  bool no_wait = false;

  void declare(Arguments& arguments) {
    arguments.required("RECORDER", recorder,
                       "Its id, address, host or machine, from 'tickrec status'");
    arguments.flag("--undo", undo, "Put it back to work");
    arguments.flag("--no-wait", no_wait, "Say how far the drain has come, and leave it going");
  }

  Exit run(Context& context) const {
    const Request::Reply reply = context.run(drain(context));
    const std::string name = printable(recorder);
    if (context.json()) {
      Context::print(api::to_json(reply));
    } else if (!reply.draining()) {
      fmt::print("Recorder {} takes new data again.\n", name);
    } else if (reply.safe_to_stop()) {
      fmt::print("Recorder {} is safe to stop: all its marks have their copies elsewhere.\n", name);
    } else {
      fmt::print("Recorder {} is not yet safe to stop. {}.\n", name, left(reply));
    }
    return Exit::kOk;
  }

  os::Task<Request::Reply> drain(Context& context) const {
    Request request;
    request.set_recorder(recorder);
    request.set_change(undo ? Request::STOP : Request::START);
    Request::Reply reply = co_await context.gateways().call(request);
    request.set_recorder(to_hex(reply.recorder().id()));
    request.set_change(Request::NONE);
    while (!no_wait && reply.draining() && !reply.safe_to_stop()) {
      Context::progress(left(reply));
      co_await os::sleep(context.host().loop, 500ms);
      reply = co_await context.gateways().call(request);
    }
    Context::progress("");
    co_return reply;
  }

  static std::string left(const Request::Reply& reply) {
    return fmt::format("Marks to move: {}; sessions: {}", reply.marks_left(),
                       reply.sessions_left());
  }
};

struct Revoke {
  std::string token;

  void declare(Arguments& arguments) {
    arguments.required("TOKEN_ID", token, "The id that 'tickrec token' printed");
  }

  Exit run(Context& context) const {
    protocol::RevokeToken request;
    request.set_token_id(protocol::parse_token_id(token));
    context.ask(request);
    if (context.json()) {
      Context::print({{"revoked", token}});
    } else {
      fmt::print(
          "The token with id {} is revoked. Every server that a gateway can reach knows within "
          "seconds.\n",
          token);
    }
    return Exit::kOk;
  }
};

const Registered<Drain> kDrain(Topic::kCluster, "drain",
                               "Move everything off a recorder, and say when it can stop",
                               "tickrec drain rack2-07");
const Registered<Revoke> kRevoke(Topic::kCluster, "revoke", "End a token before it expires",
                                 "tickrec revoke 9c41d07a5be2f318");

}  // namespace
}  // namespace tickrec::cli
