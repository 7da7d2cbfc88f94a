#include "cli/login.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <mutex>

#include "base/files.hpp"
#include "base/log.hpp"
#include "base/process.hpp"
#include "base/text.hpp"
#include "os/real_host.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::cli {
namespace {

namespace fs = std::filesystem;
using protocol::Login;
using protocol::Settings;
using namespace std::chrono_literals;

constexpr uint32_t kVersion = 1;
// A gateway may make several calls to the provider. No second gateway is asked meanwhile, since a
// provider that is shown one refresh token twice may take it for stolen.
constexpr os::Duration kRenewalTime = 25s;
constexpr int64_t kLongestPauseMs = 30'000;    // After a failure.
constexpr int64_t kLongestMarginMs = 300'000;  // For a call that is begun just before the end.

int64_t now_unix_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }
int64_t life_ms(const Login& login) { return login.expires_unix_ms() - login.renewed_unix_ms(); }
int64_t pause_ms(const Login& login) { return std::min(kLongestPauseMs, life_ms(login) / 8); }

bool is_half_spent(const Login& login) {
  const int64_t age_ms = now_unix_ms() - login.renewed_unix_ms();
  return age_ms < 0 || age_ms >= life_ms(login) / 2;
}

bool is_ending(const Login& login) {
  return now_unix_ms() >= login.expires_unix_ms() - std::min(kLongestMarginMs, life_ms(login) / 4);
}

bool is_due(const Login& login) {
  // Once it has expired, a person is trying again because nothing works.
  const bool is_paused = std::abs(now_unix_ms() - login.tried_unix_ms()) < pause_ms(login) &&
                         now_unix_ms() < login.expires_unix_ms();
  return is_half_spent(login) && !is_paused;
}

// The file itself is replaced, so it cannot carry the lock.
Fd lock_beside(const fs::path& file) {
  const std::string name = file.native() + ".lock";
  Fd lock(::open(name.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open " + printable(name));
  while (::flock(lock.get(), LOCK_EX) != 0) {
    if (errno != EINTR) fail_errno("lock " + printable(name));
  }
  return lock;
}

protocol::RenewToken::Reply call_gateway(const Settings& settings, const Login& login, bool ends) {
  os::Credentials credentials = settings.credentials;
  credentials.token = login.signer();
  credentials.renew = nullptr;
  os::RealHost real(std::move(credentials));
  protocol::RenewToken request;  // While it is empty, it only finds a gateway that answers.
  protocol::Gateways finder(real.host(), settings.gateways);
  real.run(finder.call(request));
  request.set_renewal(login.renewal());
  request.set_key(login.key());
  request.set_ends(ends);
  return real.run(protocol::call(real.host(), finder.in_turn().front(), request, kRenewalTime));
}

// It updates the renewal even if it throws.
void ask_gateway(const Settings& settings, Login& login) {
  const protocol::RenewToken::Reply reply = call_gateway(settings, login, false);
  const int64_t renewed_unix_ms = now_unix_ms();
  login.set_renewal(reply.renewal());
  if (reply.token().empty()) fail(Cause::kUnavailable, "{}", reply.trouble());
  login.set_token(reply.token());
  login.set_renewed_unix_ms(renewed_unix_ms);
  login.set_expires_unix_ms(renewed_unix_ms + reply.left_ms());
  login.clear_tried_unix_ms();
  login.clear_trouble();
}

// Shared by all of a process's threads and hosts.
class LiveToken {
 public:
  LiveToken(Settings settings, Login login)
      : settings_(std::move(settings)), login_(std::move(login)) {}

  std::string get() {
    const std::lock_guard lock(mutex_);
    if (!is_half_spent(login_) || std::chrono::steady_clock::now() < next_look_)
      return login_.token();
    try {
      look();
    } catch (const Error& error) {
      login_.set_trouble(error.what());
    }
    next_look_ = std::chrono::steady_clock::now() + 1ms * pause_ms(login_);
    if (is_ending(login_) && !login_.trouble().empty() && said_ != login_.trouble()) {
      said_ = login_.trouble();
      log::warning("your sign-in could not be renewed", "why", said_);
    }
    return login_.token();
  }

 private:
  void look() {
    login_ = read_login(settings_.login).value_or(login_);
    if (!is_due(login_)) return;
    if (is_ending(login_)) {
      login_ = renew_login(settings_);
      return;
    }
    // It outlives a short command, which would otherwise drop the answer.
    const Fd nothing(::open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null");
    ProcessOptions renewer{.arguments = {own_program(), "login", "--renew"},
                           .fds = {{0, nothing.get()}, {1, nothing.get()}, {2, nothing.get()}},
                           .own_session = true};
    if (!settings_.file.empty()) renewer.environment["TICKREC_CONFIG"] = settings_.file;
    for (const char* key : {"login", "gateways", "authority"}) {
      if (settings_.given.contains(key))
        renewer.arguments.push_back(protocol::setting_flag(key) + "=" + settings_.given.at(key));
    }
    Process(renewer).detach();
  }

  const Settings settings_;
  std::mutex mutex_;
  Login login_;
  os::Time next_look_ = os::Time::min();
  std::string said_;
};

}  // namespace

std::optional<Login> read_login(const fs::path& file) {
  if (std::error_code ignored; !fs::exists(file, ignored)) return std::nullopt;
  Login login;
  if (!login.ParseFromString(read_file(file)) || login.version() != kVersion) {
    fail(Cause::kInvalid, "{} is damaged, or is from a newer tickrec; run 'tickrec login URL'",
         printable(file.native()));
  }
  return login;
}

Login begin_login(const Settings& settings, Login fresh) {
  fresh.set_version(kVersion);
  ask_gateway(settings, fresh);
  fs::create_directories(settings.login.parent_path());
  const Fd lock = lock_beside(settings.login);
  write_file(settings.login, fresh.SerializeAsString(), 0600);
  return fresh;
}

Login renew_login(const Settings& settings) {
  const Fd lock = lock_beside(settings.login);
  std::optional<Login> login = read_login(settings.login);
  if (!login) fail(Cause::kDenied, "you have signed out; run 'tickrec login URL'");
  if (!is_due(*login)) return *login;
  try {
    ask_gateway(settings, *login);
  } catch (const Error& error) {
    login->set_tried_unix_ms(now_unix_ms());
    login->set_trouble(printable(error.what()));
  }
  write_file(settings.login, login->SerializeAsString(), 0600);
  return *login;
}

bool end_login(const Settings& settings) {
  if (settings.login.empty() || !fs::exists(settings.login)) return false;
  const Fd lock = lock_beside(settings.login);  // Or a renewal could bring it back.
  try {
    if (const std::optional<Login> login = read_login(settings.login))
      call_gateway(settings, *login, true);
  } catch (const Error& error) {
    log::warning("the provider was not told of your signing out", "why", error.what());
  }
  return fs::remove(settings.login);
}

void use_login(Settings& settings) {
  if (settings.login.empty() || !settings.credentials.token.empty()) return;
  std::optional<Login> login = read_login(settings.login);
  if (!login) return;
  settings.credentials.token = login->token();
  settings.credentials.renew = [live = std::make_shared<LiveToken>(settings, std::move(*login))] {
    return live->get();
  };
}

}  // namespace tickrec::cli
