#include "rerun/trial/assets.hpp"

#include <map>

namespace tickrec::rerun {
namespace {

std::map<std::string, BytesView> assets_of(const elf::File& file) {
  std::map<std::string, BytesView> assets;
  for (const elf::Symbol& symbol : file.symbols()) {
    if (!symbol.name.starts_with(ingame::kAssetSymbolPrefix)) continue;
    assets[from_hex(symbol.name.substr(ingame::kAssetSymbolPrefix.size()))] =
        file.from(symbol.address).substr(0, symbol.size);
  }
  return assets;
}

}  // namespace

std::vector<std::string> edited_assets(const types::Program& original,
                                       const types::Program& patched) {
  const auto before = assets_of(original.file());
  std::vector<std::string> edited;
  for (const auto& [name, content] : assets_of(patched.file())) {
    const auto old = before.find(name);
    if (old != before.end() && old->second != content) edited.push_back(name);
  }
  return edited;
}

}  // namespace tickrec::rerun
