#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/text.hpp"
#include "cli/mark_choice.hpp"
#include "cli/table.hpp"
#include "cli/target.hpp"
#include "format/image.hpp"
#include "rerun/client_views/wording.hpp"

namespace tickrec::cli {
namespace {

using client_views::Screenshot;

void print_drops(const std::vector<format::Drop>& drops) {
  for (const format::Drop& drop : drops) fmt::print("Dropped: {}\n", client_views::to_text(drop));
}

struct Clients {
  Target target;
  std::optional<uint64_t> client;
  std::string folder = "screenshots";
  bool list = false;

  void declare(Arguments& arguments) {
    target.declare_with_steps(arguments);
    arguments.optional("--client", client, "Only this client");
    arguments.optional("--out", folder, "Where to save screenshots (default: ./screenshots)");
    arguments.flag("--list", list, "List the screenshots and drops of a mark, or a whole session");
  }

  Exit run(Context& context) {
    if (list && !target.choice.to && !target.choice.step && !names_a_file(target.name) &&
        names_session(context, target.name))
      target.choice = {.from = target.choice.from.value_or(0),
                       .to = format::kLastPossibleStep.number()};
    const auto recording = target.open(context);
    recording->want_every_piece();
    list ? print_list(context, *recording) : print_moment(context, *recording);
    if (!context.json()) warn_of_silence(recording->silent_recorders());
    return Exit::kOk;
  }

  bool unwanted(uint32_t id) const { return client && id != *client; }

  void print_list(const Context& context, rerun::Recording& recording) const {
    const StepRange steps = recording.steps(target.choice);
    std::vector<Screenshot> screenshots = client_views::screenshots_in(recording, steps);
    std::vector<format::Drop> drops = client_views::drops_in(recording, steps);
    std::erase_if(screenshots, [&](const Screenshot& shot) { return unwanted(shot.client); });
    // Uploads that a crowded report could not tell apart may be any client's.
    std::erase_if(drops, [&](const format::Drop& drop) {
      return unwanted(drop.client()) && (drop.client() != 0 || !format::is_of_uploads(drop));
    });
    uint64_t dropped = 0;
    for (const format::Drop& drop : drops)
      dropped += drop.kind() == format::Piece::SCREENSHOT ? drop.count() : 0;
    if (context.json()) {
      return Context::print({{"screenshots", client_views::to_json(screenshots)},
                             {"screenshots_dropped", dropped},
                             {"silent_recorders", recording.silent_recorders()},
                             {"drops", format::drops_json(drops)}});
    }
    for (const Screenshot& shot : screenshots)
      fmt::print("step {}: client {}\n", shot.step, shot.client);
    print_drops(drops);
    fmt::print("Screenshots: {} kept, {} dropped.\n", screenshots.size(), dropped);
  }

  void print_moment(const Context& context, rerun::Recording& recording) const {
    const Step step = recording.one_step_of(recording.finished_steps(target.choice), target.choice);
    client_views::Moment moment = client_views::moment_at(recording, step, target.player());
    std::erase_if(moment.views, [&](const auto& view) { return unwanted(view.client); });
    const uint32_t tester = recording.mark() != nullptr ? recording.mark()->client() : 0;
    std::ranges::stable_partition(moment.views,
                                  [&](const auto& view) { return view.client == tester; });
    Json views = Json::array();
    std::string text;
    for (const client_views::ClientView& view : moment.views) {
      Json& json = views.emplace_back(client_views::to_json(view));
      text +=
          fmt::format("Client {}{}\n{}", view.client, view.client == tester ? " (pressed F8)" : "",
                      client_views::to_text(view, moment.step));
      json["screenshot"] = nullptr;
      const auto shot = moment.screenshots.find(view.client);
      if (shot == moment.screenshots.end()) continue;
      const std::optional<std::string> file = save(recording, shot->second);
      json["screenshot"] = client_views::to_json(shot->second);
      json["screenshot"]["file"] = file ? Json(*file) : Json();
      text += fmt::format("  screenshot  of step {}: {}\n", shot->second.step,
                          file ? printable(*file) : "out of reach");
    }
    const StepSet unverified = recording.unhashed({step, step});
    if (context.json()) {
      return Context::print({{"step", moment.step.number()},
                             {"verified", unverified.empty() && moment.messages_unknown.empty()},
                             {"clients", views},
                             {"silent_recorders", recording.silent_recorders()},
                             {"drops", format::drops_json(moment.drops)},
                             {"messages_unknown", moment.messages_unknown}});
    }
    fmt::print("Step {}\n{}{}", moment.step, rerun::unverified_lines(unverified),
               text.empty() ? "No client is known at this step.\n" : text);
    print_drops(moment.drops);
    if (!moment.messages_unknown.empty())
      fmt::print("Messages were not compared: {}\n", moment.messages_unknown);
  }

  // Returns the file's path, unless no holder gave the image.
  std::optional<std::string> save(rerun::Recording& recording, const Screenshot& shot) const {
    std::optional<std::string> path;
    const auto write = [&](const format::Object& image) {
      std::filesystem::create_directories(folder);
      path = fmt::format("{}/client-{}-step-{}.{}", folder, shot.client, shot.step,
                         format::image_type(image.content()).extension);
      write_file(*path, image.content(), 0600);
    };
    recording.fetch({{shot.image}}, write, {});
    return path;
  }
};

const Registered<Clients> kClients(
    Topic::kReruns, "clients",
    "Show what each client saw and sent at a step, and save its screenshot",
    "tickrec clients 3fa9c2 --step 5400");

}  // namespace
}  // namespace tickrec::cli
