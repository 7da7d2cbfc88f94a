#include "rerun/replay/traffic.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "game/loader/game.hpp"

namespace tickrec::rerun {
namespace {

constexpr size_t kShownBytes = 32;
constexpr size_t kShownTextBytes = 200;

bool is_text(BytesView data) { return printable(data) == data; }

std::string kind_name(uint16_t kind) {
  constexpr const char* kNames[] = {"input", "join",    "leave",  "chat",
                                    "admin", "backend", "config", "clock"};
  return kind < std::size(kNames) ? kNames[kind] : fmt::format("kind {}", kind);
}

std::string show(BytesView data, size_t from = 0) {
  if (data.size() <= kShownTextBytes && is_text(data)) return fmt::format("\"{}\"", data);
  return fmt::format("{} bytes {}{}{}", data.size(), from > 0 ? fmt::format("at {}: ", from) : "",
                     to_hex(data.substr(from, kShownBytes)),
                     from + kShownBytes < data.size() ? "..." : "");
}

std::string show(const game::Message& message, size_t from = 0) {
  const std::string to = message.client == TICKREC_EVERY_CLIENT
                             ? "everyone"
                             : fmt::format("client {}", message.client);
  return fmt::format("to {}: {}", to, show(message.data, from));
}

Json with_data(Json item, BytesView data) {
  item["hex"] = to_hex(data);
  if (is_text(data)) item["text"] = data;
  return item;
}

}  // namespace

std::string actions_as_text(BytesView packed) {
  std::string text;
  for (const Action& action : unpack_actions(packed)) {
    const std::string from =
        action.client == 0 ? "" : fmt::format(" from client {}", action.client);
    text += fmt::format("  {}{}: {}\n", kind_name(action.kind), from, show(action.data));
  }
  return text;
}

std::string messages_as_text(BytesView packed) {
  std::string text;
  for (const game::Message& message : game::unpack_messages(packed)) {
    text += fmt::format("  {}\n", show(message));
  }
  return text;
}

Json actions_as_json(BytesView packed) {
  Json list = Json::array();
  for (const Action& action : unpack_actions(packed)) {
    list.push_back(with_data({{"kind", action.kind},
                              {"kind_name", kind_name(action.kind)},
                              {"client", action.client},
                              {"sequence", action.sequence}},
                             action.data));
  }
  return list;
}

void add_messages(Json& object, BytesView packed, uint64_t most_bytes) {
  const std::vector<game::Message> messages = game::unpack_messages(packed);
  Json list = Json::array();
  uint64_t bytes = 0;
  for (const game::Message& message : messages) {
    Json item = with_data({{"client", message.client}}, message.data);
    bytes += to_line(item).size() + 1;
    if (bytes > most_bytes) break;
    list.push_back(std::move(item));
  }
  object["more_messages"] = messages.size() - list.size();
  object["messages"] = std::move(list);
}

std::optional<types::Difference> compare_messages(BytesView original, BytesView patched) {
  const auto ours = game::unpack_messages(original), theirs = game::unpack_messages(patched);
  const auto [our, their] = std::ranges::mismatch(ours, theirs, [](const auto& a, const auto& b) {
    return a.client == b.client && a.data == b.data;
  });
  if (our == ours.end() && their == theirs.end()) return std::nullopt;
  size_t from = 0;
  if (our != ours.end() && their != theirs.end()) {
    from = std::ranges::mismatch(our->data, their->data).in1 - our->data.begin();
  }
  return types::Difference{fmt::format("outgoing message {}", our - ours.begin()),
                           our == ours.end() ? "(none)" : show(*our, from),
                           their == theirs.end() ? "(none)" : show(*their, from)};
}

}  // namespace tickrec::rerun
