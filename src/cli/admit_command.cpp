#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/command.hpp"
#include "ledger/admission.hpp"
#include "os/address.hpp"

namespace tickrec::cli {
namespace {

// A script may run this as soon as it has started the server.
constexpr os::Duration kTimeToStart = std::chrono::seconds(10);

struct Admit {
  std::vector<std::string> named;
  bool all = false;

  void declare(Arguments& arguments) {
    arguments.optional("ADDRESS", named, "Each new recorder or gateway, as HOST:PORT");
    arguments.flag("--all", all, "Every server that 'tickrec status' says is waiting");
  }

  Exit run(Context& context) const {
    const std::vector<ledger::AdmissionResult> results = context.run(ledger::admit_servers(
        context.host(), addresses(context), context.host().loop.now() + kTimeToStart));
    if (results.empty() && !context.json()) fmt::print("No server is waiting to be admitted.\n");
    Exit exit = Exit::kOk;
    for (const auto& [address, was_waiting, failure] : results) {
      if (failure) exit = failure->cause() == Cause::kRefused ? Exit::kRefused : Exit::kCouldNotRun;
      if (context.json()) {
        Context::print({{"address", address},
                        {"admitted", !failure},
                        {"was_waiting", was_waiting},
                        {"why_not", failure ? failure->what() : ""}});
      } else if (failure) {
        fmt::print(stderr, "{} was not admitted: {}\n", printable(address), failure->what());
      } else {
        fmt::print("{} {} belongs to the cluster.\n", printable(address),
                   was_waiting ? "now" : "already");
      }
    }
    return exit;
  }

  std::vector<os::Address> addresses(Context& context) const {
    if (all != named.empty()) fail(Cause::kInvalid, "give either addresses or --all");
    std::ranges::for_each(named, os::split_address);
    if (!all) return named;
    const protocol::GetStatus::Reply status = context.ask(protocol::GetStatus());
    return {status.awaiting_admission().begin(), status.awaiting_admission().end()};
  }
};

const Registered<Admit> kAdmit(Topic::kCluster, "admit",
                               "Let new recorders and gateways into a cluster that is in use",
                               "tickrec admit rec7:7410 rec8:7410");

}  // namespace
}  // namespace tickrec::cli
