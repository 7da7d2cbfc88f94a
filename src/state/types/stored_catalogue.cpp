// A Catalogue as a TypeStore keeps it.
#include "state/types/archive.hpp"
#include "state/types/catalogue.hpp"
#include "state/types/frame_tables.hpp"

namespace tickrec::types {

void transfer(auto& archive, Is<Catalogue::Global> auto& global) {
  auto& [type, is_const, function, name] = global;
  archive(type, is_const, function, name);
}

void transfer(auto& archive, Is<NamedNumber> auto& number) {
  auto& [name, value] = number;
  archive(name, value);
}

void transfer(auto& archive, Is<FrameVariable> auto& variable) {
  auto& [name, type, place, base, offset] = variable;
  archive(name, type, place, base, offset);
}

void transfer(auto& archive, Is<PlacelessVariable> auto& variable) {
  auto& [type, constant] = variable;
  archive(type, constant);
}

void transfer(auto& archive, Is<TypeReader::Known> auto& known) {
  auto& [by_entry, by_declaration] = known;
  archive(by_entry, by_declaration);
}

void transfer(auto& archive, Is<FrameTables::Learnt> auto& learnt) {
  auto& [types, variables, names, placeless] = learnt;
  archive(types, variables, names, placeless);
}

void Catalogue::transfer_tables(auto& archive, auto& self) {
  archive(self.has_debug_information_, self.root_candidates_, self.globals_, self.behind_symbols_,
          self.counted_classes_, self.kept_in_function_, self.folded_, self.records_,
          self.unnamed_enums_, self.closures_, self.closures_of_functions_, self.named_numbers_,
          self.numbered_templates_);
}

Bytes Catalogue::pack() const {
  ArchiveWriter archive(types_);
  transfer_tables(archive, *this);
  archive(frames_ ? std::optional(frames_->learnt()) : std::nullopt);
  return std::move(archive).finish();
}

void Catalogue::unpack(const elf::File& library) {
  ArchiveReader archive(stored_, types_);
  transfer_tables(archive, *this);
  std::optional<FrameTables::Learnt> learnt;
  archive(learnt);
  if (learnt) frames_ = std::make_unique<FrameTables>(library, types_, *std::move(learnt));
}

}  // namespace tickrec::types
