#include "rerun/doctor/server_checks.hpp"

#include "base/text.hpp"
#include "game/loader/game.hpp"
#include "game/server/refused_calls.hpp"
#include "game/server/wire.hpp"

namespace tickrec::doctor {
namespace {

void add_if_any(Finding finding, std::vector<Finding>& findings) {
  if (!finding.places.empty()) findings.push_back(std::move(finding));
}

// The linker has dropped each that nothing uses.
std::vector<std::string> uses_of_refused_calls(const elf::File& library, const CallGraph& graph) {
  std::vector<std::string> uses;
#define NAME(name, result) #name,
  for (const std::string name : {TICKREC_REFUSED_CALLS(NAME)}) {
    const elf::Symbol* const symbol = library.symbol_named("__wrap_" + name);
    if (symbol == nullptr) continue;
    const std::vector<std::string> users = graph.users_of(symbol->address);
    for (const std::string& user : users) uses.push_back(fmt::format("{} uses {}", user, name));
    if (users.empty()) uses.push_back("a table of functions, such as SQLite's, has " + name);
  }
  return uses;
}

}  // namespace

bool is_server(const elf::File& library) {
  return library.symbol_named(server_wire::kServerSymbol) != nullptr;
}

void check_server(const elf::File& library, const CallGraph& graph,
                  std::vector<Finding>& findings) {
  add_if_any({false, "refused_call", "It has calls that always fail in a recorded server.",
              uses_of_refused_calls(library, graph),
              "Marks still re-run. Keep the server in the foreground, and switch off whatever "
              "needs these."},
             findings);
  if (library.symbol_named("tickrec_mark") == nullptr) {
    findings.push_back({false,
                        "no_f8",
                        "Testers cannot press F8 in it.",
                        {},
                        "Call tickrec_mark(), or mark its sessions with `tickrec mark`."});
  }
  if (library.symbol_named("tickrec_take_input") == nullptr) {
    findings.push_back({false,
                        "no_decoded_inputs",
                        "Its marks re-run and show what a patch changes, but prove no fix.",
                        {},
                        "Pass each input through tickrec_put_input() and tickrec_take_input()."});
  }
}

void ServerOrders::note(Step step, BytesView packed_messages) {
  using server_wire::Order;
  for (game::Message message : game::unpack_messages(packed_messages)) {
    if (message.client != 0) continue;
    const auto order = server_wire::take<Order>(message.data);
    if (order.kind == Order::Kind::kRefusal) refusals_.insert(printable(message.data));
    if (order.kind == Order::Kind::kExit)
      exit_ = fmt::format("It exits with code {} in step {}.", order.number, step);
  }
}

void ServerOrders::add_findings(std::vector<Finding>& findings) const {
  Finding modules{false,
                  "module",
                  "It could not open libraries that are there.",
                  {},
                  "Build each with tickrec-cc --server, and name it with --module. If the server "
                  "can do without them, add --allow module.",
                  Finding::Risk::kOpen};
  Finding others{false,
                 "failed_call",
                 "These calls failed, as they will in a recorded server.",
                 {},
                 "Marks still re-run. See that the server works well without them."};
  for (const std::string& refusal : refusals_)
    (refusal.starts_with("dlopen") ? modules : others).places.push_back(refusal);
  add_if_any(std::move(modules), findings);
  add_if_any(std::move(others), findings);
  if (!exit_) return;
  findings.push_back({false,
                      "exit",
                      *exit_,
                      {},
                      "Nothing later was examined. Give the server's arguments after --, or add "
                      "--allow exit.",
                      Finding::Risk::kOpen});
}

}  // namespace tickrec::doctor
