#include "worker/newsletter.hpp"

#include <nlohmann/json.hpp>

#include "base/json.hpp"

namespace tickrec::worker {
namespace {

// Progress is told of every step, and a caller asks a few times a second.
constexpr os::Duration kPause = std::chrono::milliseconds(100);

}  // namespace

Newsletter::Newsletter(rerun::Trial& trial, std::function<void(Bytes)> tell)
    : tell_(std::move(tell)), reached_(trial.steps.first), steps_(trial.steps) {
  trial.announce = std::bind_front(&Newsletter::add, this);
  trial.progress = [this, before = trial.progress](Step reached, StepRange steps) {
    if (before) before(reached, steps);
    note_progress(reached, steps);
  };
  // Any other window is announced if more is to come.
  trial.on_window = [this](const rerun::Report& window) {
    if (!window.original.first_failure() || !window.patched || window.is_void()) return;
    const std::string line = verdict_line(window);
    add(line.substr(0, line.find('\n')) + " Other plays now show whether that is a fix.");
  };
}

void Newsletter::note_progress(Step reached, StepRange steps) {
  const os::Time now = std::chrono::steady_clock::now();
  const std::scoped_lock lock(mutex_);
  reached_ = reached;
  steps_ = reached < steps.first ? StepRange{Step(0), steps.first} : steps;
  if (now < next_) return;
  next_ = now + kPause;
  send();
}

void Newsletter::add(const std::string& note) {
  const std::scoped_lock lock(mutex_);
  notes_.push_back(note);
  reached_ = steps_.first;
  next_ = {};
  send();
}

void Newsletter::send() {
  tell_(to_line({{"notes", notes_},
                 {"first_step", steps_.first.number()},
                 {"last_step", steps_.last.number()},
                 {"steps_played", reached_ - steps_.first}}));
}

}  // namespace tickrec::worker
