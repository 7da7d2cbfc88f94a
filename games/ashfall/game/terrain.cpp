#include "game/terrain.hpp"

#include <algorithm>

#include "game/random.hpp"

namespace ashfall {
namespace {

constexpr int kBorder = 8;  // Bedrock this thick means that every open cell has eight neighbours.
constexpr int kRockHeight = 150;
constexpr int kRoadRadius = 3;
constexpr int kClearingRadius = 9;
constexpr int16_t kUnreachable = 30000;
constexpr int16_t kStraightCost = 5;
constexpr int16_t kDiagonalCost = 7;
constexpr int kRerouteRadius = 2;

// The cells from (left, top) to (right, bottom), both included.
struct Area {
  int left, top, right, bottom;
};

int index_of(int x, int y) { return y * kMapSide + x; }
int index_of(Vec2 place) { return index_of(int(place.x), int(place.y)); }

// Value noise from 0 to 255, with features about `scale` cells across.
int noise(uint64_t seed, int x, int y, int scale) {
  const auto corner = [&](int dx, int dy) {
    return int(scramble(seed + uint64_t(index_of(x / scale + dx, y / scale + dy))) & 255);
  };
  const auto blend = [&](int from, int to, int part) { return from + (to - from) * part / scale; };
  return blend(blend(corner(0, 0), corner(1, 0), x % scale),
               blend(corner(0, 1), corner(1, 1), x % scale), y % scale);
}

Cell natural_cell(uint64_t seed, int x, int y) {
  if (std::min({x, y, kMapSide - 1 - x, kMapSide - 1 - y}) < kBorder) return {Ground::kBedrock};
  const int height = (2 * noise(seed, x, y, 16) + noise(~seed, x, y, 4)) / 3;
  if (height >= kRockHeight) return {Ground::kRock, uint8_t(height - 100), 0, kRockHeight};
  return {Ground::kAsh, 0, uint8_t((kRockHeight - height) / 2), uint8_t(height)};
}

void pave(std::vector<Cell>& cells, Vec2 centre, int radius) {
  for (int dy = -radius; dy <= radius; ++dy) {
    for (int dx = -radius; dx <= radius; ++dx) {
      if (dx * dx + dy * dy > radius * radius) continue;
      Cell& cell = cells[index_of(int(centre.x) + dx, int(centre.y) + dy)];
      cell = {Ground::kRoad, 0, 0, cell.height};
    }
  }
}

void build_road(std::vector<Cell>& cells, Vec2 from, Vec2 to, float bend) {
  const int pieces = int(distance(from, to));
  const Vec2 sideways = direction(angle_of(to - from) + kFullTurn / 4);
  for (int piece = 0; piece <= pieces; ++piece) {
    const float part = float(piece) / float(pieces);
    pave(cells, from + (to - from) * part + sideways * (bend * std::sin(part * kFullTurn)),
         kRoadRadius);
  }
  pave(cells, to, kClearingRadius);
}

void offer(Route& route, const Route& neighbour, int16_t cost) {
  for (int beacon = 0; beacon < kBeacons; ++beacon)
    route.cost[beacon] = std::min(route.cost[beacon], int16_t(neighbour.cost[beacon] + cost));
}

// Lets every open cell take a shorter way from the neighbours that the sweep has already passed.
void sweep(Terrain& terrain, Area area, int step_x, int step_y) {
  for (int row = 0; row <= area.bottom - area.top; ++row) {
    const int y = step_y > 0 ? area.top + row : area.bottom - row;
    for (int column = 0; column <= area.right - area.left; ++column) {
      const int here = index_of(step_x > 0 ? area.left + column : area.right - column, y);
      if (terrain.cells[here].blocked()) continue;
      const int behind = here - step_x;
      const int above = here - step_y * kMapSide;
      Route route = terrain.routes[here];
      offer(route, terrain.routes[behind], kStraightCost);
      offer(route, terrain.routes[above], kStraightCost);
      if (!terrain.cells[behind].blocked() && !terrain.cells[above].blocked())
        offer(route, terrain.routes[above - step_x], kDiagonalCost);
      terrain.routes[here] = route;
    }
  }
}

// Costs only fall, and always leave a cheaper neighbour, so routes are sound after any number of
// rounds. More rounds only make them shorter.
void improve_routes(Terrain& terrain, Area area, int rounds) {
  for (int round = 0; round < rounds; ++round) {
    sweep(terrain, area, 1, 1);
    sweep(terrain, area, -1, 1);
    sweep(terrain, area, -1, -1);
    sweep(terrain, area, 1, -1);
  }
}

}  // namespace

Terrain::Terrain(uint64_t map) : cells(size_t{kMapSide} * kMapSide) {
  Random random{map};
  const uint64_t seed = random.next();
  for (int y = 0; y < kMapSide; ++y)
    for (int x = 0; x < kMapSide; ++x) cells[index_of(x, y)] = natural_cell(seed, x, y);

  const Vec2 centre{kMapSide / 2.0F, kMapSide / 2.0F};
  for (int i = 0; i < kBeacons; ++i)
    beacons[i] = centre + direction(kFullTurn * i / kBeacons) * (330 + 60 * random.signed_unit());
  for (int i = 0; i < kBeacons; ++i)
    build_road(cells, beacons[i], beacons[(i + 1) % kBeacons], 12 * random.signed_unit());

  Route nowhere{};
  nowhere.cost.fill(kUnreachable);
  routes.assign(cells.size(), nowhere);
  for (int i = 0; i < kBeacons; ++i) routes[index_of(beacons[i])].cost[i] = 0;
  improve_routes(*this, {0, 0, kMapSide - 1, kMapSide - 1}, 3);
}

const Cell& Terrain::at(int x, int y) const {
  const bool on_map = x >= 0 && x < kMapSide && y >= 0 && y < kMapSide;
  return cells[on_map ? index_of(x, y) : 0];
}

bool Terrain::leads_to(int beacon, Vec2 from) const {
  return !at(from).blocked() && routes[index_of(from)].cost[beacon] < kUnreachable;
}

Vec2 Terrain::way_to(int beacon, Vec2 from) const {
  const int x = int(from.x);
  const int y = int(from.y);
  int16_t lowest = routes[index_of(x, y)].cost[beacon];
  Vec2 way;
  for (int dy = -1; dy <= 1; ++dy) {
    for (int dx = -1; dx <= 1; ++dx) {
      const int16_t cost = routes[index_of(x + dx, y + dy)].cost[beacon];
      if (cost >= lowest || at(x + dx, y).blocked() || at(x, y + dy).blocked()) continue;
      lowest = cost;
      way = Vec2{float(x + dx) + 0.5F, float(y + dy) + 0.5F} - from;
    }
  }
  return length(way) > 0 ? way * (1 / length(way)) : way;
}

Vec2 Terrain::slide(Vec2 from, Vec2 move) const {
  if (!at({from.x + move.x, from.y}).blocked()) from.x += move.x;
  if (!at({from.x, from.y + move.y}).blocked()) from.y += move.y;
  return from;
}

void Terrain::damage(Vec2 place, uint8_t amount) {
  if (at(place).ground != Ground::kRock) return;
  Cell& cell = cells[index_of(place)];
  cell.strength -= std::min(cell.strength, amount);
  if (cell.strength > 0) return;
  cell.ground = Ground::kAsh;
  const int x = int(place.x);
  const int y = int(place.y);
  improve_routes(
      *this, {x - kRerouteRadius, y - kRerouteRadius, x + kRerouteRadius, y + kRerouteRadius}, 1);
}

}  // namespace ashfall
