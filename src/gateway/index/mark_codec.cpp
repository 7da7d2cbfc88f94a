#include "gateway/index/mark_codec.hpp"

#include "gateway/index/codec.hpp"

namespace tickrec::gateway {
namespace {

// Any change here needs a new kIndexVersion.
template <typename Codec, typename AnyMark, typename NameRecorder>
void name_fields(Codec& codec, AnyMark& mark, NameRecorder name_recorder) {
  codec(mark.id, mark.info, mark.session, mark.noted_unix_ms, mark.held_unix_ms, mark.is_abridged);
  codec.each(mark.holds, [&](auto& hold) {
    codec(hold.id, hold.purpose, hold.guaranteed, hold.steps, hold.asked, hold.shortened,
          hold.bytes, hold.first_seen, hold.last_copied, hold.made, hold.made_after, hold.packing);
    codec.flags(hold.ended, hold.being_made, hold.saved, hold.enrolled, hold.seen_being_made,
                hold.lost_a_copy, hold.from_listing);
    codec.each(hold.copies, [&](auto& copy) {
      name_recorder(copy.recorder);
      codec(copy.listing, copy.condition, copy.made_by, copy.made_after, copy.has_bad_packs);
    });
  });
  codec.each(mark.tombstones, [&](auto& tombstone) {
    codec(tombstone.record, tombstone.first_seen, tombstone.in_ledger);
  });
  codec.each(mark.edits,
             [&](auto& edit) { codec(edit.key, edit.row, edit.snapshot, edit.is_unimported); });
  codec.each(mark.standing, [&](auto& standing) {
    codec(standing.version, standing.version_time_ms, standing.restored_version,
          standing.enrolled_time_ms, standing.enrolled_unix_ms, standing.age_when_enrolled_ms,
          standing.saved_after_unix_ms, standing.snapshot);
  });
}

void forget_earlier_run(Mark& mark, const Run& run) {
  for (KnownHold& hold : mark.holds) {
    hold.first_seen = hold.last_copied = run.started;
    hold.made = hold.made_after = std::nullopt;
    hold.being_made = hold.seen_being_made = false;
    hold.from_listing = true;
    for (Copy& copy : hold.copies) copy.made_by = copy.made_after = os::Time::min();
  }
  // Rule 28. The keepers may have been restored from backups since, to undo that very purge.
  for (KnownTombstone& tombstone : mark.tombstones) {
    tombstone.first_seen = run.started;
    tombstone.in_ledger = false;
  }
}

}  // namespace

Bytes encode(const Mark& mark, const Run& run) {
  Bytes bytes;
  Encoder out(bytes);
  name_fields(out, mark, [&](const Recorder* recorder) { out(recorder->id); });
  out(mark.binning != nullptr);
  if (mark.binning) out(mark.binning->row, mark.binning->snapshot);
  out(run.number);
  return bytes;
}

bool decode(BytesView bytes, Fleet& fleet, const Run& run, Mark& mark) {
  Decoder in(bytes);
  name_fields(in, mark, [&](Recorder*& recorder) { recorder = fleet.find(in.take<RecorderId>()); });
  if (in.take<bool>()) {
    auto binning = std::make_shared<Binning>();
    in(binning->row, binning->snapshot);
    mark.binning = std::move(binning);
  }
  if (in.take<uint64_t>() != run.number) forget_earlier_run(mark, run);
  const auto is_gone = [](const Copy& copy) {
    return copy.recorder == nullptr || !copy.recorder->stands_by(copy.listing);
  };
  bool has_lost_any = false;
  for (KnownHold& hold : mark.holds) {
    std::erase_if(hold.copies, std::not_fn(&Copy::is_hot));  // They follow from its notes.
    if (std::erase_if(hold.copies, is_gone) > 0) has_lost_any = hold.lost_a_copy = true;
  }
  return has_lost_any;
}

}  // namespace tickrec::gateway
