#include "game/loader/definition.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/files.hpp"

namespace tickrec::game {
namespace {

TEST(Definition, RefusesAGameOfANewerSdk) {
  const elf::File file(read_file(TICKREC_BUILD_DIR "/tests/games/zoo_original.so"));
  const BytesView game = file.from(file.symbol_named("tickrec_game_definition")->address);
  Bytes library(file.bytes());
  ++library[game.data() - file.bytes().data() + offsetof(tickrec_game, interface_version)];
  const elf::File newer(library);
  EXPECT_THAT([&] { return Definition(newer).name; },
              testing::ThrowsMessage<Error>(testing::HasSubstr("interface version 2")));
}

}  // namespace
}  // namespace tickrec::game
