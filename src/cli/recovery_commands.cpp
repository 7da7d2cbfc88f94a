#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/command.hpp"
#include "ledger/recovery.hpp"
#include "os/address.hpp"

namespace tickrec::cli {
namespace {

constexpr const char* kDirHelp =
    "The folder that has the cluster's key (default: that of the settings file)";

ledger::KeyHolder key_in(const std::string& folder, const protocol::Settings& settings) {
  return ledger::key_holder(folder.empty() ? settings.file.parent_path().native() : folder,
                            settings.credentials.token);
}

struct Move {
  std::vector<std::string> addresses;
  std::string folder;

  void declare(Arguments& arguments) {
    arguments.required("ADDRESS", addresses,
                       "Where each recorder that has moved is now, as HOST:PORT");
    arguments.optional("--dir", folder, kDirHelp);
  }

  Exit run(Context& context) const {
    using Kind = ledger::MoveResult::Kind;
    std::ranges::for_each(addresses, os::split_address);
    for (const auto& [kind, recorder, was_at] : context.run(ledger::confirm_moves(
             context.host(), key_in(folder, context.settings()), addresses))) {
      const std::string address = printable(recorder.address());
      if (context.json()) {
        Context::print({{"address", recorder.address()},
                        {"was_at", was_at},
                        {"moved", kind == Kind::kMoved},
                        {"copied", kind == Kind::kCopied}});
      } else if (kind == Kind::kMoved) {
        fmt::print("The recorder that was at {} now counts at {}.\n", printable(was_at), address);
      } else if (kind == Kind::kCopied) {
        fmt::print("The recorder at {} still runs, so its copy at {} is now a new recorder.\n",
                   printable(was_at), address);
      } else {
        fmt::print("The recorder at {} already counts there.\n", address);
      }
    }
    return Exit::kOk;
  }
};

struct Rebuild {
  std::string folder;
  bool dry_run = false;

  void declare(Arguments& arguments) {
    arguments.optional("--dir", folder, kDirHelp);
    arguments.flag("--dry-run", dry_run, "Only say which copy it would take, and what may be lost");
  }

  Exit run(Context& context) const {
    ledger::KeyHolder key = key_in(folder, context.settings());
    const ledger::RebuildResult result = context.run(
        ledger::rebuild_ledger(context.host(), std::move(key), recorders(context), dry_run));
    if (result.was_needed && !dry_run) wait_for_gateway(context);
    if (context.json()) {
      Context::print({{"needed", result.was_needed},
                      {"rebuilt", result.was_needed && !dry_run},
                      {"source", result.source.address()},
                      {"entry", result.as_of.entry()},
                      {"silent_keepers", result.silent_keepers},
                      {"may_have_lost_changes", result.may_have_lost_changes}});
    } else if (result.was_needed) {
      describe(result);
    } else {
      fmt::print("The ledger has its quorum, so nothing was changed.\n");
    }
    return Exit::kOk;
  }

  // It answers once it has given the new ledger the edits that only it had.
  static void wait_for_gateway(Context& context) {
    std::ignore = context.run(
        os::attempt(context.gateways().call(protocol::GetVersion(), std::chrono::seconds(5))));
  }

  // Those of the settings may all be among the lost.
  static std::vector<os::Address> recorders(Context& context) {
    constexpr size_t kEnough = 20;
    std::vector<os::Address> addresses = context.settings().recorders;
    auto status = context.run(
        os::attempt(context.gateways().call(protocol::GetStatus(), std::chrono::seconds(3))));
    if (!status) return addresses;
    for (const protocol::RecorderStatus& recorder : status->recorders()) {
      if (recorder.fenced() || (recorder.up() && addresses.size() < kEnough))
        addresses.push_back(recorder.recorder().address());
    }
    return addresses;
  }

  void describe(const ledger::RebuildResult& result) const {
    const char* is = dry_run ? "would be" : "is";
    if (result.as_of.entry() == 0) {
      fmt::print("No recorder that answers has a copy of the ledger, so it {} started anew.\n", is);
    } else {
      fmt::print("The ledger {} rebuilt from the copy at {}, as of entry {}.\n", is,
                 printable(result.source.address()), result.as_of.entry());
    }
    fmt::print("{} No mark {} destroyed, and those in the bin come back.\n",
               result.may_have_lost_changes
                   ? "Gateways give back the edits that it lacks, unless they have restarted: "
                     "leave them running until 'tickrec status' says that the ledger takes "
                     "changes. Releases and drains that it lacks must be made again, and so must "
                     "revocations that no gateway has on its disk."
                   : "It has every change that was acknowledged, unless a disk is an old one.",
               is);
    for (const os::Address& keeper : result.silent_keepers)
      fmt::print(
          "If {0} is gone for good, and no recorder has its address, run: tickrec drain {0} "
          "--lost\n",
          printable(keeper));
  }
};

const Registered<Move> kMove(Topic::kCluster, "move",
                             "Let recorders whose folders have new addresses count again",
                             "tickrec move rec1:7410 rec2:7410 --dir studio");
const Registered<Rebuild> kRebuild(Topic::kCluster, "rebuild",
                                   "Start the ledger again if too many of its keepers are gone",
                                   "tickrec rebuild --dir studio");

}  // namespace
}  // namespace tickrec::cli
