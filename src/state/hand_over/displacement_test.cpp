#include "game/elf/displacement.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "base/fd.hpp"
#include "state/compare/comparison.hpp"
#include "state/compare/relocation.hpp"
#include "state/hand_over/hand_over.hpp"
#include "state/types/zoo_fixture.hpp"

namespace tickrec::types {
namespace {

TEST(Displacement, NothingKeepsItsAddress) {
  const Program& original = zoo::program("original");
  const Program displaced(elf::displace(original.file()));
  const Relocation relocation(original, displaced);
  for (const elf::Symbol& symbol : original.file().symbols()) {
    if (symbol.kind == elf::Symbol::Kind::kThreadLocal) continue;
    ASSERT_NE(relocation.counterpart(symbol)->address, symbol.address) << symbol.name;
  }
}

TEST(Displacement, DataIsPartedWhereAPatchPartsIt) {
  const Program& original = zoo::program("original");
  EXPECT_TRUE(Relocation(original, original).parted_data().empty());
  const auto runs = Relocation(original, zoo::program("new_global")).parted_data();
  const Program displaced(elf::displace(original.file(), runs));
  EXPECT_GT(runs.size(), 2);
  EXPECT_EQ(Relocation(original, displaced).parted_data(), runs);
}

TEST(Displacement, ATextThatStartsAtAConstantsEndFollowsItsCopy) {
  const Program& original = zoo::program("original");
  const std::vector<elf::Symbol>& symbols = original.file().symbols();
  const auto text_after = [](const Program& program, const elf::Symbol& constant) {
    return program.literal_at(constant.address + constant.size).value_or("");
  };
  const auto constant = std::ranges::find_if(
      symbols, [&](const elf::Symbol& symbol) { return !text_after(original, symbol).empty(); });
  ASSERT_NE(constant, symbols.end());
  const Program displaced(elf::displace(original.file(), {{&*constant}}));
  const elf::Symbol& copy = *Relocation(original, displaced).counterpart(*constant);
  EXPECT_EQ(displaced.file().string_at(copy.address + copy.size), text_after(original, *constant));
}

void expect_the_same_play(const std::vector<elf::Run>& runs) {
  const Program& original = zoo::program("original");
  const Program displaced(elf::displace(original.file(), runs));
  const Bytes before = zoo::world_at(40), after = zoo::world_at(90);
  const Fd file(memfd_create("zoo", 0), "make a memory file");
  write_all(file.get(), displaced.file().bytes());

  const HandOver hand_over(original, displaced,
                           changed_structs(original, zoo::program("new_fields")));
  game::PrivateRoom room(fmt::format("/proc/self/fd/{}", file.get()));
  room.map(hand_over.world_bytes(before), before);
  hand_over.carry_out(before, room.game());
  const WorldView moved(displaced, room.world());
  EXPECT_NE(moved.header().root, WorldView(original, before).header().root);
  for (uint64_t number = 41; number <= 90; ++number) zoo::step(room.game(), number);
  const Differences found = Comparison({original, after}, moved).compare();
  EXPECT_TRUE(found.values.empty()) << found.values.front().path;
  EXPECT_EQ(found.unsettled, std::nullopt);

  Bytes caught;  // The game throws and catches an exception.
  append_action(caught, {.client = 1, .data = "no number"});
  EXPECT_EQ(game::unpack_messages(room.game().step(Step(91), caught).packed).at(0).data,
            "not a number");
}

TEST(Displacement, TheCodePlaysOnAsBeforeWithItsTablesMoved) { expect_the_same_play({}); }

TEST(Displacement, TheCodePlaysOnAsBeforeWithItsDataParted) {
  expect_the_same_play(
      Relocation(zoo::program("original"), zoo::program("new_global")).parted_data());
}

}  // namespace
}  // namespace tickrec::types
