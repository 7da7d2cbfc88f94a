#include "gateway/hooks/payload.hpp"

#include <boost/algorithm/string/replace.hpp>
#include <ctime>
#include <nlohmann/json.hpp>

#include "base/json.hpp"
#include "base/text.hpp"
#include "format/object.hpp"
#include "gateway/hooks/event_names.hpp"
#include "protocol/edit_keys.hpp"
#include "protocol/mark_names.hpp"
#include "protocol/mark_tags.hpp"

namespace tickrec::gateway {
namespace {

using Item = ledger::Deliveries::Item;
using ledger::EventRow;

constexpr size_t kIdDigits = 32;
constexpr size_t kShortIdDigits = 8;
constexpr size_t kSlackTextBytes = 2900;  // Slack refuses a block of over 3,000 characters.

std::string iso_time(int64_t unix_ms) {
  const std::time_t seconds = unix_ms / 1000;
  std::tm utc{};
  ::gmtime_r(&seconds, &utc);
  std::array<char, 32> text{};
  std::strftime(text.data(), text.size(), "%FT%T", &utc);
  return fmt::format("{}.{:03}Z", text.data(), unix_ms % 1000);
}

std::string link_of(const EventRow& event, const std::string& page) {
  if (event.has_firing()) return page + "/?tag=rule-" + to_hex(event.firing().rule());
  return event.mark().empty() ? page + "/" : page + "/marks/" + to_hex(event.mark());
}

Json mark_json(const Item& item) {
  Json json{{"id", to_hex(item.event().mark())}, {"purged", !item.has_mark()}};
  if (!item.has_mark()) return json;
  const format::MarkInfo& mark = item.mark();
  const auto fact = [&](const char* key) { return protocol::value_of(item.facts(), key); };
  json.update({{"session", to_hex(mark.session())},
               {"step", mark.step()},
               {"origin", protocol::name_of(mark.origin())},
               {"note", mark.note()},
               {"tester", mark.tester()},
               {"tags", protocol::tags_of(mark, fact(protocol::kTagEditsKey))},
               {"room", item.session().room()},
               {"game", item.session().game()},
               {"map", item.session().map()},
               {"build", to_hex(item.session().build())},
               {"revision", item.session().revision()},
               {"owner", fact("owner")},
               {"status", fact("status")},
               {"ticket", fact("ticket")}});
  return json;
}

Json changes_json(const Item& item) {
  Json changes = Json::object();
  for (const ledger::Edit::Value& value : item.event().values()) {
    if (value.key() == protocol::kTagEditsKey) {
      changes["tags"] = protocol::tags_of(item.mark(), value.value());
    } else {
      changes[value.key()] = value.value();
    }
  }
  return changes;
}

Json standard_body(const Item& item, const std::string& link) {
  const EventRow& event = item.event();
  Json data{{"sequence", event.sequence()}, {"link", link}};
  if (!event.mark().empty()) data["mark"] = mark_json(item);
  switch (event.type()) {
    case protocol::MARK_DIVERGED:
    case protocol::MARK_FAILED:
      data["detail"] = event.detail();
      break;
    case protocol::MARK_EDITED:
      data["changes"] = changes_json(item);
      [[fallthrough]];
    case protocol::MARK_RELEASED:
    case protocol::MARK_RESTORED:
    case protocol::HOOK_TESTED:
      data["by"] = event.by();
      break;
    case protocol::RULE_FIRED: {
      const EventRow::Firing& firing = event.firing();
      data["rule"] = {{"id", to_hex(firing.rule())},
                      {"check_name", firing.check_name()},
                      {"incidents", firing.incidents()}};
      data["incident"] = {{"session", to_hex(firing.incident().session())},
                          {"room", firing.incident().room()},
                          {"first_step", firing.incident().steps().first()},
                          {"message", firing.incident().text()}};
      break;
    }
    default:
      break;
  }
  return {{"type", name_of(event.type())},
          {"timestamp", iso_time(event.unix_ms())},
          {"data", std::move(data)}};
}

// No user's text is in it.
std::string headline_of(const EventRow& event) {
  if (event.has_firing()) return fmt::format("Rule {} fired", to_hex(event.firing().rule()));
  if (event.mark().empty()) return "A test from tickrec";
  const std::string_view type = name_of(event.type());
  return fmt::format("Mark {} {}", to_hex(event.mark()).substr(0, kShortIdDigits),
                     event.type() == protocol::MARK_FAILED ? "could not be re-run"
                                                           : type.substr(type.find('.') + 1));
}

std::string cut_to(std::string text, size_t bytes) {
  if (text.size() <= bytes) return text;
  while ((static_cast<uint8_t>(text[bytes]) & 0xc0) == 0x80) --bytes;  // Within a UTF-8 letter.
  return text.substr(0, bytes) + "…";
}

// The note comes last, so that it is what a long message loses the end of.
std::string words_of(const Item& item) {
  const EventRow& event = item.event();
  if (event.has_firing()) {
    const auto& incident = event.firing().incident();
    return fmt::format("{} failed at step {} of {}: {}", printable(event.firing().check_name()),
                       incident.steps().first(), printable(incident.room()),
                       printable(incident.text()));
  }
  std::string words;
  if (!event.by().empty() && event.type() >= protocol::MARK_EDITED)
    words = "By " + printable(event.by()) + "\n";
  const Json changes = changes_json(item);
  for (const auto& [key, value] : changes.items()) {
    const std::string text = value.is_array()
                                 ? fmt::to_string(fmt::join(value.get<protocol::Tags>(), ", "))
                                 : value.get<std::string>();
    if (key != protocol::kCheckKey)
      words += fmt::format("{}: {}\n", key, text.empty() ? "none" : printable(text));
  }
  if (!item.has_mark()) return words + (event.mark().empty() ? "It works." : "It is purged.");
  const format::MarkInfo& mark = item.mark();
  const std::string who =
      mark.tester().empty() ? std::string(protocol::name_of(mark.origin())) : mark.tester();
  return words + fmt::format("{} in {}: {}", printable(who), printable(item.session().room()),
                             mark.note().empty() ? "no note" : printable(mark.note()));
}

// Slack takes these three for links and mentions.
std::string escaped(std::string text) {
  boost::replace_all(text, "&", "&amp;");
  boost::replace_all(text, "<", "&lt;");
  boost::replace_all(text, ">", "&gt;");
  return text;
}

// Slack shows the blocks, and uses `text` for notifications. Others that take this format show
// only `text`, and may read Markdown's links and @names in it, which an invisible space breaks.
Json slack_body(const Item& item, const std::string& link) {
  const std::string headline = headline_of(item.event());
  const std::string words = cut_to(words_of(item), kSlackTextBytes);
  std::string inert = escaped(words);
  for (const std::string mark : {"@", "]"}) boost::replace_all(inert, mark, mark + "\u200b");
  const Json heading{{"type", "mrkdwn"},
                     {"text", fmt::format("*<{}|{}>*", escaped(link), headline)},
                     {"verbatim", true}};
  const Json rest{{"type", "plain_text"}, {"text", words}, {"emoji", false}};
  return {{"text", fmt::format("{}\n{}\n{}", headline, inert, escaped(link))},
          {"mrkdwn", false},
          {"unfurl_links", false},
          {"blocks", Json::array({{{"type", "section"}, {"text", heading}},
                                  {{"type", "section"}, {"text", rest}}})}};
}

}  // namespace

std::string event_id(std::string_view hook, const EventRow& event) {
  Bytes named = Bytes(hook) + event.mark();
  ByteWriter fields(named);
  fields.varint(event.type());
  if (event.type() != protocol::MARK_SAVED) {
    fields.varint(event.sequence());
    fields.fixed(event.unix_ms());
  }
  return "msg_" + format::object_id(named).hex().substr(0, kIdDigits);
}

std::string payload(const Item& item, protocol::Hook::Format format, const std::string& page) {
  const std::string link = link_of(item.event(), page);
  return to_line(format == protocol::Hook::SLACK ? slack_body(item, link)
                                                 : standard_body(item, link));
}

}  // namespace tickrec::gateway
