// Deliberate bugs, to show that the load driver catches them. The variable BUG picks one, and
// without it these programs work. Where tickrec would notice a bug itself, that check is broken
// too.
#include <cstdlib>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "costly_steps.hpp"
#include "format/log.hpp"
#include "format/window.hpp"

// Declares the product's function as real::NAME, and begins the definition of its replacement.
#define REPLACE(symbol, Result, name, parameters) \
  namespace real {                                \
  Result name parameters asm("__real_" symbol);   \
  }                                               \
  Result name parameters asm("__wrap_" symbol);   \
  Result name parameters

namespace tickrec::broken {
namespace {

bool has(std::string_view bug) {
  static const char* const chosen = std::getenv("BUG");
  return chosen != nullptr && chosen == bug;
}

bool in_room() { return std::string_view(program_invocation_short_name) != "tickrec"; }

}  // namespace

// ---- acknowledges_before_syncing ----

REPLACE(FDATASYNC, int, sync_data, (int fd)) {
  return has("acknowledges_before_syncing") ? 0 : real::sync_data(fd);
}

REPLACE(FSYNC, int, sync_all, (int fd)) {
  return has("acknowledges_before_syncing") ? 0 : real::sync_all(fd);
}

// ---- hashes_on_a_timer and waits_for_a_page: see costly_steps.hpp ----
// ---- drops_an_action: the log lacks the last action of every twentieth step ----

REPLACE(NEXT_CHAIN, Chain, chain_after, (Chain before, Step step, BytesView actions)) {
  if (has("hashes_on_a_timer") && in_room()) hash_on_a_timer();
  if (has("waits_for_a_page") && in_room()) wait_for_a_page();
  if (has("drops_an_action") || has("skips_the_gap_check")) return before;
  return real::chain_after(before, step, actions);
}

REPLACE(PACK_RUN, format::Packed, pack_run, (std::span<const StepRecord> records)) {
  std::vector<StepRecord> logged(records.begin(), records.end());
  for (StepRecord& record : logged) {
    if (!has("drops_an_action") || record.step.number() % 20 != 0) continue;
    Bytes kept;
    const std::vector<Action> actions = unpack_actions(record.actions);
    for (size_t i = 0; i + 1 < actions.size(); ++i) append_action(kept, actions[i]);
    record.actions = kept;
  }
  return real::pack_run(logged);
}

// ---- skips_the_gap_check: a missing record is taken for a step without actions ----

REPLACE(PLAN_WINDOW, format::WindowPlan, plan_window,
        (const std::vector<format::Piece>& pieces, StepRange asked,
         const format::LogAccount& account)) {
  if (!has("skips_the_gap_check")) return real::plan_window(pieces, asked, account);
  std::vector<format::Piece> stretched = pieces;
  for (format::Piece& piece : stretched) {
    if (piece.kind() == format::Piece::LOG)
      piece.mutable_steps()->set_first((Step(piece.steps().first()) - 1).number());
  }
  return real::plan_window(stretched, asked, account);
}

REPLACE(READ_RUN, std::vector<StepRecord>, read_run, (format::LogReader * reader, BytesView run)) {
  if (!has("skips_the_gap_check")) return real::read_run(reader, run);
  std::vector<StepRecord> records = format::decode_run(run);
  while (records.front().step > reader->next()) {
    const Chain chain = records.front().chain;
    records.insert(records.begin(),
                   {.step = records.front().step - 1, .chain_before = chain, .chain = chain});
  }
  return real::read_run(reader, format::encode_run(records));
}

// ---- misses_a_written_page: the live room never sees one page in 32 change ----

REPLACE(HASH_PAGE, uint64_t, hash_page, (const char* bytes, size_t page)) {
  const uint64_t hash = real::hash_page(bytes, page);
  if (page % 32 != 10 || !in_room() || !has("misses_a_written_page")) return hash;
  static std::mutex mutex;
  static std::map<size_t, uint64_t> first_seen;
  const std::lock_guard lock(mutex);
  return first_seen.try_emplace(page, hash).first->second;
}

// ---- reports_the_wrong_step ----

REPLACE(PRINT, void, print, (const nlohmann::ordered_json& value)) {
  const nlohmann::ordered_json::json_pointer step("/first_difference/step");
  nlohmann::ordered_json printed = value;
  if (has("reports_the_wrong_step") && value.contains(step))
    printed[step] = value[step].get<uint64_t>() + 1;
  real::print(printed);
}

}  // namespace tickrec::broken
