#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/json.hpp"
#include "os/real_host.hpp"
#include "protocol/change_requests.hpp"
#include "protocol/directory.hpp"
#include "protocol/rpc.hpp"
#include "protocol/settings.hpp"

namespace CLI {
class App;
}

// How a file adds a command to the program:
//
//   struct Show {
//     std::string mark;
//     void declare(Arguments& arguments) { arguments.required("MARK", mark, "A mark's id"); }
//     Exit run(Context& context) const { ... }
//   };
//   const Registered<Show> kShow(Topic::kMarks, "show", "Describe a mark", "tickrec show 3fa9c2");
namespace tickrec::cli {

// An Error that leaves a command is printed, and gives kRefused if that is its cause, else
// kCouldNotRun.
enum class Exit : uint8_t {
  kOk = 0,
  kDiffers = 1,
  kCouldNotRun = 2,
  kRefused = 3,
  kCheckFailed = 4,
  kInconclusive = 5,
  kSkip = 125,  // What `git bisect run` takes for "cannot be tested".
};

// A command's arguments. A name that starts with "--" is an option, and any other is positional.
// T is std::string, uint64_t or double, a std::optional of one, or std::vector<std::string>.
// An option may be given an empty text only if it is a std::optional.
// Every command also has --json, --config and a flag for each setting that it can use.
class Arguments {
 public:
  explicit Arguments(CLI::App& app) : app_(app) {}

  template <typename T>
  void optional(const std::string& name, T& value, const std::string& help);
  template <typename T>
  void required(const std::string& name, T& value, const std::string& help);
  void flag(const std::string& name, bool& value, const std::string& help);

 private:
  CLI::App& app_;
};

// What a running command has. Each part is made when it is first asked for.
class Context {
 public:
  Context(std::map<std::string, std::string> flags, bool json)
      : flags_(std::move(flags)), json_(json) {}

  // If set, the exit code of any error that leaves the command.
  std::optional<Exit> exit_on_error;
  // Of the last mark that was opened in a cluster (rule 31).
  std::optional<bool> ledger_confirmed;

  // The settings given as flags, by key.
  const std::map<std::string, std::string>& flags() const { return flags_; }
  const protocol::Settings& settings();
  // In place of reading them.
  void use_settings(protocol::Settings settings);
  // Empty unless settings() has read one.
  std::filesystem::path settings_file() const { return settings_ ? settings_->file : ""; }
  os::RealHost& real();
  os::Host& host() { return real().host(); }
  protocol::Gateways& gateways();
  protocol::Directory& directory();

  template <typename T>
  T run(os::Task<T> task) {
    return real().run(std::move(task));
  }
  // One call to any gateway.
  template <typename Request>
  typename Request::Reply ask(const Request& request) {
    return run(gateways().call(request));
  }
  // The same for a change: see protocol::ChangeRequests.
  template <typename Request>
  typename Request::Reply change(const Request& request) {
    return run(protocol::ChangeRequests(host(), gateways()).send(request));
  }

  bool json() const { return json_; }
  // One line on standard output. Text that is not UTF-8 is replaced, never an error.
  static void print(const Json& value);
  // Throws std::system_error if standard output cannot take what was printed.
  static void flush();
  // Rewrites one line of standard error, if that is a terminal. Empty text clears it.
  static void progress(std::string_view text);

 private:
  std::map<std::string, std::string> flags_;
  bool json_;
  std::optional<protocol::Settings> settings_;
  std::unique_ptr<os::RealHost> real_;
  std::optional<protocol::Gateways> gateways_;
  std::optional<protocol::Directory> directory_;
};

// The sections of `tickrec --help`, in order.
enum class Topic : uint8_t { kMarks, kReruns, kCluster, kServices };

struct Command {
  Topic topic;
  std::string name;
  std::string summary;  // Empty for a command that only tickrec itself runs, which hides it.
  std::string example;
  bool runs_servers;  // Any other has no use for their settings, such as --machine.
  // Declares the arguments, and returns what runs once they are parsed.
  std::function<std::function<Exit(Context&)>(Arguments&)> declare;
};
std::vector<Command>& commands();

template <typename Definition>
struct Registered {
  Registered(Topic topic, const char* name, const char* summary, const char* example) {
    const bool runs_servers = topic == Topic::kServices || requires { Definition::kRunsServers; };
    commands().push_back({topic, name, summary, example, runs_servers, [](Arguments& arguments) {
                            auto definition = std::make_shared<Definition>();
                            definition->declare(arguments);
                            return
                                [definition](Context& context) { return definition->run(context); };
                          }});
  }
};

}  // namespace tickrec::cli
