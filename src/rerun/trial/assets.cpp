#include "rerun/trial/assets.hpp"

#include <sys/mman.h>

#include <map>

#include "base/error.hpp"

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

std::vector<ChangedAsset> changed_assets(const types::Program& original,
                                         const types::Program& patched) {
  const auto before = assets_of(original.file());
  std::vector<ChangedAsset> changed;
  for (const auto& [name, content] : assets_of(patched.file())) {
    const auto old = before.find(name);
    if (old == before.end() || old->second != content)
      changed.push_back({name, old == before.end()});
  }
  return changed;
}

void serve_old_assets(const types::Program& original, const types::Program& patched) {
  struct Entry {  // As tickrec-cc writes it.
    const char* name;
    const char* data;
    size_t size;
  };
  const elf::Symbol* table = patched.file().symbol_named("tickrec_assets");
  if (table == nullptr) return;
  const uint64_t page = table->address / ingame::kPageBytes * ingame::kPageBytes;
  if (mprotect(reinterpret_cast<void*>(page), table->address + table->size - page,
               PROT_READ | PROT_WRITE) != 0)
    fail(Cause::kRefused, "its table of assets cannot be changed");
  const auto before = assets_of(original.file());
  for (auto* entry = reinterpret_cast<Entry*>(table->address); entry->name != nullptr; ++entry) {
    const auto old = before.find(entry->name);
    if (old == before.end() || old->second.empty()) continue;
    const BytesView bytes = old->second.substr(0, old->second.size() - 1);  // A zero follows it.
    if (bytes != BytesView(entry->data, entry->size))
      *entry = {entry->name, bytes.data(), bytes.size()};
  }
}

}  // namespace tickrec::rerun
