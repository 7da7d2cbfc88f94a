#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/command.hpp"
#include "gateway/api/json.hpp"
#include "os/revocations.hpp"
#include "os/signal.hpp"
#include "protocol/authority.hpp"
#include "protocol/settings_file.hpp"

namespace tickrec::cli {
namespace {

using namespace std::chrono_literals;
using Request = protocol::Drain;

// A recorder or a gateway that is only restarting is heard within this time.
constexpr auto kUnheardPatience = 10s;
// Longer than repair waits for a new recorder or a new mark to settle.
constexpr auto kStandstill = 30s;

struct Drain {
  std::string recorder;
  bool undo = false;
  bool lost = false;
  bool no_wait = false;

  void declare(Arguments& arguments) {
    arguments.required("RECORDER", recorder,
                       "Its id, address, host or machine, from 'tickrec status'");
    arguments.flag("--undo", undo, "Put it back to work");
    arguments.flag("--lost", lost, "It is gone for good: give up whatever only it holds");
    arguments.flag("--no-wait", no_wait, "Say how far the drain has come, and leave it going");
  }

  Exit run(Context& context) const {
    if (undo && lost) fail(Cause::kInvalid, "give --undo or --lost, not both");
    const Request::Reply reply = context.run(drain(context));
    const std::string name = printable(recorder);
    if (context.json()) {
      Context::print(api::to_json(reply));
    } else if (!reply.draining()) {
      fmt::print("Recorder {} takes new data again{}.\n", name,
                 undo ? "" : ": someone has undone its drain, so do not stop it");
    } else if (reply.safe_to_stop()) {
      fmt::print("Recorder {} is safe to stop: all its marks have their copies elsewhere.\n", name);
    } else if (reply.lost()) {
      fmt::print("Recorder {} is given up for lost.\n", name);
    } else if (reply.unheard()) {
      fmt::print(
          "Recorder {} cannot be heard, and may hold the last copy of some marks. Keep its disk, "
          "and start it. If it is gone for good, add --lost.\n",
          name);
    } else {
      fmt::print("Recorder {} is not yet safe to stop. {}.\n", name, left(reply));
    }
    if (!context.json() && reply.has_as_of() && !reply.as_of().confirmed())
      fmt::print(stderr, "The ledger has not confirmed this, so the drain may have been undone.\n");
    if (!undo && !reply.draining()) return Exit::kRefused;
    return is_under_way(reply) && !no_wait ? Exit::kRefused : Exit::kOk;
  }

  os::Task<Request::Reply> drain(Context& context) const {
    Request request;
    request.set_recorder(recorder);
    request.set_change(undo ? Request::STOP : lost ? Request::LOST : Request::START);
    protocol::ChangeRequests changes(context.host(), context.gateways());
    Request::Reply reply = co_await changes.send(request);
    request.set_recorder(to_hex(reply.recorder().id()));
    request.set_change(Request::NONE);
    const os::Loop& clock = context.host().loop;
    os::Time explain_at = clock.now() + kStandstill;
    bool has_told_of_room = false;
    for (os::Time heard = clock.now(); is_under_way(reply);) {
      if (reply.marks_without_room() > 0 && !std::exchange(has_told_of_room, true))
        co_await os::attempt(explain(context, "The drain has run out of room.", left(reply)));
      if (no_wait) break;
      if (!reply.unheard()) heard = clock.now();
      if (clock.now() > heard + kUnheardPatience) break;
      const std::string was_left = left(reply);
      if (clock.now() >= explain_at) {
        explain_at = os::kNever;
        const std::string news = "Nothing has moved for " + format_duration(kStandstill) + ".";
        co_await os::attempt(explain(context, news, was_left));
      }
      Context::progress(was_left);
      co_await os::sleep(context.host().loop, 500ms);
      reply = co_await context.gateways().call(request);
      if (left(reply) != was_left) explain_at = clock.now() + kStandstill;
    }
    Context::progress("");
    co_return reply;
  }

  static os::Task<> explain(Context& context, std::string news, std::string what_is_left) {
    const protocol::GetStatus question;
    const protocol::GetStatus::Reply status = co_await context.gateways().call(question);
    Context::progress("");
    fmt::print(stderr,
               "{} {}. Their copies need other machines that have room, in "
               "two zones if there are zones.\n",
               news, what_is_left);
    for (const std::string& warning : status.warnings())
      fmt::print(stderr, "Warning: {}\n", printable(warning));
  }

  static bool is_under_way(const Request::Reply& reply) {
    return reply.draining() && !reply.safe_to_stop() && !reply.lost();
  }

  static std::string left(const Request::Reply& reply) {
    return fmt::format("Marks to move: {}; sessions: {}", reply.marks_left(),
                       reply.sessions_left());
  }
};

struct Revoke {
  std::string token;
  std::string folder;

  void declare(Arguments& arguments) {
    arguments.required("TOKEN_ID", token, "The id that 'tickrec token' printed, or the file");
    arguments.optional("--dir", folder,
                       "For a server's file: the folder that has the cluster's key (default: that "
                       "of the settings file)");
  }

  Exit run(Context& context) const {
    std::map<std::string, std::string> file = settings_in_file();
    const std::string id =
        file.empty() ? token
                     : protocol::printed_token_id(protocol::read_token(file["token"]).token_id,
                                                  file["authority"]);
    const bool checked = protocol::has_check_digits(id);
    protocol::RevokeToken request;
    request.set_token_id(id);
    const Bytes digest =
        file.contains("certificate") ? os::certificate_digest(file["certificate"]) : "";
    const auto key = digest.empty() ? std::nullopt : find_key(context.settings());
    request.set_certificate(key ? notice_of(digest, *key, context.settings()) : digest);
    const protocol::RevokeToken::Reply reply = context.ask(request);
    if (context.json()) {
      Context::print(api::to_json(reply, id));
    } else {
      fmt::print("{} token with id {} is revoked{}\n", checked ? "The" : "Any", id, reach(reply));
      if (!reply.unconfirmed_gateways().empty()) {
        fmt::print(
            "These gateways did not answer. One that is cut off accepts it until it hears: {}.\n",
            printable(fmt::to_string(fmt::join(reply.unconfirmed_gateways(), ", "))));
      }
    }
    if (!digest.empty()) pass_on(key, digest);
    if (!checked) {
      fmt::print(stderr,
                 "That id has no check digits, so a wrong one cannot be noticed. To be sure, give "
                 "'tickrec revoke' the token's file.\n");
    }
    return Exit::kOk;
  }

  // None, if an id was given.
  std::map<std::string, std::string> settings_in_file() const {
    std::error_code too_long;
    if (!std::filesystem::is_regular_file(token, too_long)) return {};
    std::map<std::string, std::string> file{{"token", ""}};
    for (const auto& line : protocol::read_settings_file(token)) file[line.key] = line.value;
    return file;
  }

  // The first operator's settings lie beside the cluster's key.
  std::optional<protocol::Authority> find_key(const protocol::Settings& settings) const {
    if (!folder.empty()) return protocol::Authority::open(folder);
    if (!protocol::Authority::exists_in(settings.file.parent_path())) return std::nullopt;
    return protocol::Authority::open(settings.file.parent_path());
  }

  static Bytes notice_of(const Bytes& digest, const protocol::Authority& key,
                         const protocol::Settings& settings) {
    const Bytes signature = key.sign(os::revocation_text(digest));
    if (!os::verify(os::revocation_text(digest), signature, settings.credentials.authority))
      fail(Cause::kInvalid, "nothing was revoked: that is not this cluster's key; check --dir");
    return digest + signature;
  }

  static void pass_on(const std::optional<protocol::Authority>& key, BytesView digest) {
    if (key) key->note_revoked(digest);
    fmt::print(stderr,
               "Servers no longer trust its certificate. Rooms and commands do, until {}their "
               "setting 'revoked_certificates' has {}. {}\n",
               key ? "they next reach a sound server, or " : "", to_hex(digest),
               key ? "New files from 'tickrec token' have it."
                   : "To have servers tell them, run this again with --dir.");
  }

  static std::string reach(const protocol::RevokeToken::Reply& reply) {
    if (reply.unconfirmed().empty()) return " on every recorder.";
    std::vector<std::string> addresses;
    for (const auto& recorder : reply.unconfirmed()) addresses.push_back(recorder.address());
    return fmt::format(
        ", and can change nothing. These recorders did not answer, and may let it read and record "
        "until they hear: {}.",
        printable(fmt::to_string(fmt::join(addresses, ", "))));
  }
};

const Registered<Drain> kDrain(Topic::kCluster, "drain",
                               "Move everything off a recorder, and say when it can stop",
                               "tickrec drain rack2-07");
const Registered<Revoke> kRevoke(Topic::kCluster, "revoke", "End a token before it expires",
                                 "tickrec revoke 9c41d07a5be2f31864ad");

}  // namespace
}  // namespace tickrec::cli
