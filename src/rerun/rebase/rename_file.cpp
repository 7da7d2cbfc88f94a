#include "rerun/rebase/rename_file.hpp"

#include <sstream>

#include "base/text.hpp"
#include "base/text_file.hpp"
#include "rerun/rebase/conversion.hpp"

namespace tickrec::rerun {
namespace {

using types::Rename;

// The renames of one recorded field or enumerator, in order.
using Chain = std::vector<const Rename*>;

std::vector<Chain> chains_from(const types::Program& recorded, const std::vector<Rename>& listed) {
  std::vector<Chain> chains;
  for (const Rename& rename : listed) {
    const auto ending_in = [&](const std::string& name) {
      return std::ranges::find_if(chains, [&](const Chain& chain) {
        return chain.back()->type == rename.type && chain.back()->to == name;
      });
    };
    const auto is_as_recorded = [&](const std::string& name) {
      const auto starts_there = [&](const Chain& chain) {
        return chain.front()->type == rename.type && chain.front()->from == name;
      };
      return std::ranges::none_of(chains, starts_there) && has_name(recorded, rename.type, name);
    };
    // With both names, the build is later than this line, and has used the old one again.
    if (!rename.to.empty() && is_as_recorded(rename.to)) continue;
    if (const auto chain = ending_in(rename.from); chain != chains.end()) {
      chain->push_back(&rename);
    } else if (is_as_recorded(rename.from)) {
      chains.push_back({&rename});
    }
  }
  return chains;
}

// The list may be newer than the build.
void cut_at(const types::Program& later, Chain& chain) {
  const Rename first = *chain.front(), last = *chain.back();
  const auto keeps_old_name = [&](const Rename* rename) {
    return has_name(later, rename->type, rename->from);
  };
  const auto is_made = [&](const Rename* rename) {
    return rename->to.empty() ? std::ranges::none_of(chain, keeps_old_name)
                              : has_name(later, rename->type, rename->to);
  };
  while (!chain.empty() && !is_made(chain.back())) chain.pop_back();
  if (!chain.empty() || keeps_old_name(&first)) return;
  fail(Cause::kInvalid, "the new build has no {0}; if that is gone, add the line '{0}='",
       printable(last.type + "::" + last.to));
}

std::vector<Rename> in_listed_order(const std::vector<Chain>& chains) {
  std::set<const Rename*> lines;
  for (const Chain& chain : chains) lines.insert(chain.begin(), chain.end());
  std::vector<Rename> renames;
  for (const Rename* line : lines) renames.push_back(*line);
  return renames;
}

}  // namespace

std::vector<Rename> read_rename_file(const std::filesystem::path& path) {
  std::istringstream lines(read_text_file(path));
  std::vector<Rename> renames;
  size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    line.resize(std::min(line.find('#'), line.size()));
    line.resize(line.find_last_not_of(" \t") + 1);
    if (line.empty()) continue;
    try {
      renames.push_back(Rename::parse(line.substr(line.find_first_not_of(" \t"))));
    } catch (const Error& error) {
      fail(Cause::kInvalid, "{}:{}: {}", printable(path.string()), number, error.what());
    }
  }
  return renames;
}

std::vector<std::string> renames_between(const std::vector<Rename>& listed,
                                         const types::Program& recorded,
                                         const types::Program& later) {
  // A build from before "hp=health" has an `hp`, but not the one that "shield=hp" has made since.
  // So the lines are chosen again, without those that it is seen to lack.
  std::vector<Chain> chains = chains_from(recorded, listed);
  for (Chain& chain : chains) cut_at(later, chain);
  const std::vector<Rename> possible = in_listed_order(chains);
  std::vector<std::string> texts;
  for (const Rename& rename : in_listed_order(chains_from(recorded, possible)))
    texts.push_back(rename.text());
  return texts;
}

std::vector<std::string> renames_of_nothing(const std::vector<Rename>& listed,
                                            const types::Program& recorded) {
  const std::vector<Chain> chains = chains_from(recorded, listed);
  std::vector<std::string> texts;
  for (auto line = listed.begin(); line != listed.end(); ++line) {
    bool is_known = std::ranges::any_of(
        chains, [&](const Chain& chain) { return std::ranges::count(chain, &*line) > 0; });
    std::string name = line->from;
    for (const Rename& later : std::ranges::subrange(line, listed.end())) {
      if (later.type != line->type || later.from != name) continue;
      name = later.to;
      is_known |= !name.empty() && has_name(recorded, line->type, name);
    }
    if (!is_known) texts.push_back(line->text());
  }
  return texts;
}

}  // namespace tickrec::rerun
