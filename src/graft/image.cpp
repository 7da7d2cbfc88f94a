#include "graft/image.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "game/runtime/layout.hpp"

namespace tickrec::graft {
namespace {

// Far more than a linker makes. Each is searched for one by one.
constexpr size_t kMostSegments = 256, kMostSections = 1024;

}  // namespace

void Image::add_segment(uint64_t address, uint64_t memory_bytes, uint32_t flags, Bytes contents) {
  elf::require_sound(segments_.size() < kMostSegments);
  segments_.insert(std::ranges::upper_bound(segments_, address, {}, &Segment::address),
                   {address, memory_bytes, flags, std::move(contents)});
}

uint32_t Image::add_section(std::string_view name, const Elf64_Shdr& header, Bytes contents) {
  if (sections_.size() == kMostSections) fail(Cause::kRefused, "the builds have too many sections");
  sections_.push_back({header, std::move(contents)});
  sections_.back().header.sh_name = section_names_.size();
  (section_names_ += name) += '\0';
  return sections_.size() - 1;
}

uint32_t Image::section_at(uint64_t address) const {
  const auto found = std::ranges::find_if(sections_, [&](const Section& section) {
    return (section.header.sh_flags & (SHF_ALLOC | SHF_TLS)) == SHF_ALLOC &&
           address - section.header.sh_addr < section.header.sh_size;
  });
  return found != sections_.end() ? found - sections_.begin() : 0;
}

Image::Segment& Image::segment_with(uint64_t address, uint64_t size) {
  const auto after = std::ranges::upper_bound(segments_, address, {}, &Segment::address);
  elf::require_sound(after != segments_.begin());
  Segment& segment = *std::prev(after);
  elf::require_sound(size <= segment.memory_bytes &&
                     address - segment.address <= segment.memory_bytes - size);
  return segment;
}

void Image::write(uint64_t address, BytesView bytes, uint64_t size) {
  TICKREC_ASSERT(bytes.size() <= size);
  Segment& segment = segment_with(address, size);
  Bytes& contents = segment.contents;
  const uint64_t at = address - segment.address;
  if (at < contents.size()) std::fill_n(&contents[at], std::min(size, contents.size() - at), 0);
  if (is_zeroes(bytes)) return;
  if (at + bytes.size() > limits::kBuildBytes)
    fail(Cause::kRefused, "the grafted build would be too large");
  contents.resize(std::max(contents.size(), at + bytes.size()));
  bytes.copy(&contents[at], bytes.size());
}

uint64_t Image::word_at(uint64_t address) {
  const Segment& segment = segment_with(address, sizeof address);
  return elf::entry_at<uint64_t>(segment.contents, address - segment.address);
}

std::map<uint64_t, BytesView> Image::code() const {
  std::map<uint64_t, BytesView> found;
  for (const Segment& segment : segments_) {
    if ((segment.flags & PF_X) != 0) found[segment.address] = segment.contents;
  }
  return found;
}

Bytes Image::file() && {
  const uint32_t names = add_section(".shstrtab", {.sh_type = SHT_STRTAB, .sh_addralign = 1});
  sections_[names].contents = section_names_;

  Bytes file;
  uint64_t about = 0;
  for (const Segment& segment : segments_) about += segment.contents.size() + ingame::kPageBytes;
  for (const Section& section : sections_) about += section.contents.size() + ingame::kPageBytes;
  file.reserve(about);
  const auto append = [&](BytesView bytes, uint64_t unit, uint64_t remainder = 0) {
    file.append((remainder - file.size()) % unit, '\0').append(bytes);
    return file.size() - bytes.size();
  };
  std::vector<Elf64_Phdr> segments;
  for (const auto& [address, memory_bytes, flags, contents] : segments_) {
    segments.push_back({PT_LOAD, flags, append(contents, ingame::kPageBytes, address), address,
                        address, contents.size(), memory_bytes, ingame::kPageBytes});
  }
  // With how many of the bytes from there on are in the file.
  const auto offset_of = [&](uint64_t address) -> std::pair<uint64_t, uint64_t> {
    const auto after = std::ranges::upper_bound(segments_, address, {}, &Segment::address);
    if (after == segments_.begin()) return {};
    const Elf64_Phdr& segment = segments[after - segments_.begin() - 1];
    const uint64_t at = std::min(address - segment.p_vaddr, segment.p_filesz);
    return {segment.p_offset + at, segment.p_filesz - at};
  };
  for (Elf64_Phdr description : descriptions_) {
    description.p_offset = offset_of(description.p_vaddr).first;
    segments.push_back(description);
  }
  std::vector<Elf64_Shdr> sections;
  for (auto& [header, contents] : sections_) {
    if ((header.sh_flags & SHF_ALLOC) != 0) {
      const auto [offset, stored_bytes] = offset_of(header.sh_addr);
      header.sh_offset = offset;
      if (stored_bytes < header.sh_size) header.sh_type = SHT_NOBITS;
    } else if (header.sh_type != SHT_NULL) {
      header.sh_offset = append(contents, sizeof(uint64_t));
      header.sh_size = contents.size();
      Bytes().swap(contents);
    }
    sections.push_back(header);
  }

  auto header = elf::entry_at<Elf64_Ehdr>(file);
  header.e_phoff = append(elf::bytes_of(segments), sizeof(uint64_t));
  header.e_phnum = segments.size();
  header.e_shoff = append(elf::bytes_of(sections), sizeof(uint64_t));
  header.e_shnum = sections.size();
  header.e_shstrndx = names;
  std::memcpy(file.data(), &header, sizeof header);
  return file;
}

}  // namespace tickrec::graft
