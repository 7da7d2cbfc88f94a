// Parses the command line and runs one command. This is the only file that includes CLI11, which is
// slow to compile.

#include <CLI/CLI.hpp>
#include <array>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/log_output.hpp"
#include "base/process.hpp"
#include "base/text.hpp"
#include "cli/command.hpp"
#include "cli/local_cluster/cluster.hpp"

namespace tickrec::cli {
namespace {

// By Topic.
constexpr std::array kHeadings{"Commands for marks and sessions", "Commands that re-run a game",
                               "Commands for a cluster", "Commands that run a service"};

template <typename T>
CLI::Option* add(CLI::App& app, const std::string& name, T& value, const std::string& help) {
  CLI::Option* const option = app.add_option(name, value, help);
  // Otherwise "--tag a MARK" would take MARK for a second tag.
  if (name.starts_with('-')) option->allow_extra_args(false);
  if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::vector<std::string>>) {
    // Otherwise --build "$UNSET" would be taken for no --build, and the recorded build would pass.
    if (name.starts_with('-'))
      option->check([](const std::string& text) { return text.empty() ? "it is empty" : ""; });
  }
  if constexpr (std::is_assignable_v<T&, uint64_t> && !std::is_assignable_v<T&, std::string> &&
                !std::is_same_v<T, double> && !std::is_same_v<T, std::optional<double>>) {
    // CLI11 alone would read "-1" as a huge number and "010" as eight.
    option->transform(
        [name](const std::string& text) { return std::to_string(parse_whole_number(text, name)); });
  }
  return option;
}

std::string general_footer() {
  std::string text = "Settings, each a flag, a TICKREC_ variable or a line of the --config file:\n";
  for (const protocol::SettingHelp& setting : protocol::setting_keys()) {
    text += fmt::format("  {:<28}{}\n", protocol::setting_flag(setting.key), setting.help);
  }
  return text +
         "\nExit codes: 0 done or identical, 1 differs, 2 could not run, 3 refused, 4 check "
         "failed,\n5 inconclusive. For that or 2 in one of its cases, batch exits 125."
         "\n\nExample:\n  tickrec up --detach && tickrec marks";
}

// A service that has failed must end, though nobody reads its log.
bool is_service = false;

Exit report(Cause cause, std::string_view text, bool json) {
  Context::progress("");
  const bool refused = cause == Cause::kRefused;
  // Not fmt::print, which throws: the failure may be that of the output itself.
  const Json answer{{"verdict", refused ? "refused" : "error"}, {"error", text}};
  if (json) std::puts(to_line(answer).c_str());
  std::istringstream lines{std::string(text)};
  std::string line;
  for (auto prefix = refused ? "tickrec: refused: " : "tickrec: "; getline(lines, line);
       prefix = "") {
    const std::string said = prefix + printable(line) + "\n";
    is_service ? log::write_to_stderr(said) : void(std::fputs(said.c_str(), stderr));
  }
  return refused ? Exit::kRefused : Exit::kCouldNotRun;
}

std::string advice_on(const Error& error, const std::optional<Context>& context) {
  const std::filesystem::path local = protocol::default_cluster_folder() / "tickrec.toml";
  if (error.cause() != Cause::kUnavailable || !context || context->settings_file() != local ||
      local_cluster::is_running(local.parent_path())) {
    return "";
  }
  return "\nThe local cluster is not running. Start it with 'tickrec up'";
}

class Program {
 public:
  Program() {
    app_.set_version_flag("--version", "tickrec " TICKREC_VERSION);
    app_.require_subcommand(0, 1);
    add_common_options(app_);
    app_.footer(general_footer());
  }

  Exit run(int argc, char** argv) {
    std::optional<Context> context;
    const Exit exit = run_or_report(argc, argv, context);
    const bool erred = exit == Exit::kCouldNotRun || exit == Exit::kRefused;
    return erred && context ? context->exit_on_error.value_or(exit) : exit;
  }

 private:
  Exit run_or_report(int argc, char** argv, std::optional<Context>& context) {
    // For failures that come before the flag has been parsed.
    const bool asks_for_json =
        std::find(argv, argv + argc, std::string_view("--json")) != argv + argc;
    try {
      std::vector<std::string> words = words_of(argc, argv);
      add_commands(words.empty() ? "" : words.back());
      app_.parse(with_empty_values(std::move(words)));
      if (app_.get_subcommands().empty())
        fail(Cause::kInvalid, "name a command\n\n{}", app_.help());
      refuse_unused_settings(app_.get_subcommands().front()->get_name());
      const Exit exit = actions_.at(app_.get_subcommands().front())(context.emplace(flags_, json_));
      Context::flush();
      return exit;
    } catch (const CLI::Success& help) {
      app_.exit(help);
      return Exit::kOk;
    } catch (const CLI::ParseError& error) {
      const auto chosen = app_.get_subcommands();
      return report(Cause::kInvalid,
                    fmt::format("{}; see 'tickrec {}--help'", error.what(),
                                chosen.empty() ? "" : chosen.front()->get_name() + " "),
                    asks_for_json);
    } catch (const Error& error) {
      return report(error.cause(), error.what() + advice_on(error, context),
                    context ? json_ : asks_for_json);
    } catch (const std::system_error& error) {
      // A reader such as `head` has seen all that it wants.
      if (error.code() == std::errc::broken_pipe) return Exit::kCouldNotRun;
      return report(Cause::kSystem, error.what(), json_);
    } catch (const std::exception& error) {
      return report(Cause::kInternal, error.what(), json_);
    }
  }

  // Last first, as CLI11 takes them. "help COMMAND" stands for "COMMAND --help".
  static std::vector<std::string> words_of(int argc, char** argv) {
    std::vector<std::string> words(argv + std::min(argc, 1), argv + argc);
    if (!words.empty() && words.front() == "help") {
      words.erase(words.begin());
      words.emplace_back("--help");
    }
    if (!words.empty() && !words.front().starts_with('-') &&
        std::ranges::count(commands(), words.front(), &Command::name) == 0) {
      fail(Cause::kInvalid, "there is no command '{}'; 'tickrec --help' lists them", words.front());
    }
    std::ranges::reverse(words);
    return words;
  }

  // Null unless `word` starts with the name of an option of `app`.
  static const CLI::Option* option_in(const CLI::App& app, const std::string& word) {
    return word.starts_with("--") ? app.get_option_no_throw(word.substr(0, word.find('=')))
                                  : nullptr;
  }

  // An unset variable leaves `--ignore= --build=x` or `--ignore --build=x`, and CLI11 would take
  // the second option for the value of the first. It would also take `--yes=` for a yes.
  std::vector<std::string> with_empty_values(std::vector<std::string> words) const {
    const CLI::App* app = &app_;
    for (size_t at = words.size(); at-- > 0 && words[at] != "--";) {
      const CLI::Option* const option = option_in(*app, words[at]);
      if (option == nullptr) {
        for (const CLI::App* command : actions_ | std::views::keys) {
          if (app == &app_ && command->get_name() == words[at]) app = command;
        }
        continue;
      }
      const size_t equals = words[at].find('=');
      const bool is_empty = equals + 1 == words[at].size();
      if (option->get_items_expected_max() == 0) {
        if (is_empty) fail(Cause::kInvalid, "{} takes no value", words[at].substr(0, equals));
      } else if (is_empty) {
        words[at].pop_back();
        words.emplace(words.begin() + static_cast<ptrdiff_t>(at));
      } else if (equals == std::string::npos && at > 0) {
        if (option_in(*app, words[--at]) != nullptr) {
          fail(Cause::kInvalid, "{} needs a value, and {} is an option", words[at + 1],
               printable(words[at]));
        }
      }
    }
    return words;
  }

  // `release --machine X` reads like a filter, and must not release every machine's marks.
  void refuse_unused_settings(const std::string& command) const {
    if (std::ranges::find(commands(), command, &Command::name)->runs_servers) return;
    for (const protocol::SettingHelp& setting : protocol::setting_keys()) {
      if (!setting.is_for_servers || !flags_.contains(std::string(setting.key))) continue;
      fail(Cause::kInvalid, "{0} is a setting of servers and rooms; see 'tickrec {1} --help'",
           protocol::setting_flag(setting.key), command);
    }
  }

  // Declaring them all takes milliseconds, which a re-run would pay for each process it starts.
  void add_commands(const std::string& first_word) {
    const auto named = std::ranges::find(commands(), first_word, &Command::name);
    is_service = named != commands().end() && named->runs_servers;
    if (named != commands().end()) return add_command(*named);
    std::ranges::sort(commands(), {}, [](const Command& c) { return std::tie(c.topic, c.name); });
    for (const Command& command : commands()) add_command(command);
  }

  void add_command(const Command& command) {
    CLI::App& app = *app_.add_subcommand(command.name, command.summary);
    app.group(command.summary.empty() ? "" : kHeadings.at(static_cast<size_t>(command.topic)));
    app.footer(fmt::format(
        "Each setting that 'tickrec --help' lists is also an option{}.\n\n"
        "Example:\n  {}",
        command.runs_servers ? "" : ", but for those of servers and rooms", command.example));
    Arguments arguments(app);
    actions_[&app] = command.declare(arguments);
    add_common_options(app);
  }

  void add_common_options(CLI::App& app) {
    app.add_flag_callback("--json", [this] { json_ = true; }, "Print JSON, for programs");
    add_setting(app, "config")->description("A file of settings");
    for (const auto& setting : protocol::setting_keys()) {
      // A command may give the name a meaning of its own.
      if (app.get_option_no_throw(protocol::setting_flag(setting.key)) != nullptr) continue;
      add_setting(app, std::string(setting.key))->group("");
    }
  }

  CLI::Option* add_setting(CLI::App& app, const std::string& key) {
    return app.add_option_function<std::string>(
        protocol::setting_flag(key), [this, key](const std::string& text) { flags_[key] = text; });
  }

  CLI::App app_{"Records game rooms, and re-runs any moment exactly.", "tickrec"};
  std::map<CLI::App*, std::function<Exit(Context&)>> actions_;
  std::map<std::string, std::string> flags_;
  bool json_ = false;
};

}  // namespace

template <typename T>
void Arguments::optional(const std::string& name, T& value, const std::string& help) {
  add(app_, name, value, help);
}

template <typename T>
void Arguments::required(const std::string& name, T& value, const std::string& help) {
  add(app_, name, value, help)->required();
}

void Arguments::flag(const std::string& name, bool& value, const std::string& help) {
  app_.add_flag(name, value, help);
}

using Text = const std::string&;
template void Arguments::optional(Text, std::string&, Text);
template void Arguments::optional(Text, uint64_t&, Text);
template void Arguments::optional(Text, double&, Text);
template void Arguments::optional(Text, std::optional<std::string>&, Text);
template void Arguments::optional(Text, std::optional<uint64_t>&, Text);
template void Arguments::optional(Text, std::optional<double>&, Text);
template void Arguments::optional(Text, std::vector<std::string>&, Text);
template void Arguments::required(Text, std::string&, Text);
template void Arguments::required(Text, uint64_t&, Text);
template void Arguments::required(Text, double&, Text);
template void Arguments::required(Text, std::vector<std::string>&, Text);

}  // namespace tickrec::cli

int main(int argc, char** argv) {
  try {
    tickrec::fill_standard_descriptors();
  } catch (const tickrec::Error&) {
    std::perror("tickrec: a standard descriptor is closed, and /dev/null cannot take its place");
    return static_cast<int>(tickrec::cli::Exit::kCouldNotRun);
  }
  std::signal(SIGPIPE, SIG_IGN);  // A closed pipe or socket is an error like any other.
  return static_cast<int>(tickrec::cli::Program().run(argc, argv));
}
