#include "rerun/sweep/searchers.hpp"

#include "base/text.hpp"
#include "rerun/remote/search.hpp"
#include "rerun/source/cluster_threads.hpp"

namespace tickrec::rerun {

Searchers::Searchers(os::RealHost& real, const protocol::Settings& settings, Options options)
    : real_(real),
      settings_(settings),
      options_(std::move(options)),
      crew_(real.host(), settings,
            {options_.urgency, options_.most_on_workers, &protocol::WorkerLoad::searches}) {
  if (options_.most_on_workers > 0) real_.run(crew_.gather());
}

size_t Searchers::slots() const { return crew_.slots() > 0 ? crew_.slots() : options_.most_here; }

std::vector<SearchedPiece> Searchers::search(const std::vector<SweepPiece>& pieces) {
  work_.pieces += pieces.size();
  if (options_.progress) options_.progress(work_);
  std::vector<SearchedPiece> answers(pieces.size());
  schedule::Crew::Errands errands;
  for (const SweepPiece& piece : pieces)
    errands.work.emplace_back(std::chrono::microseconds(piece.steps.count() * kUsualStepUs));
  errands.query = [&](size_t place) {
    protocol::Query query;
    query.set_play(request_of(pieces[place]).SerializeAsString());
    query.set_token(settings_.credentials.current_token());
    return query;
  };
  errands.take = [&](size_t place, const schedule::Dealt& dealt) {
    note_end(answers[place] = read_answer(dealt), work_.on_workers);
  };
  const std::map<size_t, Error> failed = real_.run(crew_.run(std::move(errands)));
  work_.retries = crew_.retries();
  std::vector<size_t> left;
  for (const auto& [place, error] : failed) {
    answers[place] = unsearched_piece(error);
    left.push_back(place);
  }
  if (left.empty() || options_.most_here == 0) return answers;
  if (options_.trial.announce && options_.most_on_workers > 0) {
    options_.trial.announce(fmt::format("{} of {} pieces are played here, since {}.", left.size(),
                                        work_.pieces, printable(failed.begin()->second.what())));
  }
  on_cluster_threads(settings_, options_.most_here, left.size(),
                     [&](const Cluster& cluster, size_t turn) {
                       const size_t place = left[turn];
                       note_end(answers[place] = search_here(pieces[place], cluster), work_.here);
                     });
  return answers;
}

TrialRequest Searchers::request_of(const SweepPiece& piece) const {
  Trial trial = options_.trial;
  trial.steps = {piece.lead_in, piece.steps.last};
  TrialRequest request = request_for(*piece.session, trial);
  request.set_search_from(piece.steps.first.number());
  return request;
}

SearchedPiece Searchers::read_answer(const schedule::Dealt& dealt) {
  auto result = format::parse<TrialResult>(dealt.whole->body(), "a worker's answer");
  work_.worker_cpu_us += result.cpu_us();
  if (!result.has_searched()) fail(Cause::kUnavailable, "a worker is of an earlier release");
  if (result.searched().has_cause() &&
      may_work_elsewhere(static_cast<Cause>(result.searched().cause())))
    fail(Cause::kUnavailable, "{}", result.searched().trouble());
  return std::move(*result.mutable_searched());
}

SearchedPiece Searchers::search_here(const SweepPiece& piece, const Cluster& cluster) const {
  try {
    return carry_out(request_of(piece), {}, cluster).searched();
  } catch (const Error& error) {
    if (error.cause() == Cause::kDenied) throw;
    return unsearched_piece(error);
  }
}

void Searchers::note_end(const SearchedPiece& answer, uint64_t& count) {
  const std::lock_guard lock(finishing_);
  ++count;
  work_.incidents += answer.incidents_size();
  work_.retries = crew_.retries();
  if (options_.progress) options_.progress(work_);
}

}  // namespace tickrec::rerun
