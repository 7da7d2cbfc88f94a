#include "synthetic/map_file.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

namespace tickrec::synthetic {

std::string prepare_map_file(const Config& game, MapLoading loading,
                             const std::filesystem::path& folder) {
  const std::string path = std::filesystem::absolute(
      folder / fmt::format("synthetic-{}-{}-{}.map", game.map_set, game.first_map, game.records));
  if (!std::filesystem::exists(path)) {
    std::filesystem::create_directories(folder);
    const std::string unfinished = fmt::format("{}.{}", path, getpid());
    std::ofstream file(unfinished, std::ios::binary);
    const uint64_t key = map_key(game, game.first_map);
    for (uint64_t place = 0; place < 4 * game.records; ++place) {
      const uint64_t word = mix(key, place);
      file.write(reinterpret_cast<const char*>(&word), sizeof word);
    }
    if (!file.flush()) throw std::runtime_error("cannot write " + unfinished);
    std::filesystem::rename(unfinished, path);
  }
  return std::string(reinterpret_cast<const char*>(&loading), sizeof loading) + path + '\0';
}

}  // namespace tickrec::synthetic
