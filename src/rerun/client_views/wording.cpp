#include "rerun/client_views/wording.hpp"

#include <array>
#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "format/drops.hpp"

namespace tickrec::client_views {
namespace {

std::string_view name_of(Fate fate) {
  constexpr std::array kNames = {"arrived", "late", "lost", "unknown"};
  return kNames[static_cast<size_t>(fate)];
}

const char* late_note(Fate fate) { return fate == Fate::kLate ? " (late)" : ""; }

std::string screen_text(const ClientView& view, Step step) {
  if (view.frames > 0)
    return fmt::format("step {}, for {} frame{}", step, view.frames, view.frames > 1 ? "s" : "");
  if (view.jumped)
    return fmt::format("never this step: its screen went from {} to {}", view.jumped->first,
                       view.jumped->last);
  return "not known: no frame of this step is kept";
}

std::string sent_text(const Input& input) {
  if (input.applied_at)
    return fmt::format("applied at step {}{}", *input.applied_at, late_note(input.fate));
  return input.fate == Fate::kLost ? "lost" : "not applied in the log that is kept";
}

std::string message_text(const Message& message) {
  if (message.received_seeing)
    return fmt::format("received at step {}{}", *message.received_seeing, late_note(message.fate));
  return message.fate == Fate::kLost ? "lost" : "not in the frames that are kept";
}

Json or_null(std::optional<Step> step) { return step ? Json(step->number()) : Json(); }

Json to_json(const std::vector<Input>& inputs) {
  Json list = Json::array();
  for (const Input& input : inputs) {
    list.push_back({{"sequence", input.sequence},
                    {"sent_seeing", or_null(input.sent_seeing)},
                    {"applied_at", or_null(input.applied_at)},
                    {"fate", name_of(input.fate)}});
  }
  return list;
}

}  // namespace

std::string to_text(const ClientView& view, Step step) {
  std::string text = fmt::format("  saw         {}\n", screen_text(view, step));
  for (const Input& input : view.sent)
    text += fmt::format("  sent        input {}: {}\n", input.sequence, sent_text(input));
  for (const Input& input : view.applied) {
    const std::string origin =
        input.sent_seeing ? fmt::format(", sent on seeing step {}", *input.sent_seeing) : "";
    text +=
        fmt::format("  applied     input {}{}{}\n", input.sequence, origin, late_note(input.fate));
  }
  for (const Message& message : view.messages)
    text += fmt::format("  message     {} bytes: {}\n", message.bytes, message_text(message));
  if (view.foreign_messages > 0)
    text += fmt::format("  mismatch    it received {} that this step did not send\n",
                        view.foreign_messages);
  return text;
}

std::string to_text(const format::Drop& drop) {
  std::string kind(format::dropped_things(drop.kind()));
  std::ranges::replace(kind, '_', ' ');
  return fmt::format("{} {}{}, {}: {}", drop.count(), kind,
                     drop.client() != 0 ? fmt::format(" of client {}", drop.client()) : "",
                     format::to_range(drop.steps()), printable(drop.cause()));
}

Json to_json(const ClientView& view) {
  Json messages = Json::array();
  for (const Message& message : view.messages) {
    messages.push_back({{"bytes", message.bytes},
                        {"received_seeing", or_null(message.received_seeing)},
                        {"fate", name_of(message.fate)}});
  }
  Json jumped;
  if (view.jumped)
    jumped = {{"from", view.jumped->first.number()}, {"to", view.jumped->last.number()}};
  return {{"client", view.client},
          {"frames", view.frames},
          {"jumped", jumped},
          {"sent", to_json(view.sent)},
          {"applied", to_json(view.applied)},
          {"messages", messages},
          {"foreign_messages", view.foreign_messages}};
}

Json to_json(const Screenshot& screenshot) {
  return {{"client", screenshot.client},
          {"step", screenshot.step.number()},
          {"image", screenshot.image.hex()}};
}

Json to_json(const std::vector<Screenshot>& screenshots) {
  Json list = Json::array();
  for (const Screenshot& screenshot : screenshots) list.push_back(to_json(screenshot));
  return list;
}

}  // namespace tickrec::client_views
