#pragma once

#include "recorder/cold/pack_checker.hpp"
#include "recorder/cold/pack_cleaner.hpp"
#include "recorder/cold/pack_reader.hpp"
#include "recorder/cold/packer.hpp"

namespace tickrec::recorder {

// All of a recorder's dealings with cold stores (rule 51). To its disk, a cold mark is one small
// hold, whose note names the mark's packs. To readers it is the holds that the note covers.
// docs/internals/cold-store.md describes the whole.
class ColdDesk {
 public:
  ColdDesk(os::Host& host, const RecorderOptions& options, ColdSurroundings surroundings);

  // So that a first report does not call a sound store silent.
  os::Task<> first_check(os::Time deadline);
  void describe(protocol::Usage& usage) const;

  // These two put what each note covers in its place.
  os::Task<protocol::ListHolds::Reply> for_reader(protocol::ListHolds::Reply listed);
  os::Task<protocol::ListPieces::Reply> for_reader(protocol::ListPieces::Reply listed,
                                                   StepRange steps);
  // As PackReader::fill(), for the objects of what those have lately given.
  os::Task<std::vector<Bytes>> fill(std::vector<ObjectId> ids, std::vector<Bytes> contents) {
    return reader_.fill(std::move(ids), std::move(contents));
  }
  // From the disk, or else so.
  os::Task<std::vector<Bytes>> read(std::vector<ObjectId> ids);
  // A hold that is here, if only in packs. read() then has its objects. Throws kUnavailable.
  os::Task<format::Hold> find_hold(MarkId mark, HoldId id);

  protocol::PackHolds::Reply answer(protocol::PackHolds order) {
    return packer_.take(std::move(order));
  }
  // The caller must see that the note's own copy is sound and staying.
  os::Task<protocol::ConfirmPacks::Reply> answer(protocol::ConfirmPacks question);
  // A tombstone has ended a note of this mark.
  void note_end(const MarkId& mark);

 private:
  // Each hold is exactly as it was stored.
  os::Task<protocol::ListHolds::Reply> unpack(protocol::ListHolds::Reply listed);

  const ColdSurroundings surroundings_;
  ColdStores stores_;
  Notes notes_;
  PackReader reader_;
  PackChecker checker_;
  PackCleaner cleaner_;
  Packer packer_;
};

}  // namespace tickrec::recorder
