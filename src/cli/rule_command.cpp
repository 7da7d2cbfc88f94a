#include <nlohmann/json.hpp>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "cli/rule_sessions.hpp"
#include "cli/session_choice.hpp"
#include "cli/table.hpp"
#include "cli/target.hpp"
#include "rerun/checks/check.hpp"
#include "rerun/sweep/rule_tally.hpp"

namespace tickrec::cli {
namespace {

using Entry = protocol::ListRules::Entry;
using protocol::RuleProgress;
using rerun::RuleTally;

constexpr size_t kIdBytes = 4;

Json json_of(const RuleProgress::Finding& finding) {
  return {{"session", to_hex(finding.session())},
          {"room", finding.room()},
          {"first_step", finding.steps().first()}};
}

Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json json_of(const Entry& entry) {
  const RuleProgress& progress = entry.progress();
  const RuleProgress::Counts steps = RuleTally::steps_of(progress);
  Json incidents = Json::array(), uncovered = Json::array(), filters = Json::object();
  for (const auto& [name, value] : entry.rule().filters()) filters[name] = value;
  for (const RuleProgress::Finding& each : progress.newest_incidents()) {
    incidents.emplace_back(json_of(each))
        .update({{"message", each.text()}, {"mark", text_or_null(to_hex(each.mark()))}});
  }
  for (const RuleProgress::Finding& each : progress.newest_uncovered()) {
    uncovered.emplace_back(json_of(each))
        .update({{"last_step", each.steps().last()}, {"why", each.text()}});
  }
  Json not_kept = Json::array();
  for (const RuleProgress::Finding& each : RuleTally::not_kept_of(progress))
    not_kept.emplace_back(json_of(each))["last_step"] = each.steps().last();
  Json unseen = Json::array();
  for (const RuleProgress::Period& each : progress.unseen())
    unseen.push_back(
        {{"from_unix_ms", each.from_unix_ms()}, {"until_unix_ms", each.until_unix_ms()}});
  Json left_out;
  if (progress.past_horizon() > 0) {
    left_out = {{"sessions", progress.past_horizon()},
                {"until_unix_ms", progress.horizon_unix_ms()}};
  }
  return {{"id", to_hex(entry.id())},
          {"check_name", entry.rule().check_name()},
          {"check", entry.rule().check()},
          {"filters", std::move(filters)},
          {"added_by", entry.added_by()},
          {"added_unix_ms", entry.added_unix_ms()},
          {"steps",
           {{"covered", steps.covered()},
            {"unverified", steps.unverified()},
            {"waiting", steps.waiting()},
            {"uncovered", steps.uncovered()},
            {"not_kept", steps.not_kept()}}},
          {"exercised", progress.exercised()},
          {"incidents", progress.incidents()},
          {"marks_made", progress.marks()},
          {"marks_waiting", progress.to_mark_size()},
          {"most_marks", entry.rule().most_marks()},
          {"newest_incidents", std::move(incidents)},
          {"newest_uncovered", std::move(uncovered)},
          {"newest_not_kept", std::move(not_kept)},
          {"newest_unseen", std::move(unseen)},
          {"most_sessions", entry.rule().most_sessions()},
          {"left_out", std::move(left_out)},
          {"trouble", text_or_null(progress.trouble())},
          {"mark_trouble", text_or_null(progress.mark_trouble())}};
}

void print_rule(const Entry& entry, int64_t now_unix_ms) {
  const protocol::Rule& rule = entry.rule();
  const RuleProgress& progress = entry.progress();
  const RuleProgress::Counts steps = RuleTally::steps_of(progress);
  std::string words = rule.check_name();
  for (const auto& [name, value] :
       std::map<std::string, std::string>(rule.filters().begin(), rule.filters().end()))
    words += fmt::format(" --{} {}", name, value);
  fmt::print("Rule {}: {}\n", to_hex(entry.id()), printable(words));
  Table table;
  table.add_field("Added", ago(entry.added_unix_ms(), now_unix_ms) + " by " + entry.added_by());
  table.add_field(
      "Steps", fmt::format("{} covered ({} unverified), {} waiting, {} not covered, {} not kept",
                           steps.covered(), steps.unverified(), steps.waiting(), steps.uncovered(),
                           steps.not_kept()));
  table.add_field("Incidents", steps.covered() > 0 && progress.exercised() == 0
                                   ? "none, but the check was never exercised"
                                   : std::to_string(progress.incidents()));
  table.add_field("Marks", fmt::format("{} of at most {}, with the tag rule-{}", progress.marks(),
                                       rule.most_marks(), to_hex(entry.id())));
  table.add_field("Held up", progress.trouble());
  table.add_field("Not marked", progress.mark_trouble());
  const auto place_of = [](const RuleProgress::Finding& finding, const auto& where) {
    return fmt::format("{} of session {} ({}): {}", where, short_id(finding.session()),
                       finding.room(), finding.text());
  };
  for (const RuleProgress::Finding& each : progress.newest_incidents()) {
    table.add_field(each.mark().empty() ? "Unmarked" : short_id(each.mark()),
                    place_of(each, fmt::format("step {}", each.steps().first())));
  }
  for (const RuleProgress::Finding& each : progress.newest_uncovered())
    table.add_field("Not covered", place_of(each, format::to_range(each.steps())));
  for (const RuleProgress::Finding& each : RuleTally::not_kept_of(progress))
    table.add_field("Not kept", place_of(each, format::to_range(each.steps())));
  for (const RuleProgress::Period& each : progress.unseen()) {
    table.add_field("Not seen", fmt::format("any session that was stored between {} and {}, and "
                                            "evicted before the rule could look",
                                            ago(each.from_unix_ms(), now_unix_ms),
                                            ago(each.until_unix_ms(), now_unix_ms)));
  }
  if (progress.past_horizon() > 0) {
    table.add_field(
        "Left out",
        fmt::format("sessions dated {} or earlier, unless found live: {} past "
                    "--most-sessions",
                    ago(progress.horizon_unix_ms(), now_unix_ms), progress.past_horizon()));
  }
  table.print("  ");
}

void send(Context& context, protocol::ChangeRule change) {
  change.set_nonce(context.host().random());
  const auto sent = context.run(os::attempt(context.gateways().call(change)));
  if (sent) return;
  if (sent.error().cause() != Cause::kUnavailable) throw Error(sent.error());
  fail(Cause::kUnavailable, "it may or may not have taken effect, since {}", sent.error().what());
}

struct Rule {
  std::string action;
  std::string subject;
  SessionChoice choice;
  std::optional<uint64_t> most_marks;
  std::optional<uint64_t> most_sessions;
  std::optional<std::string> every;
  std::optional<std::string> step_timeout;

  void declare(Arguments& arguments) {
    arguments.required("ACTION", action, "add, list or remove. Only add has options of its own");
    arguments.optional("SUBJECT", subject,
                       "For add, a Lua file with the condition. For remove, a rule's id");
    choice.declare_names(arguments);
    arguments.optional("--most-marks", most_marks,
                       "The most marks that it ever makes (default: 100)");
    arguments.optional("--most-sessions", most_sessions,
                       "How many of the cluster's newest sessions it looks at (default: 20000)");
    arguments.optional("--every", every,
                       "How often a live room's new steps are checked (default: 1min)");
    arguments.optional("--step-timeout", step_timeout, "When a step counts as hung (default: 10s)");
  }

  std::map<std::string, std::string> filters() const {
    std::map<std::string, std::string> given;
    SessionChoice named = choice;
    for (const auto& [name, value] : named.names()) {
      check_text("--" + name, *value, limits::kNameBytes);
      if (!value->empty()) given[name] = *value;
    }
    return given;
  }

  protocol::Rule read_rule() const {
    constexpr uint64_t kUsualMostMarks = 100;
    constexpr uint64_t kUsualMostSessions = 20'000;
    if (subject.empty())
      fail(Cause::kInvalid, "name the check, as in 'tickrec rule add damage.lua'");
    if (most_marks > limits::kRuleMarks)
      fail(Cause::kInvalid, "--most-marks is at most {}", limits::kRuleMarks);
    if (most_sessions == 0U || most_sessions > limits::kRuleSessions)
      fail(Cause::kInvalid, "--most-sessions is from 1 to {}", limits::kRuleSessions);
    const rerun::CheckSource source = rerun::CheckSource::read(subject);
    const rerun::Check compiles(source);
    protocol::Rule rule;
    rule.set_check_name(printable(source.name));
    rule.set_check(source.lua);
    for (const auto& [name, value] : filters()) (*rule.mutable_filters())[name] = value;
    rule.set_most_marks(most_marks.value_or(kUsualMostMarks));
    rule.set_most_sessions(most_sessions.value_or(kUsualMostSessions));
    rule.set_every_ms(parse_duration(every.value_or("1min")).count());
    rule.set_step_timeout_ms(parse_duration(step_timeout.value_or("10s")).count());
    return rule;
  }

  void add(Context& context) const {
    protocol::ChangeRule change;
    *change.mutable_add() = read_rule();
    change.set_id(context.host().random.bytes(kIdBytes));
    change.mutable_progress()->set_looked_unix_ms(context.host().loop.unix_ms());
    RuleTally(change.id(), change.add(), *change.mutable_progress())
        .pass_over(list_sessions_for(context, change.add(), {}));
    const int live = change.progress().sessions_size();
    send(context, change);
    if (context.json())
      return Context::print({{"id", to_hex(change.id())}, {"live_sessions", live}});
    fmt::print(
        "Added rule {}. Live rooms that match: {}. `tickrec rule list` shows what it finds.\n",
        to_hex(change.id()), live);
  }

  void list(Context& context) const {
    if (!subject.empty()) fail(Cause::kInvalid, "'tickrec rule list' takes no argument");
    const protocol::ListRules::Reply listed = context.ask(protocol::ListRules());
    if (!listed.confirmed())
      announce("The ledger has no quorum, so rules are paused, and this list may be old.");
    if (context.json()) {
      Json rules = Json::array();
      for (const Entry& entry : listed.rules()) rules.push_back(json_of(entry));
      return Context::print({{"rules", std::move(rules)}, {"confirmed", listed.confirmed()}});
    }
    if (listed.rules().empty()) fmt::print("There are no rules.\n");
    for (const Entry& entry : listed.rules()) print_rule(entry, context.host().loop.unix_ms());
  }

  void remove(Context& context) const {
    if (subject.size() != 2 * kIdBytes || !is_hex(subject))
      fail(Cause::kInvalid, "name a rule by its id, as 'tickrec rule list' prints it");
    protocol::ChangeRule change;
    change.set_id(from_hex(subject));
    change.set_remove(true);
    send(context, change);
    if (context.json()) return Context::print({{"removed", to_hex(change.id())}});
    fmt::print("Removed rule {0}. `tickrec marks --tag rule-{0}` still lists its marks.\n",
               to_hex(change.id()));
  }

  Exit run(Context& context) const {
    if (action == "add") {
      add(context);
    } else if (action != "list" && action != "remove") {
      fail(Cause::kInvalid, "'{}' is not add, list or remove", printable(action));
    } else if (most_marks || most_sessions || every || step_timeout || !filters().empty()) {
      fail(Cause::kInvalid, "those options are only for 'tickrec rule add'");
    } else {
      action == "list" ? list(context) : remove(context);
    }
    return Exit::kOk;
  }
};

const Registered<Rule> kRule(Topic::kReruns, "rule",
                             "Keep running a check on all rooms' new steps, and mark its failures",
                             "tickrec rule add damage.lua --game ashfall\n"
                             "  tickrec rule list\n"
                             "  tickrec rule remove 5be0c1a7");

}  // namespace
}  // namespace tickrec::cli
