#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/process.hpp"
#include "base/text.hpp"
#include "cli/command.hpp"
#include "cli/login.hpp"
#include "format/object.hpp"
#include "http/client/url.hpp"
#include "http/server.hpp"
#include "os/signal.hpp"
#include "protocol/settings_file.hpp"

namespace tickrec::cli {
namespace {

namespace fs = std::filesystem;
using protocol::Settings;
using namespace std::chrono_literals;

constexpr size_t kSecretBytes = 32;
constexpr os::Duration kLongestWait = 15min;
constexpr os::Duration kTimeToShow = 5s;

// The page sends the browser here once its user has signed in (RFC 8252, section 7.3). What it
// brings is of no use without this process's key, and it is sent on to an address without it.
class Landing : public http::Handler {
 public:
  using Take = std::function<std::string(const http::Request&)>;

  // `take` says what to show, or throws.
  Landing(os::RealHost& real, uint64_t port, std::string state, Take take)
      : real_(real),
        state_(std::move(state)),
        take_(std::move(take)),
        changed_(real.loop()),
        server_(real, fmt::format("127.0.0.1:{}", port), {}, *this) {}

  std::string port() const { return std::to_string(os::split_address(server_.address()).port); }

  // Throws what `take` has.
  os::Task<> wait() {
    if (!outcome_) co_await changed_.wait_for(kLongestWait);
    if (!outcome_) fail(Cause::kUnavailable, "nobody signed in within {}", format_duration(15min));
    if (!is_shown_) co_await changed_.wait_for(kTimeToShow);
    co_await os::yield(real_.loop());  // The answer leaves first.
    if (!*outcome_) throw Error(outcome_->error());
  }

 private:
  Admission admit(http::Request& request) override {
    if (request.method == "GET" && request.text("state") == state_) return uint64_t{0};
    return page(400, "This is not the sign-in that tickrec is waiting for.");
  }

  os::Task<http::Response> answer(http::Request request) override {
    changed_.notify();
    if (outcome_) {
      is_shown_ = true;
      co_return *outcome_ ? page(200, **outcome_ + " You can close this tab.")
                          : page(400, fmt::format("Not signed in: {}", outcome_->error().what()));
    }
    try {
      outcome_ = take_(request);
    } catch (const Error& error) {
      outcome_ = error;
    }
    http::Response onward = page(303, "");
    onward.headers["Location"] = "/?state=" + state_;
    co_return onward;
  }

  static http::Response page(int status, const std::string& text) {
    return {status,
            "text/plain; charset=utf-8",
            text + "\n",
            {{"X-Content-Type-Options", "nosniff"}, {"Cache-Control", "no-store"}}};
  }

  os::RealHost& real_;
  const std::string state_;
  const Take take_;
  std::optional<os::Outcome<std::string>> outcome_;
  bool is_shown_ = false;
  os::Signal changed_;
  http::Server server_;
};

void open_in_browser(const std::string& link) {
  const auto variable = [](const char* name) {
    const char* const value = std::getenv(name);
    return std::string(value != nullptr ? value : "");
  };
  if (variable("DISPLAY").empty() && variable("WAYLAND_DISPLAY").empty()) return;
  try {
    Process({.arguments = {"xdg-open", link}, .fds = {{1, STDERR_FILENO}}, .own_session = true})
        .detach();
  } catch (const Error& error) {
    fmt::print(stderr, "No browser was opened: {}\n", error.what());
  }
}

std::map<std::string, std::string> lines_of(const std::vector<protocol::SettingLine>& lines) {
  std::map<std::string, std::string> values;
  for (const protocol::SettingLine& line : lines)
    values[boost::to_lower_copy(boost::replace_all_copy(line.key, "-", "_"))] = line.value;
  return values;
}

// The user's own settings file, which may not exist yet.
class OwnFile {
 public:
  explicit OwnFile(const Context& context)
      : path_(fs::absolute(protocol::own_settings_file(context.flags()))) {
    if (exists(path_)) lines_ = lines_of(protocol::read_settings_file(path_));
  }

  const fs::path& path() const { return path_; }
  bool has_token() const { return lines_.contains("token"); }
  fs::path login() const { return path_.parent_path() / login_name(); }

  // It keeps every setting that is not the cluster's.
  void write(const Settings& cluster) const {
    protocol::Membership member{cluster.gateways, cluster.recorders, cluster.credentials,
                                cluster.copies, lines_};
    member.credentials.token.clear();
    for (const char* key : {"gateways", "recorders", "authority", "copies", "revoked_certificates"})
      member.more.erase(key);
    member.more["login"] = login_name();
    write_file(path_, protocol::settings_text(member), 0600);
  }

 private:
  std::string login_name() const {
    return lines_.contains("login") ? lines_.at("login") : path_.stem().native() + ".login";
  }

  const fs::path path_;
  std::map<std::string, std::string> lines_;
};

struct Login {
  std::string page;
  uint64_t port = 0;
  bool renews = false;

  void declare(Arguments& arguments) {
    arguments.optional("URL", page, "The web page's address (default: the last one)");
    arguments.optional("--port", port,
                       "The local port to which the browser returns (default: any)");
    arguments.flag("--renew", renews,
                   "Only renew the token, if that is due. Commands do it themselves");
  }

  std::string page_of(const OwnFile& file) const {
    std::string url = boost::trim_copy(page);
    if (url.empty()) url = read_login(file.login()).value_or(protocol::Login()).page();
    if (url.empty())
      fail(Cause::kInvalid, "name the web page, as in 'tickrec login https://tickrec.example'");
    if (url.find("://") == std::string::npos) url = "https://" + url;
    const http::Origin origin = http::origin_of(url, "the web page's address");
    if (origin.scheme != "https" && !origin.is_loopback())
      fail(Cause::kInvalid, "the web page's address must start with https://");
    // It may have been copied from one of the page's views.
    url = url.substr(0, url.find_first_of("?#"));
    const size_t path = url.find('/', url.find("://") + 3);
    if (path != std::string::npos) {
      url = url.substr(0, url.find("/marks/", path));
      if (url.size() > path && url.substr(path).ends_with("/cluster")) url.resize(url.rfind('/'));
    }
    return boost::trim_right_copy_if(url, boost::is_any_of("/"));
  }

  static protocol::Login take(const OwnFile& file, protocol::Login login,
                              const http::Request& request) {
    if (const std::string why = request.text("error"); !why.empty())
      fail(Cause::kDenied, "{}", printable(why));
    std::map<std::string, std::string> sent =
        lines_of(protocol::parse_settings(request.text("settings"), "the page's settings"));
    std::erase_if(sent, [](const auto& line) {
      return !std::set<std::string>{
          "gateways", "recorders", "authority", "copies", "revoked_certificates", "token"}
                  .contains(line.first);
    });
    Settings cluster = protocol::restore_settings(sent);
    cluster.login = file.login();
    login.set_signer(cluster.credentials.token);
    login.set_renewal(request.text("renewal"));
    login = begin_login(cluster, std::move(login));
    file.write(cluster);
    return login;
  }

  static std::string greeting(const protocol::Login& login) {
    const protocol::Caller caller = protocol::read_token(login.token());
    return fmt::format("Signed in as {}, with the role {}.", printable(caller.name),
                       protocol::role_name(caller.role));
  }

  protocol::Login sign_in(const Context& context) const {
    const OwnFile file(context);
    if (file.has_token()) {
      fail(
          Cause::kRefused,
          "{} has a token, which would be lost. Delete that line, or name a new file with --config",
          printable(file.path().native()));
    }
    if (port > UINT16_MAX) fail(Cause::kInvalid, "--port is at most {}", UINT16_MAX);
    os::RealHost real;
    const std::string state = to_hex(real.host().random.bytes(kSecretBytes));
    protocol::Login login;
    login.set_page(page_of(file));
    login.set_key(to_hex(real.host().random.bytes(kSecretBytes)));
    Landing landing(real, port, state, [&](const http::Request& request) {
      login = take(file, login, request);
      return greeting(login);
    });
    const std::string link =
        login.page() + "/login?" +
        http::form_encode({{"port", landing.port()},
                           {"state", state},
                           {"challenge", format::object_id(login.key()).hex()}});
    fmt::print(stderr, "Open this in a browser on this computer:\n  {}\n", link);
    open_in_browser(link);
    real.run(landing.wait());
    return login;
  }

  static protocol::Login renew(Context& context) {
    if (context.settings().login.empty())
      fail(Cause::kDenied, "you have not signed in; run 'tickrec login URL'");
    const protocol::Login login = renew_login(context.settings());
    if (!login.trouble().empty()) fail(Cause::kUnavailable, "{}", login.trouble());
    return login;
  }

  Exit run(Context& context) const {
    if (renews && !page.empty()) fail(Cause::kInvalid, "--renew takes no address");
    const protocol::Login login = renews ? renew(context) : sign_in(context);
    if (!context.json()) {
      fmt::print("{}\n", greeting(login));
      return Exit::kOk;
    }
    const protocol::Caller caller = protocol::read_token(login.token());
    Context::print({{"name", caller.name},
                    {"role", protocol::role_name(caller.role)},
                    {"token", login.token()},
                    {"expires_unix_ms", caller.expires_unix_ms}});
    return Exit::kOk;
  }
};

struct Logout {
  void declare(Arguments& /*arguments*/) {}

  Exit run(Context& context) const {
    const bool was_signed_in = end_login(protocol::load_settings(context.flags()));
    if (context.json()) {
      Context::print({{"was_signed_in", was_signed_in}});
    } else {
      fmt::print("{}\n",
                 was_signed_in ? "Signed out on this computer." : "You were not signed in.");
    }
    return Exit::kOk;
  }
};

const Registered<Login> kLogin(Topic::kCluster, "login", "Sign in with your studio's account",
                               "tickrec login https://tickrec.example");
const Registered<Logout> kLogout(Topic::kCluster, "logout", "End the sign-in of 'tickrec login'",
                                 "tickrec logout");

}  // namespace
}  // namespace tickrec::cli
